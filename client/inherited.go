package client

import (
	"math"

	"noterelay.example/noterelay/internal/format/ledger"
)

// InheritedFrom returns the desks whose heir this one is. Their references are their own, so only their keys answer for their sales.
func (w *Writer) InheritedFrom() (desks []Address, _ error) {
	keys, err := w.firstKeys(math.MaxInt, ledger.OutputKeyPrefix)
	own := ledger.OutputKeyKey(w.key.Address())
	for _, key := range keys {
		if len(key) == len(own) && key != own {
			desks = append(desks, Address([]byte(key[len(ledger.OutputKeyPrefix):])))
		}
	}
	return desks, err
}
