package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestAPayoutComesBackOnce(t *testing.T) {
	c := newChain(desk)
	c.balances = dollars(10)
	var returns []*slip.Return
	for at := range 2 {
		paid := only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: bank, Ref: refAt(at + 1), Asset: "USD", Amount: 5}) }))
		returns = append(returns, &slip.Return{Treasury: treasuryID, By: desk, Payment: paid.Payment, Why: slip.Why{Reason: slip.TurnedDown}})
	}
	for _, r := range returns {
		for _, want := range []Outcome{Credited, Read} {
			c.book(t, want, &Note{Stamp: &format.Stamp{Partition: bank, Number: 1}, From: bank, Slip: r})
		}
	}
}
