package economy

import (
	"flag"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"

	"noterelay.example/noterelay/internal/format/slip"
)

var (
	seeds    = flag.Uint64("seeds", 300, "how many seeds to run on the model")
	onRelays = flag.Uint64("protocol-seeds", 4, "and how many on the real protocol")
	trace    = flag.Bool("trace-steps", false, "print each transition")
	first    = flag.Uint64("first", 0, "the first of them")
)

func config(seed uint64, onProtocol bool) Config {
	c := Config{Seed: seed, Steps: 800, OnProtocol: onProtocol}
	if *trace {
		c.Trace = os.Stdout
	}
	return c
}

// reached lists what the default seeds must come to, or they would pass without having tried it.
var reached = []string{
	"order paid", "order read", "order read: " + slip.OtherTerms.String(), "order read: " + slip.Paced.String(),
	"order refused: " + slip.Expired.String(), "order refused: " + slip.LowBalance.String(), "order refused: " + slip.PayeeFull.String(),
	"order read: " + slip.PayeeFull.String(), "transfer sent back: " + slip.PayeeFull.String(),
	"order refused: " + slip.PayeeLeft.String(), "order refused: " + slip.FromBank.String(),
	"recall sent back: " + slip.Recalled.String(), "recall sent back: " + slip.PayeeIsDesk.String(),
	"recall read: " + slip.Claimed.String(), "recall read: " + slip.TooSoon.String(), "recall read: " + slip.Recalled.String(),
	"return credited: " + slip.TurnedDown.String(), "return read: " + slip.NeverPaid.String(),
	"bounced transfer credited: " + slip.PayeeLeft.String(), "inherited transfer credited: " + slip.PayeeLeft.String(),
	"bounced return sent back: " + slip.TurnedDown.String(), "bounced return suspended: " + slip.NoHeir.String(),
	"estate credited", "bounced estate credited", "a note waits for an estate", "desk left", "desk abandoned", "member recovered",
	"sweep credited", "earlier note paid", "earlier note read: " + slip.AtHome.String(), "earlier note sent back: " + slip.NotOwed.String(),
	"an order comes again before the rows", "a bank's return is rebooked",
	"survivor paid", "survivor suspended", "survivor read", "*slip.Sweep rebooked: paid", "*slip.Estate rebooked: paid",
	"books closed", "books proved", "losses written off", "advice held", "archive searched", "twins race", "a bank's debt is written off",
	"a foreign desk's sweep is suspended", "a desk that has left recalls", "a sign of use stops a recall", "recall suspended: " + slip.PayeeIsDesk.String(),
	"return suspended: " + slip.RemovedKey.String(), "a desk asks for another's due credit",
	"question answered: " + slip.TooSoon.String(), "question answered: " + slip.Unclaimed.String(), "question answered: " + slip.Claimed.String(),
	"question answered: " + slip.Recalled.String(), "question answered: " + slip.NoSuchCredit.String(),
}

func report(t *testing.T, total map[string]int, reached []string) {
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%8d %s", total[what], what)
	}
	for _, what := range reached {
		if total[what] == 0 && *first == 0 {
			t.Errorf("no seed came to this: %s", what)
		}
	}
}

func TestTheModelBreaksNoRule(t *testing.T) {
	report(t, runModel(t, *seeds, func(*Config) {}), reached)
}

func TestRetailBreaksNoRule(t *testing.T) {
	report(t, runModel(t, max(*seeds/3, 1), func(c *Config) { c.Retail = true }), []string{
		"transfer sent back: " + slip.AlreadyPaid.String(), "refund paid: ", "refund waits: ", "books closed", "controls stop a key's chain", "an order outlasts its request",
		"a desk's new day: " + slip.OverDailyLimit.String(), "a desk's slow clock: " + slip.OverDailyLimit.String(),
		"a safeguard is restated: credited",
		"refund refused: " + slip.OverRefund.String(), "refund refused: " + slip.NoSuchSale.String(),
		"order refused: " + slip.Frozen.String(), "order refused: " + slip.OverPaymentLimit.String(), "order refused: " + slip.OverDailyLimit.String(),
		"order refused: " + slip.BarredAsset.String(), "control read: " + slip.ControlsChanged.String(), "control read: " + slip.Misrouted.String(),
	})
}

// runModel reports only the first seed that fails, so that a failure reads the same on any machine.
func runModel(t *testing.T, seeds uint64, choose func(*Config)) map[string]int {
	const atOnce = 8
	total := map[string]int{}
	for from, end := *first, *first+seeds; from < end; from += atOnce {
		var counts [atOnce]map[string]int
		var errs [atOnce]error
		var group sync.WaitGroup
		for i := range min(atOnce, end-from) {
			c := config(from+i, false)
			choose(&c)
			group.Go(func() { counts[i], errs[i] = Run(c) })
		}
		group.Wait()
		for i := range counts {
			add(t, total, counts[i], errs[i])
		}
	}
	return total
}

func add(t *testing.T, total, counts map[string]int, err error) {
	if err != nil {
		t.Fatal(err)
	}
	for what, count := range counts {
		total[what] += count
	}
}

func TestTheProtocolBreaksNoRule(t *testing.T) {
	total := map[string]int{}
	for seed := *first; seed < *first+*onRelays; seed++ {
		cryptotest.SetGlobalRandom(t, seed) // for the seals, and so the notes' ids
		counts, err := Run(config(seed, true))
		add(t, total, counts, err)
	}
	report(t, total, []string{"order paid", "sweep credited", "the earlier twin wins", "desk left", "bounced transfer credited: " + slip.PayeeLeft.String()})
}
