package swarm_test

import "testing"

// These seeds are expected to fail, for the README's known issues with slow operators and overloads. Each misses a limit on
// speed, and passes every other check. Any change to the protocol's timing draws all seeds anew, and so changes these lists.
var (
	missedGoals = map[string][]uint64{"ailing-majority": {1}, "one-slow-node": {6}}
	missedAims  = map[string][]uint64{"two-ailing": {1, 2, 3, 5, 6, 7, 8}, "one-slow-node": {1, 2, 4, 5, 6, 7, 8}}
)

// judge fails a test for a miss that is not known, and for a known one that does not show.
func judge(t *testing.T, what string, miss error, known bool) {
	t.Helper()
	switch {
	case miss != nil && known:
		t.Logf("it misses its %s, as expected: %v", what, miss)
	case miss != nil:
		t.Errorf("it misses its %s: %v", what, miss)
	case known:
		t.Errorf("it meets its %s, so take it off the list in known_test.go", what)
	}
}
