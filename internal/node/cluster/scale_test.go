package cluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNoPlanWaitsForALargeStoreToBeWeighed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 12 * time.Second
		var s scale
		weighings, began := 0, time.Now()
		weigh := func() weights {
			time.Sleep(takes)
			weighings++
			return weights{{7: 100}}
		}
		s.weighIfDue(weigh)
		s.weighIfDue(weigh)
		if waited := time.Since(began); waited > awaitWeights || s.latest() != nil {
			t.Errorf("it waited %v, and has %v", waited, s.latest())
		}
		time.Sleep(takes)
		if !s.hasNews() || s.latest()[0][7] != 100 || s.hasNews() {
			t.Error("the weights do not come, or are news twice")
		}
		s.weighIfDue(weigh)
		time.Sleep(2 * takes)
		if weighings != 1 {
			t.Errorf("it weighed %d times with no rest", weighings)
		}
	})
}
