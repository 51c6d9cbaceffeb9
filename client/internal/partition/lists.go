package partition

import (
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A desk's register says which tellers are owed a list of its offers.
// Whichever writer has the chain sends those, as soon as there is room.

// owedLists is what the last draft left of them. It is the loop's own.
type owedLists struct {
	to     []format.Address
	unread bool // there may be others
}

// MayOweLists reports whether a draft must look. A replaced key's offers are owed their end before any record says so.
// It runs in the loop.
func (w *Writer) MayOweLists() (bool, error) {
	record, err := w.Recorded(money.OwedListsKey)
	return record != nil || remote.WasRecovered(w.Key), err
}

func (w *Writer) reviewLists() (err error) {
	w.duties.lists = owedLists{}
	w.duties.lists.unread, err = w.MayOweLists()
	return err
}

func (w *Writer) sendsLists() bool {
	return w.Account() != nil && !w.options.Opaque && !w.reconciling && !w.Leaving.final
}

// untilLists returns how soon an owed list wants a draft. One that waits for room is not due.
func (w *Writer) untilLists(now time.Time) time.Duration {
	owed, wait := &w.duties.lists, never
	if owed.unread {
		wait = 0
	}
	for _, teller := range owed.to {
		wait = min(wait, max(w.duties.blocked[teller].Sub(now), 0))
	}
	if wait == never || !w.sendsLists() || w.Core.Closing() {
		return never
	}
	return max(wait, w.untilDisksHaveRoom(now))
}

// draftDisowning comes before any step about offers.
func (w *Writer) draftDisowning(d *booking.Draft) {
	if d.Facts.Recovered && w.sendsLists() {
		d.Disown()
	}
}

// draftLists comes after the errands, whose lists make these needless, and before any new offer.
func (w *Writer) draftLists(d *booking.Draft) {
	if w.sendsLists() {
		d.Step(d.SendOwedLists)
		w.duties.lists = owedLists{to: d.OwedLists()}
	}
}
