package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// The period for claiming begins no sooner than its payer's clock says, since two tellers may share one that is slow.
// An undated Ref does not tell that time to the payee's home. So the payer's home keeps it, if its own clock is far behind.

const farBehind slip.Time = 5 * 60 * 1000

func payersPeriodKey(r *slip.Recall) string {
	credit, _ := creditKeys(r)
	return credit + "\x02"
}

// recordPayersClock follows the payment of an order.
func (d *Draft) recordPayersClock(from format.Address, o *slip.Order) {
	if o.Ref.Time() == slip.Undated && d.noteTime > d.facts.Now+farBehind && d.facts.homeOf(o.Payee) != d.facts.Self {
		until := d.noteTime + d.claimPeriod()
		d.put(payersPeriodKey(&slip.Recall{Payer: from, Payee: o.Payee, Ref: o.Ref}), &ledger.Sum{Lo: uint64(until)})
	}
}

func (d *Draft) isTooSoonByPayersClock(r *slip.Recall) bool {
	if r.Ref.Time() != slip.Undated {
		return false
	}
	until, _ := load[ledger.Sum](d, payersPeriodKey(r))
	return d.noteTime < slip.Time(until.Lo) && !d.isYetToCome(slip.Time(until.Lo)-d.claimPeriod())
}
