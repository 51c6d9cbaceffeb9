package partition

import (
	"maps"
	"slices"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// prefetchChunk is how many accounts are worth a core of their own.
const prefetchChunk = 64

// prefetch reads on all cores the accounts that a teller's draft would read one by one.
// It returns about how many notes the draft will take.
func (w *Writer) prefetch(d *booking.Draft) (notes int) {
	if !d.Teller {
		return min(w.maxConsumed(), w.intake.WaitingCount())
	}
	keys, offers := []string{money.ReconciledKey}, map[string]bool{}
	room := format.MaxOutputs
	w.intake.Peek(min(w.maxConsumed(), room), func(note *api.Incoming) {
		if room <= 0 {
			return
		}
		notes, room = notes+1, room-1 // for its advice
		switch note.Kind {
		case api.KindOrder:
			keys, room = append(keys, money.AccountKey(slip.WalletOf(note.From))), room-1 // and its transfer
		case api.KindInquiry:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.From)))
		case api.KindTake:
			take := api.BookingOf(note).Opened.Slip.(*slip.Take)
			keys, room = append(keys, money.AccountKey(slip.WalletOf(note.From))), room-1 // and its maker's leg
			if offer := money.OfferKey(take.Maker, take.Offer); !offers[offer] {
				keys, offers[offer] = append(keys, offer, money.ListKey(take.Maker)), true
			}
		case api.KindTransfer:
			keys = append(keys, money.AccountKey(slip.WalletOf(note.Payee)))
		}
	})
	d.Event.Relayed = slices.Grow(d.Event.Relayed, format.MaxOutputs-room)
	slices.Sort(keys)
	var merging sync.Mutex
	d.Prefetched = make(map[string][]byte, len(keys))
	api.InParallel(len(keys), prefetchChunk, func(from, to int) {
		if records, err := w.Book.Register.GetAll(keys[from:to]); err == nil { // the draft meets an error itself
			merging.Lock()
			defer merging.Unlock()
			maps.Copy(d.Prefetched, records)
		}
	})
	return notes
}
