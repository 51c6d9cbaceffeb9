package client

import (
	"cmp"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// fewPayments is how many are as quickly looked up one by one.
const fewPayments = 32

// prefetch reads in one pass what a draft would read for the queued payments one by one.
func (w *Writer) prefetch(d *draft) {
	queued := w.core.Queued()
	if len(queued) <= fewPayments {
		return
	}
	var keys []string
	for _, p := range queued[:min(len(queued), w.options.MaxNotes, format.MaxOutputs)] {
		first := &p.Content.([]Outgoing)[0]
		if first.Amount > 0 && d.keepsRecordOf(first.To) {
			keys = append(keys, ledger.OwedKey(first.To, first.Asset))
		}
	}
	committed, err := w.book.register.GetAll(keys)
	if err != nil {
		d.err = cmp.Or(d.err, err)
		return
	}
	d.recorded = func(key string) ([]byte, error) {
		if value, edited := w.edited(key); edited {
			return value, nil
		}
		if value, found := committed[key]; found {
			return value, nil
		}
		return w.book.register.Get(key)
	}
}
