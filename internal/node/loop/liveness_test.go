package loop

import (
	"testing"
	"time"
)

func TestOnlyANodeThatMovesAnswersPingsOutsideItsLoop(t *testing.T) {
	var p liveness
	for name, step := range map[string]*stopwatch{"sync": &p.sync, "turn": &p.turn} {
		step.started.Store(int64(time.Since(processStart) - time.Hour))
		if p.pong() != nil {
			t.Errorf("a node that is stuck in a %s answered", name)
		}
		step.stop()
		if p.pong() == nil {
			t.Errorf("a node whose %s has ended did not answer", name)
		}
	}
}

func TestAStopwatchShowsTheShareOfItsLastLap(t *testing.T) {
	s := stopwatch{lapBegan: time.Since(processStart) - 4*time.Hour}
	s.started.Store(int64(time.Since(processStart) - 3*time.Hour - time.Minute))
	s.stop()
	if percent := s.percent.Load(); percent != 75 {
		t.Errorf("got %d%%", percent)
	}
}
