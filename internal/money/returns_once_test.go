package money

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestAPayoutComesBackOnce(t *testing.T) {
	for mark, second := range map[slip.Time]Outcome{5000: Read, 3000: Credited, 0: Credited} { // with no recovery between them, they are two parts
		c := newChain(desk)
		c.balances = dollars(15)
		back := func(p slip.Payment, at int64) *Note {
			note := from(bank, &slip.Return{Treasury: treasuryID, By: desk, Payment: p, Why: slip.Why{Reason: slip.TurnedDown}})
			note.Stamp.Account, note.ID = format.Hash{}, format.NewNote(desk, time.UnixMilli(at), nil).ID
			return note
		}
		var paid []slip.Payment
		for i := range 3 {
			pay := func(d *Draft) Verdict { return d.Pay(Payment{To: bank, Ref: refAt(i + 1), Asset: "USD", Amount: 5}) }
			paid = append(paid, only[*slip.Transfer](t, c.do(t, Paid, pay)).Payment)
		}
		c.book(t, Credited, back(paid[0], 4000))
		c.record(t, ReconciledKey, &Reconciled{Mark: mark})
		c.book(t, second, back(paid[0], 6000))
		c.book(t, Credited, back(paid[1], 6000))
	}
}

func TestALonePayerKnowsARepeatBeforeItHasReconciled(t *testing.T) {
	c := newChain(alice)
	c.balances, c.Mark = dollars(10), 5000
	var paid slip.Payment
	for i := range 2 {
		pay := func(d *Draft) Verdict { return d.Pay(Payment{To: bob, Ref: refAt(i + 1), Asset: "USD", Amount: 5}) }
		paid = only[*slip.Transfer](t, c.do(t, Paid, pay)).Payment
	}
	back := func(amount uint64, at int64) *Note {
		paid.Amount = amount
		note := fromLone(bob, &slip.Return{By: alice, Payment: paid, Why: slip.Why{Reason: slip.TurnedDown}})
		note.ID = format.NewNote(alice, time.UnixMilli(at), nil).ID
		return note
	}
	c.book(t, Credited, back(5, 4000))
	c.book(t, Read, back(5, 4001))
	c.book(t, Credited, back(2, 4002)) // the repeat has taken nothing from the sum that was paid
	c.book(t, Credited, back(2, 4002)) // and one transition's parts are no repeat
}
