package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func (c *chain) endTransition(t *testing.T, number uint64) {
	d := c.draft()
	d.RecordFlows(number, FoldEvery)
	c.commit(t, d)
}

func TestAPaymentWithNoRecordHasArrivedOnlyIfAnEarlierHostRanSince(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(bob, "USD", 5))
	c.book(t, Read, &Note{From: bob, Slip: new(slip.Inquiry)})
	expect := func(drawn, paid int, want slip.Reason) {
		t.Helper()
		q := &slip.Question{Recall: slip.Recall{Payer: alice, Payee: bob, Ref: refAt(drawn)}, Asked: refAt(paid)}
		if got := only[*slip.Denial](t, c.book(t, Read, &Note{From: alice, Slip: q})).Reason; got != want {
			t.Errorf("a payment with a Ref of %d and a verdict of %d gets %q, want %q", drawn, paid, got, want)
		}
	}
	c.Now = 100
	c.endTransition(t, 3)
	c.Now = 200
	c.endTransition(t, 4)
	expect(900, 90, slip.Claimed) // from a fast clock
	expect(int(slip.Undated), 90, slip.Claimed)
	expect(int(slip.Undated), 150, slip.NoSuchCredit)
	expect(250, 250, slip.NoSuchCredit)

	c.Now = 300
	c.endTransition(t, 6)
	expect(250, 250, slip.Claimed)
	expect(350, 350, slip.NoSuchCredit)
}
