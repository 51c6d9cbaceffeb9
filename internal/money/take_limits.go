package money

import (
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk keeps a spending for each take that its teller has yet to answer, and does not leave while it has one.
// A take counts against its limits when it is sent. What it turns out not to pay is taken off again, unless another
// day has begun.

// OpenTakeTable has those records.
const OpenTakeTable = spendingKey + "t"

func takeSpendingKey(ref slip.Ref) string { return OpenTakeTable + string(ref[:]) }

// rememberTake follows the Spend of a take.
func (d *Draft) rememberTake(o *slip.Order) {
	take := spending{day: uint64(d.facts.Now) / msPerDay}
	if len(d.facts.Limits) > 0 {
		today, _ := load[spending](d, spendingKey)
		take = spending{today.day, withBalance(nil, o.Asset, amount{Lo: o.Amount}, true)}
	}
	d.put(takeSpendingKey(o.Ref), &take)
}

// AwaitsAnswer reports whether a key of the OpenTakeTable is of a take whose answer is sure to come.
// A recovery may have lost one, and a thief may have written the record.
func (d *Draft) AwaitsAnswer(key string) bool {
	take, found := load[spending](d, key)
	isTakes := len(key) == len(takeSpendingKey(slip.Ref{}))
	return found && isTakes && !d.facts.Recovered && take.day > uint64(d.reconciled().Mark)/msPerDay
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
