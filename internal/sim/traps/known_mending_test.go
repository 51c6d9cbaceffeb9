package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/sim"
)

func TestKnownOneSlowOperatorSlowsTheFetchingOfHistory(t *testing.T) {
	fetch := func(slow int, delay time.Duration) time.Duration {
		p, n := withPast(t, sim.Config{})
		p.grow(p.owner, 60)
		p.untilCold(p.owner, 60)
		slowArchives(delay, n[slow])
		p.wipeAndSkip(n[0]).Stop()
		began := p.Now
		p.untilOwing(false, n[0])
		return p.Now - began
	}
	usual, slowed := fetch(1, 0), time.Duration(0)
	for slow := 1; slow < 5; slow++ { // whichever it asks
		slowed = max(slowed, fetch(slow, time.Second))
	}
	if slowed < 2*usual {
		t.Errorf("it takes %v, and %v with one slow operator, so the known issue may be gone", usual, slowed)
	}
}
