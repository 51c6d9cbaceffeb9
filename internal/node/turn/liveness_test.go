package turn

import (
	"testing"
	"time"
)

func TestOnlyANodeThatMovesAnswersPingsOutsideItsLoop(t *testing.T) {
	var p liveness
	for name, step := range map[string]*stopwatch{"sync": &p.sync, "turn": &p.turn} {
		step.start(time.Hour)
		if p.pong(2*time.Hour) != nil {
			t.Errorf("a node that is stuck in a %s answered", name)
		}
		step.stop(2 * time.Hour)
		if p.pong(2*time.Hour) == nil {
			t.Errorf("a node whose %s has ended did not answer", name)
		}
	}
}

func TestAStopwatchShowsTheShareOfItsLastLap(t *testing.T) {
	var s stopwatch
	s.start(time.Hour)
	s.stop(4 * time.Hour)
	if percent := s.percent.Load(); percent != 75 {
		t.Errorf("got %d%%", percent)
	}
}
