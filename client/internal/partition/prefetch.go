package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// prefetch reads in one pass the accounts that a teller's draft would read one by one.
func (w *Writer) prefetch(d *booking.Draft) {
	if !d.Teller {
		return
	}
	keys := []string{money.ReconciledKey}
	offers := map[string]bool{}
	w.intake.Peek(min(w.maxConsumed(), format.MaxOutputs), func(note *api.Incoming) {
		switch note.Kind {
		case api.KindOrder, api.KindInquiry:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.From)))
		case api.KindTake:
			take := api.BookingOf(note).Opened.Slip.(*slip.Take)
			keys = append(keys, money.AccountKey(slip.WalletOf(note.From)))
			if offer := money.OfferKey(take.Maker, take.Offer); !offers[offer] {
				keys, offers[offer] = append(keys, offer, money.ListKey(take.Maker)), true
			}
		case api.KindTransfer:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.Payee)))
		}
	})
	if records, err := w.Book.Register.GetAll(keys); err == nil { // the draft meets an error itself
		d.Prefetched = records
	}
}
