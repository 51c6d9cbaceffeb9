package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Earlier releases dated a credit by the parties' own clocks, and recorded those where they disagreed.
// Nothing writes such records now, but the periods that they began still go by them.

// clocks has the time of a credit by each party's clock.
type clocks []slip.Time

func (l *clocks) Code(c *codec.Coder) {
	codec.Each(c, (*[]slip.Time)(l), 3, func(c *codec.Coder, t *slip.Time) { codec.Uint(c, t) })
}

func clocksKey(r *slip.Recall) string {
	credit, _ := creditKeys(r)
	return credit + "\x03"
}

// payersPeriodKey holds, at the payer's home, the end of an undated payment's period by the payer's clock.
func payersPeriodKey(r *slip.Recall) string {
	credit, _ := creditKeys(r)
	return credit + "\x02"
}

// isYetToCome reports a time that is over a period ahead, so that a fast clock gave it.
// A smaller error is waited out, or it would leave a slow clock's time to count alone.
func (d *Draft) isYetToCome(t slip.Time) bool { return t > d.facts.Now+d.claimPeriod()+maxSkewMs }

// endOfPeriod leaves out the clocks that have turned out to be fast.
func (d *Draft) endOfPeriod(r *slip.Recall, credit unclaimed) slip.Time {
	if !d.isYetToCome(credit.until - d.claimPeriod()) {
		return credit.until
	}
	times, _ := load[clocks](d, clocksKey(r))
	times = slices.DeleteFunc(times, d.isYetToCome)
	if len(times) == 0 {
		return credit.until
	}
	return slices.Max(times) + d.claimPeriod()
}

func (d *Draft) isTooSoonByPayersClock(r *slip.Recall) bool {
	if r.Ref.Time() != slip.Undated {
		return false
	}
	until, _ := load[ledger.Sum](d, payersPeriodKey(r))
	return d.facts.Now < slip.Time(until.Lo) && !d.isYetToCome(slip.Time(until.Lo)-d.claimPeriod())
}
