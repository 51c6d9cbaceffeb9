package economy

import (
	"testing"
	"testing/cryptotest"

	"noterelay.example/noterelay/internal/format/slip"
)

func withWords(c *Config) { withTrades(c); c.Words = true }

func TestWordsBreakNoRule(t *testing.T) {
	reached := []string{
		"a wallet is recovered", "a recovery ends offers", "a frozen wallet gets no words",
		"a replaced key's chain moves nothing", "a recovered wallet's advice is held",
		"a held advice follows a new key", "a repeat crosses a recovery", "a mandate is booked again",
		"staffcontrol read: " + slip.ControlsSet.String(), "staffcontrol read: " + slip.StaffKeyEnded.String(),
	}
	for _, reason := range []slip.Reason{slip.ReplacedKey, slip.OtherWords, slip.NoWords} {
		reached = append(reached, "a key is not heeded: "+reason.String())
	}
	report(t, runModel(t, max(*seeds/5, 1), withWords), reached)
}

func TestWordsBreakNoRuleOnTheProtocol(t *testing.T) {
	total := map[string]int{}
	for seed := *first; seed < *first+max(*onRelays/4, 1); seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		c := config(seed, true)
		withWords(&c)
		counts, err := Run(c)
		add(t, total, counts, err)
	}
	report(t, total, []string{"a wallet is recovered"})
}
