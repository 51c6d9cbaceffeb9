package money

import (
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk's take counts against its limits when it is sent. What it turns out not to pay is taken off again, unless
// another day has begun. So a limited desk keeps a spending for each take that its teller has yet to answer.

func takeSpendingKey(ref slip.Ref) string { return spendingKey + "t" + string(ref[:]) }

// rememberTake follows the Spend of a take.
func (d *Draft) rememberTake(o *slip.Order) {
	if len(d.facts.Limits) > 0 {
		today, _ := load[spending](d, spendingKey)
		d.put(takeSpendingKey(o.Ref), &spending{today.day, withBalance(nil, o.Asset, amount{Lo: o.Amount}, true)})
	}
}

// unspendTake follows the teller's answer to one.
func (d *Draft) unspendTake(r *slip.Return) {
	take, found := load[spending](d, takeSpendingKey(r.Ref))
	if !found {
		return
	}
	d.set(takeSpendingKey(r.Ref), nil)
	today, _ := load[spending](d, spendingKey)
	for _, sent := range take.sums {
		unpaid, spent := sent.Amount.Lo-min(r.Trade.Amount, sent.Amount.Lo), today.sums.Of(sent.Asset)
		if take.day == today.day && unpaid > 0 && spent.Cmp64(unpaid) >= 0 {
			today.sums = withBalance(today.sums, sent.Asset, spent.Sub64(unpaid), true)
			d.put(spendingKey, &today)
		}
	}
}
