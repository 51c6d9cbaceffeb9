package partition

import (
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// InheritedFrom returns the desks whose heir this one is. Their references are their own, so only their keys answer for their sales.
func (w *Writer) InheritedFrom() (desks []format.Address, _ error) {
	keys, err := w.FirstKeys(math.MaxInt, ledger.OutputKeyPrefix)
	own := ledger.OutputKeyKey(w.Key.Address())
	for _, key := range keys {
		if len(key) == len(own) && key != own {
			desks = append(desks, format.Address([]byte(key[len(ledger.OutputKeyPrefix):])))
		}
	}
	return desks, err
}
