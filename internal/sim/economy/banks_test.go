package economy

import (
	"testing"
	"testing/cryptotest"

	"noterelay.example/noterelay/internal/format/slip"
)

func withBanks(c *Config) { withWords(c); c.Banks = true }

func TestBanksBreakNoRule(t *testing.T) {
	reached := []string{
		"a wallet gets a deposit", "a wallet hears of a settlement", "the bank returns a payout",
		"a returned payout gets no other answer", "deposit read: " + slip.DepositRepeats.String(),
		"bounced deposit refused: " + slip.PayeeLeft.String(), "declined refused: " + slip.NotOpen.String(),
	}
	for _, reason := range []slip.Reason{
		slip.NotOpen, slip.NoAllowance, slip.OverDailyLimit, slip.OtherTerms, slip.Misrouted, slip.Untrusted,
	} {
		reached = append(reached, "deposit sent back: "+reason.String())
	}
	report(t, runModel(t, max(*seeds/5, 1), withBanks), reached)
}

func TestBanksBreakNoRuleOnTheProtocol(t *testing.T) {
	total := map[string]int{}
	for seed := *first; seed < *first+max(*onRelays/4, 1); seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		c := config(seed, true)
		withBanks(&c)
		counts, err := Run(c)
		add(t, total, counts, err)
	}
	report(t, total, []string{"deposit credited"})
}
