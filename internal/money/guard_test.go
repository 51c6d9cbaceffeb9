package money

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func guardedPurchase(at int, device byte, seen uint64) *Note {
	note := purchase(alice, at, shop, "USD", 10)
	note.ID = format.NewNote(teller, time.UnixMilli(int64(at)), nil).ID
	note.Slip.(*slip.Order).Guard = &slip.Guard{Device: slip.Device{device}, Seen: seen}
	return note
}

func seenAt(note *Note, at slip.Time) *Note {
	note.Slip.(*slip.Order).Guard.Dated = at
	return note
}

func (c *chain) recovers(t *testing.T, mark slip.Time) {
	c.Mark = mark
	c.record(t, ReconciledKey, &Reconciled{Mark: mark})
}

func TestAGuardFromBeforeARecoveryHasSeenNothingSince(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.recovers(t, 5000)
	home.book(t, Paid, guardedPurchase(4000, 1, 9)) // both devices saw entries that are lost
	home.book(t, Refused, guardedPurchase(4001, 2, 9))
	home.book(t, Refused, seenAt(guardedPurchase(5500, 2, 9), 3000)) // a later try with the same guard
	home.book(t, Paid, guardedPurchase(6000, 2, 3))
}

func TestARebookedPaymentStopsAGuardThatHasNotSeenIt(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	lost := Survivor{Payment: slip.Payment{Payer: alice, Payee: shop, Ref: refAt(1), Asset: "USD", Amount: 10}, Mailbox: shop}
	home.do(t, Paid, func(d *Draft) Verdict { return d.Rebook(lost) })
	home.book(t, Refused, guardedPurchase(2, 2, 1))
	home.book(t, Paid, guardedPurchase(3, 2, 3))
}

func TestAPaymentWithNoGuardStopsAGuardThatHasNotSeenIt(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.book(t, Paid, purchase(alice, 1, shop, "USD", 10))
	home.book(t, Refused, guardedPurchase(2, 1, 1))
	home.book(t, Paid, guardedPurchase(3, 1, 2))
}

func TestARecoveryChangesNoGuardsVerdictOnWhatItKept(t *testing.T) {
	for name, first := range map[string]*Note{
		"no guard":       purchase(alice, 1, shop, "USD", 10),
		"another device": guardedPurchase(1, 2, 0),
	} {
		t.Run(name, func(t *testing.T) {
			home := newChain(teller)
			home.book(t, Credited, wages(alice, "USD", 100))
			home.book(t, Paid, first)
			home.recovers(t, 5000)
			home.book(t, Refused, seenAt(guardedPurchase(6000, 1, 1), 1))
			home.book(t, Paid, seenAt(guardedPurchase(6001, 1, 2), 1))
			home.book(t, Paid, guardedPurchase(4000, 1, 2)) // which has waited through the recovery
		})
	}
}

func TestAnOfferIsGuardedAndStopsAGuardThatHasNotSeenIt(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	offer := func(at int, device byte, seen uint64) *Note {
		note := guardedPurchase(at, device, seen)
		note.Slip = &slip.Offer{
			Ref: refAt(at), Until: 1000, Asset: "USD", Amount: 10, For: "EUR", Price: slip.Price{Give: 1, Want: 1},
			Guard: note.Slip.(*slip.Order).Guard,
		}
		return note
	}
	home.book(t, Paid, offer(1, 1, 1))
	home.book(t, Refused, offer(2, 2, 1))
	home.book(t, Paid, offer(3, 2, 3))
	if kept, found := load[Standing](home.draft(), OfferKey(alice, refAt(3))); !found || kept.Guard != nil {
		t.Errorf("the teller keeps %+v", kept)
	}
}
