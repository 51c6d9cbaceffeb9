package loop

import (
	"testing"
	"time"
)

func TestRoundsAreSpacedOnlyAfterABurst(t *testing.T) {
	var s spacing
	now, rounds := time.Hour, 0
	for ; s.due(now); rounds++ {
		s.closed(now, 0)
	}
	if rounds != roundBurst+1 {
		t.Errorf("a quiet node closed %d rounds at once", rounds)
	}
	if s.due(now+roundSpacing-1) || !s.due(now+roundSpacing) {
		t.Errorf("the next round is due after %v", s.next-now)
	}
}

func TestRoundsAreFurtherApartWhileThePeersAreBehind(t *testing.T) {
	for backlog, want := range map[time.Duration]time.Duration{0: roundSpacing, 8 * roundSpacing: 2 * roundSpacing, time.Hour: widestSpacing} {
		var s spacing
		s.closed(0, backlog)
		if s.next != want {
			t.Errorf("with a backlog of %v, the next round is due after %v", backlog, s.next)
		}
	}
}
