package economy

import (
	"testing"
	"testing/cryptotest"

	"noterelay.example/noterelay/internal/format/slip"
)

func withTrades(c *Config) { c.Trades, c.Retail, c.Steps = true, true, 500 }

func TestTradesBreakNoRule(t *testing.T) {
	reached := []string{
		"a wallet fills a desk's offer", "a desk fills a desk's offer", "a desk fills a wallet's offer", "a desk gets change",
		"a release", "a release is held", "a cancel overtakes its offer",
		"take read", "take read: " + slip.OtherTerms.String(), "offer read: " + slip.Cancelled.String(), "offer sent back: " + slip.Cancelled.String(),
		"take sent back: " + slip.Misrouted.String(), "offer refused: " + slip.Frozen.String(), "offer refused: " + slip.OverDailyLimit.String(),
		"bounced return sent back: " + slip.Filled.String(), "a trade is rebooked", "books closed", "look read",
		"a Ref is closed by its refusal", "a Ref is closed by its cancel", "a Ref is closed by its ending",
		"a deal is lost with its teller's chain",
	}
	for _, reason := range []slip.Reason{slip.NoSuchOffer, slip.OfferExpired, slip.OtherAssets, slip.OtherTaker, slip.BelowLeast, slip.OverOffer, slip.OnlyWhole, slip.PayeeFull, slip.Expired} {
		reached = append(reached, "take refused: "+reason.String(), "take sent back: "+reason.String())
	}
	report(t, runModel(t, max(*seeds/5, 1), withTrades), reached)
}

func TestNoLaterOrderPassesAPrice(t *testing.T) {
	report(t, runModel(t, max(*seeds/5, 1), func(c *Config) { withTrades(c); c.Passes = true }),
		[]string{"an output is late", "an owed list is sent", "an order waits for money", "an expiry waits for a list",
			"an order waits for a price", "a wallet fills a desk's offer"})
}

func TestTradesBreakNoRuleWhileKeysChangeTheirRoles(t *testing.T) {
	report(t, runModel(t, max(*seeds/20, 1), func(c *Config) { withTrades(c); c.Roles = true }), []string{"a wallet fills a desk's offer"})
}

func TestTradesBreakNoRuleOnTheProtocol(t *testing.T) {
	total := map[string]int{}
	for seed := *first; seed < *first+max(*onRelays/4, 1); seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		c := config(seed, true)
		withTrades(&c)
		counts, err := Run(c)
		add(t, total, counts, err)
	}
	report(t, total, []string{"a release"})
}
