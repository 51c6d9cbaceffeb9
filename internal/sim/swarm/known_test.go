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
		"ailing-majority/1 goal": "the notes saved a second: 63, which is under 64",
		"ailing-majority/2 goal": "the notes saved a second: 53, which is under 64",
		"one-slow-node/1 aim":    "the worst p99: 59.980665ms, which is over 30.608302ms",
		"one-slow-node/1 goal":   "the worst p99: 36.709344ms, which is over 30.608302ms",
		"one-slow-node/2 aim":    "the worst p99: 51.387382ms, which is over 30.543272ms",
		"one-slow-node/4 aim":    "the worst p99: 49.721551ms, which is over 31.013556ms",
		"one-slow-node/5 aim":    "the worst p99: 62.643779ms, which is over 29.23095ms",
		"one-slow-node/6 aim":    "the worst p99: 228.515567ms, which is over 30.145054ms",
		"one-slow-node/6 goal":   "the worst p99: 228.515567ms, which is over 30.145054ms",
		"one-slow-node/7 aim":    "the worst p99: 60.923543ms, which is over 30.413702ms",
		"one-slow-node/8 aim":    "the worst p99: 63.940333ms, which is over 31.06392ms",
		"two-ailing/1 aim":       "the worst p99: 391.208639ms, which is over 300ms",
		"two-ailing/3 aim":       "the worst p99: 686.851061ms, which is over 300ms",
		"two-ailing/4 aim":       "the worst p99: 354.059114ms, which is over 300ms",
		"two-ailing/6 aim":       "the worst p99: 375.314615ms, which is over 300ms",
		"two-ailing/7 aim":       "the worst p99: 392.723071ms, which is over 300ms",
		"two-ailing/8 aim":       "the worst p99: 927.926164ms, which is over 300ms",
	}
	unrecoveredSeeds = []uint64{
		5280,  // a backlog drains too slowly over thin lines
		65720, // forwarded notes swamp their holder
	}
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
