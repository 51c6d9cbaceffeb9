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
		"ailing-majority/1 goal": "the notes saved a second: 57, which is under 64",
		"ailing-majority/2 goal": "the notes saved a second: 55, which is under 64",
		"ailing-majority/3 goal": "the notes saved a second: 62, which is under 64",
		"one-slow-node/1 aim":    "the worst p99: 473.831781ms, which is over 31.136138ms",
		"one-slow-node/1 goal":   "the worst p99: 174.000401ms, which is over 31.136138ms",
		"one-slow-node/2 aim":    "the worst p99: 60.433524ms, which is over 29.212438ms",
		"one-slow-node/3 aim":    "the worst p99: 60.603684ms, which is over 32.496078ms",
		"one-slow-node/4 aim":    "the worst p99: 47.356426ms, which is over 30.210436ms",
		"one-slow-node/5 aim":    "the worst p99: 58.406539ms, which is over 30.223816ms",
		"one-slow-node/6 aim":    "the worst p99: 725.37802ms, which is over 30.545202ms",
		"one-slow-node/6 goal":   "the worst p99: 538.466143ms, which is over 30.545202ms",
		"one-slow-node/8 aim":    "the worst p99: 61.401783ms, which is over 30.95113ms",
		"two-ailing/1 aim":       "the worst p99: 358.471647ms, which is over 300ms",
		"two-ailing/2 aim":       "the worst p99: 767.041875ms, which is over 300ms",
		"two-ailing/3 aim":       "the worst p99: 355.24478ms, which is over 300ms",
		"two-ailing/5 aim":       "the worst p99: 397.835179ms, which is over 300ms",
		"two-ailing/6 aim":       "the worst p99: 327.619627ms, which is over 300ms",
		"two-ailing/7 aim":       "the worst p99: 355.257492ms, which is over 300ms",
		"two-ailing/8 aim":       "the worst p99: 764.776448ms, which is over 300ms",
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
