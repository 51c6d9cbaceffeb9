package money

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestTwoSlowTellersDoNotShortenAnUndatedPaymentsPeriod(t *testing.T) {
	const paid = 100 * day
	c, other, payee := newChain(teller), addressOf(77), bob
	payee[8]++
	c.Account = &format.Account{Partitions: append(slices.Clone(treasury.Partitions), other)}
	c.Account.Tellers.Addresses = []format.Address{teller, other}
	if c.homeOf(alice) != teller {
		slices.Reverse(c.Account.Tellers.Addresses)
	}
	if c.homeOf(payee) != other {
		payee = bob
	}
	c.book(t, Credited, wages(alice, "USD", 5))
	c.book(t, Paid, dated(paid, purchase(alice, int(slip.Undated), payee, "USD", 1)))
	recall := &Note{From: alice, Slip: &slip.Recall{Payer: alice, Payee: payee, Ref: refAt(int(slip.Undated))}}
	if advice := only[*slip.Advice](t, c.book(t, Read, dated(paid, recall))); advice.Reason != slip.TooSoon {
		t.Errorf("the reason is %q", advice.Reason)
	}
	only[*slip.Recall](t, c.book(t, Read, dated(paid+7*day, recall)))
}
