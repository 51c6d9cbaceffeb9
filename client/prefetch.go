package client

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// prefetch reads in one pass the accounts that a teller's draft would read one by one.
func (w *Writer) prefetch(d *draft) {
	if !d.teller {
		return
	}
	var keys []string
	w.intake.peek(min(w.maxConsumed(), format.MaxOutputs), func(note *Incoming) {
		switch note.Kind {
		case KindOrder, KindInquiry:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.From)))
		case KindTransfer:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.Payee)))
		}
	})
	if records, err := w.book.register.GetAll(keys); err == nil { // the draft meets an error itself
		d.prefetched = records
	}
}

// peek shows up to limit notes from the front of the queue.
func (in *intake) peek(limit int, visit func(*Incoming)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, a := range in.queue {
		for i := 0; i < len(a.opened) && limit > 0; i, limit = i+1, limit-1 {
			visit(&a.opened[i])
		}
	}
}
