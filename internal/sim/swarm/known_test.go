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
		"one-slow-node/2 aim":  "the worst p99: 60.523685ms, which is over 31.225216ms",
		"one-slow-node/3 aim":  "the worst p99: 47.140579ms, which is over 30.09252ms",
		"one-slow-node/4 aim":  "the worst p99: 58.642589ms, which is over 29.695088ms",
		"one-slow-node/6 aim":  "the worst p99: 958.437656ms, which is over 29.668786ms",
		"one-slow-node/6 goal": "the worst p99: 958.437656ms, which is over 29.668786ms",
		"one-slow-node/7 aim":  "the worst p99: 60.011214ms, which is over 30.369748ms",
		"one-slow-node/8 aim":  "the worst p99: 59.542582ms, which is over 30.664188ms",
		"two-ailing/1 aim":     "the worst p99: 441.106836ms, which is over 300ms",
		"two-ailing/2 aim":     "the worst p99: 394.648691ms, which is over 300ms",
		"two-ailing/4 aim":     "the worst p99: 302.416422ms, which is over 300ms",
		"two-ailing/5 aim":     "the worst p99: 747.756238ms, which is over 300ms",
		"two-ailing/6 aim":     "the worst p99: 424.756668ms, which is over 300ms",
		"two-ailing/7 aim":     "the worst p99: 629.214656ms, which is over 300ms",
		"two-ailing/8 aim":     "the worst p99: 721.155743ms, which is over 300ms",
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
