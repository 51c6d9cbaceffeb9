package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestASlowClockBeginsNoDayAgain(t *testing.T) {
	const midnight = 20_000 * msPerDay
	c := newChain(desk)
	try.OK(t, c.balances.Credit("USD", 1000))
	c.Limits = []slip.Limit{{Asset: "USD", Payment: 100, Day: 100}}
	payAt := func(now slip.Time, want Outcome) {
		t.Helper()
		c.Now = now
		c.do(t, want, func(d *Draft) Verdict { return d.Pay(Payment{To: shop, Asset: "USD", Amount: 60}) })
	}
	payAt(midnight+1000, Paid)
	payAt(midnight-1000, Refused)
	payAt(midnight-msPerDay, Refused)
	payAt(midnight+2000, Refused)
	payAt(midnight+msPerDay, Paid)
}

func TestADayThatAFastClockRecordedEndsWithToday(t *testing.T) {
	c := newChain(desk)
	try.OK(t, c.balances.Credit("USD", 1000))
	c.Limits = []slip.Limit{{Asset: "USD", Payment: 100, Day: 100}}
	payOn := func(today slip.Time, amount uint64, want Outcome) {
		t.Helper()
		c.Now = today * day
		c.do(t, want, func(d *Draft) Verdict { return d.Pay(Payment{To: shop, Asset: "USD", Amount: amount}) })
	}
	payOn(130, 60, Paid)
	payOn(100, 41, Refused)
	payOn(100, 40, Paid)
	payOn(101, 100, Paid)
}
