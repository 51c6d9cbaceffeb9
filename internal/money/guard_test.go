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

func TestAGuardFromBeforeARecoveryHasSeenNothing(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.record(t, ReconciledKey, &Reconciled{Mark: 5000})
	home.book(t, Paid, guardedPurchase(4000, 1, 9)) // both devices saw entries that are lost
	home.book(t, Refused, guardedPurchase(4001, 2, 9))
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

// A device's guard leaves out what is dated before a recovery, and the teller still counts it.
func TestKnownTheFirstGuardedPaymentAfterARecoveryIsRefused(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.book(t, Paid, purchase(alice, 1, shop, "USD", 10))
	home.record(t, ReconciledKey, &Reconciled{Mark: 5000})
	home.book(t, Refused, guardedPurchase(6000, 1, 0))
	home.book(t, Paid, guardedPurchase(6001, 1, 3))
}
