package link

import (
	"testing"
	"time"
)

func TestOnlyALastingLagEarnsPatience(t *testing.T) {
	var m lagMeter
	now := time.Minute
	for range 100 {
		m.observe(2*time.Millisecond, now)
	}
	m.observe(100*time.Millisecond, now)
	if m.allowance(now) != 0 {
		t.Errorf("one late timer earns %v", m.allowance(now))
	}
	for range 100 {
		m.observe(100*time.Millisecond, now)
	}
	if got := m.allowance(now); got < 500*time.Millisecond {
		t.Errorf("a starved process gets only %v", got)
	}
	if got := m.allowance(now + 2*lagMemory); got != 0 {
		t.Errorf("an old lag still earns %v", got)
	}
}
