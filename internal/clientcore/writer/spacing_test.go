package writer

import (
	"testing"
	"time"
)

func TestOnlyAQueueSpacesTransitionsOut(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		first, later time.Duration
		commits      int
		least, most  time.Duration
	}{
		"a far operator":   {150 * ms, 150 * ms, 50, payEvery, payEvery},
		"a prompt one":     {3 * ms, 5 * ms, 50, payEvery, payEvery},
		"the usual peak":   {4 * ms, 25 * ms, 50, busyPayEvery, busyPayEvery},
		"one slow commit":  {4 * ms, 150 * ms, 1, payEvery, busyPayEvery},
		"a standing queue": {4 * ms, 80 * ms, 50, 40 * ms, 60 * ms},
		"an overload":      {4 * ms, time.Second, 50, maxPayEvery, maxPayEvery},
	} {
		var delay commitDelay
		delay.observe(c.first)
		for range c.commits {
			delay.observe(c.later)
		}
		if got := delay.spacing(); got < c.least || got > c.most {
			t.Errorf("%s: transitions are %v apart", name, got)
		}
	}
}
