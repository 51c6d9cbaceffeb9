package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestADesksLimitCountsOnlyWhatItsTakesPayOnTheirDay(t *testing.T) {
	c := newChain(desk)
	funds := slip.Payment{Payer: shop, Payee: desk, Asset: "USD", Amount: 9999}
	c.book(t, Credited, from(shop, &slip.Transfer{Payment: funds}))
	c.Limits = []slip.Limit{{Asset: "USD", Payment: 1000, Day: 1000}}
	take := func(want Outcome, at int, amount uint64) *slip.Take {
		t.Helper()
		take := &slip.Take{Ref: refAt(at), Maker: shop, Asset: "USD", Amount: amount, For: "EUR", Least: 1}
		c.do(t, want, func(d *Draft) Verdict { return d.Deal(take) })
		return take
	}
	home := newChain(teller).draft()
	refuse := func(take *slip.Take) {
		order := take.Order()
		c.book(t, Credited, from(teller, home.returnOf(order.Payment(desk), slip.BelowLeast, slip.Trade{Taker: true})))
	}
	c.book(t, Credited, from(teller, home.takersLeg(desk, take(Paid, 1, 400), 7)))
	refuse(take(Paid, 2, 600))
	late := take(Paid, 3, 600)
	take(Refused, 4, 1)

	c.Now += day
	take(Paid, 5, 1000)
	refuse(late)
	take(Refused, 6, 1)
}
