package swarm_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/internal/sim/swarm"
)

// These runs are expected to fail, for the README's known issues with slow operators and overloads. Each misses a limit on speed
// by just this much, and passes every other check. Any change to the protocol's timing draws all seeds anew, and so changes both lists.
var (
	knownMisses = map[string]string{
		"ailing-majority/2 goal": "the notes saved a second: 37, which is under 64",
		"ailing-majority/3 goal": "the notes saved a second: 61, which is under 64",
		"ailing-majority/4 goal": "the notes saved a second: 56, which is under 64",
		"ailing-majority/8 goal": "the notes saved a second: 63, which is under 64",
		"disk-bound/8 goal":      "the notes saved a second at worst: 344, which is under 357",
		"one-slow-node/1 aim":    "the worst p99: 59.980665ms, which is over 30.608302ms",
		"one-slow-node/2 aim":    "the worst p99: 53.049163ms, which is over 29.680732ms",
		"one-slow-node/4 aim":    "the worst p99: 64.336897ms, which is over 30.373526ms",
		"one-slow-node/5 aim":    "the worst p99: 50.314781ms, which is over 31.431034ms",
		"one-slow-node/6 aim":    "the worst p99: 388.47652ms, which is over 29.33538ms",
		"one-slow-node/6 goal":   "the worst p99: 388.47652ms, which is over 29.33538ms",
		"one-slow-node/7 aim":    "the worst p99: 63.882217ms, which is over 30.61791ms",
		"one-slow-node/8 aim":    "the worst p99: 31.078514ms, which is over 30.218116ms",
		"two-ailing/1 aim":       "the worst p99: 355.677463ms, which is over 300ms",
		"two-ailing/2 aim":       "the worst p99: 359.167385ms, which is over 300ms",
		"two-ailing/3 aim":       "the worst p99: 320.860659ms, which is over 300ms",
		"two-ailing/5 aim":       "the worst p99: 329.96118ms, which is over 300ms",
		"two-ailing/7 aim":       "the worst p99: 354.533043ms, which is over 300ms",
		"two-ailing/8 aim":       "the worst p99: 905.035106ms, which is over 300ms",
	}
	unrecoveredSeeds = []uint64{}
)

// judge fails a test for a miss that is not the known one, and for a known one that does not show.
func judge(t *testing.T, name string, miss error) {
	t.Helper()
	switch known := knownMisses[name]; {
	case miss == nil && known != "":
		t.Errorf("%s is met, so take it off the list in known_test.go", name)
	case miss != nil && miss.Error() != known:
		t.Errorf("%q: %q,", name, miss)
	case miss != nil:
		t.Logf("%s is missed, as expected: %v", name, miss)
	}
}

func TestSeedsThatAreKnownToRecoverSlowly(t *testing.T) {
	for _, seed := range unrecoveredSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := swarm.Run(seed, nil); r.Err != nil {
				t.Error(r.Err)
			} else if r.Report.Unrecovered == nil {
				t.Error("it recovers in time, so take it off the list")
			}
		})
	}
}
