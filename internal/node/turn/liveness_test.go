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

func TestANodeWaitsForItsDiskBetweenSlowSyncsToo(t *testing.T) {
	const slow, quick = 2 * time.Second, time.Millisecond
	var p liveness
	now := time.Hour
	for i, step := range []struct {
		takes time.Duration
		waits bool // throughout
	}{{quick, false}, {slow, false}, {slow, true}, {slow, true}, {quick, true}} {
		p.sync.start(now)
		for at := now; at < now+step.takes; at += quick {
			if got := p.waitsForDisk(at); got != (step.waits || at-now > stalledAfter) {
				t.Fatalf("%v into sync %d, got %v", at-now, i, got)
			}
		}
		now += step.takes
		p.synced(now)
	}
	if p.waitsForDisk(now + slow) {
		t.Error("it still waits, long after the last slow sync")
	}
}
