package swarm_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/internal/sim/swarm"
)

// These runs are expected to fail, for the known issues with slow operators and overloads. Each misses a limit on speed
// by just this much, and passes every other check. Any change to the protocol's timing draws all seeds anew, and so changes both lists.
var (
	knownMisses = map[string]string{
		"one-slow-node/1 aim":  "the worst p99: 51.650543ms, which is over 30.66521ms",
		"one-slow-node/2 aim":  "the worst p99: 60.372041ms, which is over 30.720218ms",
		"one-slow-node/3 aim":  "the worst p99: 58.652384ms, which is over 30.861606ms",
		"one-slow-node/4 aim":  "the worst p99: 58.333581ms, which is over 29.925614ms",
		"one-slow-node/5 aim":  "the worst p99: 48.825989ms, which is over 29.253118ms",
		"one-slow-node/6 aim":  "the worst p99: 319.08408ms, which is over 31.531354ms",
		"one-slow-node/6 goal": "the worst p99: 319.08408ms, which is over 31.531354ms",
		"one-slow-node/7 aim":  "the worst p99: 51.597778ms, which is over 30.28434ms",
		"one-slow-node/8 aim":  "the worst p99: 48.49292ms, which is over 31.43665ms",
		"two-ailing/1 aim":     "the worst p99: 483.036499ms, which is over 300ms",
		"two-ailing/2 aim":     "the worst p99: 436.334891ms, which is over 300ms",
		"two-ailing/3 aim":     "the worst p99: 333.385675ms, which is over 300ms",
		"two-ailing/4 aim":     "the worst p99: 439.223169ms, which is over 300ms",
		"two-ailing/5 aim":     "the worst p99: 352.105001ms, which is over 300ms",
		"two-ailing/6 aim":     "the worst p99: 317.252728ms, which is over 300ms",
		"two-ailing/7 aim":     "the worst p99: 399.468662ms, which is over 300ms",
		"two-ailing/8 aim":     "the worst p99: 922.426897ms, which is over 300ms",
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
