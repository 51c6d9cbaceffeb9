package turn

import (
	"testing"
	"time"
)

func TestRoundsAreSpacedOnlyAfterABurst(t *testing.T) {
	const gap = time.Millisecond + roundExtra
	var s spacing
	now, rounds := time.Hour, 0
	for ; s.due(now); rounds++ {
		s.closed(now, gap)
	}
	if rounds != roundBurst+1 {
		t.Errorf("a quiet node closed %d rounds at once", rounds)
	}
	if s.due(now+gap-1) || !s.due(now+gap) {
		t.Errorf("the next round is due after %v", s.next-now)
	}
}
