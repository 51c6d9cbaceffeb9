package ledger

import (
	"fmt"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Debts follows the records of what a desk owes through the edits of its chain.
type Debts map[string]Sum

// Apply takes in the edits of the next transition.
func (d Debts) Apply(edits []Edit) error {
	for _, edit := range edits {
		if !strings.HasPrefix(edit.Key, OwedPrefix) {
			continue
		}
		delete(d, edit.Key)
		if len(edit.Value) == 0 {
			continue
		}
		var sum Sum
		if err := codec.Decode(edit.Value, &sum); err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		d[edit.Key] = sum
	}
	return nil
}

// ByAsset returns what all wallets together are owed.
func (d Debts) ByAsset() (owed Balances, err error) {
	assetAt := len(OwedKey(format.Address{}, ""))
	for key, sum := range d {
		asset := key[min(assetAt, len(key)):]
		before := owed.Of(asset)
		after := before.AddWrap(uint128.Uint128(sum))
		if after.Cmp(before) < 0 {
			return nil, ErrOverflow
		}
		owed.set(Balance{asset, after})
	}
	return owed, nil
}
