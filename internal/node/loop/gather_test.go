package loop

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeAsksWritersToWait(t *testing.T) {
	for busy, want := range map[float64]time.Duration{0.05: 0, 0.35: 12 * time.Millisecond, 1: 20 * time.Millisecond} {
		if got := (strain{busy: busy}).gather(); got != want {
			t.Errorf("with %v of its cores busy it asks for %v, and not %v", busy, got, want)
		}
	}
}
