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
		"disk-bound/4 goal":    "the notes saved a second at worst: 367, which is under 372",
		"one-slow-node/1 aim":  "the worst p99: 408.74555ms, which is over 31.252346ms",
		"one-slow-node/2 aim":  "the worst p99: 61.909925ms, which is over 30.954112ms",
		"one-slow-node/3 aim":  "the worst p99: 49.359109ms, which is over 30.604556ms",
		"one-slow-node/4 aim":  "the worst p99: 208.60774ms, which is over 29.440918ms",
		"one-slow-node/5 aim":  "the worst p99: 62.073074ms, which is over 31.133094ms",
		"one-slow-node/6 aim":  "the worst p99: 453.394829ms, which is over 30.607412ms",
		"one-slow-node/6 goal": "the worst p99: 453.394829ms, which is over 30.607412ms",
		"one-slow-node/7 aim":  "the worst p99: 119.631352ms, which is over 29.90797ms",
		"one-slow-node/7 goal": "the worst p99: 119.631352ms, which is over 29.90797ms",
		"one-slow-node/8 aim":  "the worst p99: 61.329435ms, which is over 30.768606ms",
		"two-ailing/1 aim":     "the worst p99: 353.617867ms, which is over 300ms",
		"two-ailing/2 aim":     "the worst p99: 503.011968ms, which is over 300ms",
		"two-ailing/3 aim":     "the worst p99: 340.636535ms, which is over 300ms",
		"two-ailing/4 aim":     "the worst p99: 317.970223ms, which is over 300ms",
		"two-ailing/5 aim":     "the worst p99: 400.829901ms, which is over 300ms",
		"two-ailing/6 aim":     "the worst p99: 622.816421ms, which is over 300ms",
		"two-ailing/7 aim":     "the worst p99: 409.521353ms, which is over 300ms",
		"two-ailing/8 aim":     "the worst p99: 399.855959ms, which is over 300ms",
	}
	unrecoveredSeeds = []uint64{56360}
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
