package booking

import (
	"bytes"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money"
)

// NeedHeir has a desk record the key of its outputs, so that it cannot leave until it has handed that over.
func (d *Draft) NeedHeir() {
	if d.Account == nil {
		return
	}
	key, own := ledger.OutputKeyKey(d.Key.Address()), seal.DeskOutputKey(d.Net, d.Key)
	if !bytes.Equal(d.Get(key), own[:]) {
		d.Set(key, own[:])
	}
}

// forgetHanded undoes that for an output which has bounced. It does nothing for nil.
func (d *Draft) forgetHanded(bounce *money.Bounce) {
	if bounce == nil || bounce.Paid.Partition != d.Key.Address() {
		return
	}
	if key := ledger.HandedKey(bounce.Paid.Number, bounce.Paid.Index); d.Get(key) != nil {
		d.Set(key, nil)
	}
}
