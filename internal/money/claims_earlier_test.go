package money

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// creditEarlier books wages as a release did that dated them by the teller's and the payer's own clocks.
func creditEarlier(t *testing.T, times clocks) *chain {
	c := newChain(teller)
	c.setUsed(alice, false)
	c.Now = slices.Max(times)
	c.book(t, Credited, wages(alice, "USD", 5))
	c.record(t, clocksKey(recallOfWages().Slip.(*slip.Recall)), &times)
	return c
}

func (c *chain) record(t *testing.T, key string, value codec.Value) {
	c.do(t, Read, func(d *Draft) Verdict {
		d.put(key, value)
		return Verdict{Outcome: Read}
	})
}

func TestAnEarlierReleasesFastClockStretchesNoPeriod(t *testing.T) {
	const paid = 100 * day
	c := creditEarlier(t, clocks{465 * day, paid})
	c.Now = paid + 7*day - 1
	c.book(t, Read, recallOfWages())
	c.Now++
	c.book(t, SentBack, recallOfWages())
}

func TestAnEarlierReleasesSlowPayerGainsNothingFromAFastTeller(t *testing.T) {
	const paid = 100 * day
	c := creditEarlier(t, clocks{paid + 6*day, paid - 8*day})
	c.Now = paid
	c.book(t, Read, recallOfWages())
}

func TestAnEarlierReleasesSlowTellersShortenNoUndatedPaymentsPeriod(t *testing.T) {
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
	c.record(t, payersPeriodKey(recall.Slip.(*slip.Recall)), &ledger.Sum{Lo: uint64(paid + 7*day)})
	c.Now = paid
	if advice := only[*slip.Advice](t, c.book(t, Read, dated(paid, recall))); advice.Reason != slip.TooSoon {
		t.Errorf("the reason is %q", advice.Reason)
	}
	c.Now = paid + 7*day
	only[*slip.Recall](t, c.book(t, Read, dated(c.Now, recall)))
}
