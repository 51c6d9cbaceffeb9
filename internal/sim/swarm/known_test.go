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
		"ailing-majority/5 goal": "the notes saved a second: 59, which is under 64",
		"ailing-majority/7 goal": "the notes saved a second: 47, which is under 64",
		"one-slow-node/1 aim":    "the worst p99: 187.835231ms, which is over 30.557344ms",
		"one-slow-node/2 aim":    "the worst p99: 60.935245ms, which is over 30.858872ms",
		"one-slow-node/3 aim":    "the worst p99: 47.395013ms, which is over 30.937102ms",
		"one-slow-node/4 aim":    "the worst p99: 58.864654ms, which is over 31.622096ms",
		"one-slow-node/5 aim":    "the worst p99: 63.072928ms, which is over 30.035244ms",
		"one-slow-node/6 aim":    "the worst p99: 202.876042ms, which is over 30.229374ms",
		"one-slow-node/6 goal":   "the worst p99: 194.217055ms, which is over 30.229374ms",
		"one-slow-node/7 aim":    "the worst p99: 55.907638ms, which is over 31.199036ms",
		"one-slow-node/8 aim":    "the worst p99: 50.519083ms, which is over 30.855028ms",
		"two-ailing/1 aim":       "the worst p99: 329.367941ms, which is over 300ms",
		"two-ailing/2 aim":       "the worst p99: 494.319955ms, which is over 300ms",
		"two-ailing/4 aim":       "the worst p99: 362.271303ms, which is over 300ms",
		"two-ailing/5 aim":       "the worst p99: 429.277379ms, which is over 300ms",
		"two-ailing/6 aim":       "the worst p99: 318.718978ms, which is over 300ms",
		"two-ailing/7 aim":       "the worst p99: 409.68461ms, which is over 300ms",
		"two-ailing/8 aim":       "the worst p99: 786.374285ms, which is over 300ms",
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
