package serve

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node/front"
)

func TestAVisitIsPassedToASiblingOnlyOnceItStays(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		sealed  bool
		age     time.Duration
		movable bool
	}{{false, 0, true}, {true, visitLasts / 2, false}, {true, visitLasts, true}} {
		c := &client{Caller: &front.Caller{Sealed: test.sealed}, began: now.Add(-test.age)}
		c.affinity.steerable.Store(true)
		for _, leaving := range []bool{false, true} {
			if c.movable(leaving, now) != test.movable {
				t.Errorf("%+v does not hold, when leaving is %v", test, leaving)
			}
		}
	}
}
