package loop

import (
	"testing"
	"time"
)

func TestRoundsAreSpacedOnlyAfterABurst(t *testing.T) {
	var s spacing
	now, rounds := time.Hour, 0
	for ; s.due(now); rounds++ {
		s.closed(now)
	}
	if rounds != roundBurst+1 {
		t.Errorf("a quiet node closed %d rounds at once", rounds)
	}
	if s.due(now+roundSpacing-1) || !s.due(now+roundSpacing) {
		t.Errorf("the next round is due after %v", s.next-now)
	}
}
