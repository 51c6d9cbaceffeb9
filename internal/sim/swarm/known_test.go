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
		"one-slow-node/1 aim":  "the worst p99: 58.730157ms, which is over 30.498264ms",
		"one-slow-node/2 aim":  "the worst p99: 63.994176ms, which is over 30.006978ms",
		"one-slow-node/3 aim":  "the worst p99: 58.364991ms, which is over 30.095938ms",
		"one-slow-node/4 aim":  "the worst p99: 63.969927ms, which is over 29.925614ms",
		"one-slow-node/5 aim":  "the worst p99: 60.296472ms, which is over 30.089212ms",
		"one-slow-node/6 aim":  "the worst p99: 71.299919ms, which is over 30.13248ms",
		"one-slow-node/6 goal": "the worst p99: 71.299919ms, which is over 30.13248ms",
		"one-slow-node/7 aim":  "the worst p99: 51.26672ms, which is over 30.385404ms",
		"one-slow-node/8 aim":  "the worst p99: 60.549468ms, which is over 30.629616ms",
		"two-ailing/1 aim":     "the worst p99: 441.106836ms, which is over 300ms",
		"two-ailing/2 aim":     "the worst p99: 928.330506ms, which is over 300ms",
		"two-ailing/3 aim":     "the worst p99: 429.29615ms, which is over 300ms",
		"two-ailing/5 aim":     "the worst p99: 349.773685ms, which is over 300ms",
		"two-ailing/6 aim":     "the worst p99: 407.587035ms, which is over 300ms",
		"two-ailing/7 aim":     "the worst p99: 382.189134ms, which is over 300ms",
		"two-ailing/8 aim":     "the worst p99: 1.10373304s, which is over 300ms",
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
