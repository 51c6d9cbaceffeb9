package loop

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// After this long, only the loop may say that the node is alive.
const (
	stuckSync = 50 * time.Millisecond
	stuckTurn = 150 * time.Millisecond // longer than an overloaded node's turns, so it waits for the disk
)

// liveness lets a ping be answered without queueing for the loop, so that clients
// do not take a busy node for a frozen one, and make it worse by sending again.
type liveness struct {
	voting     atomic.Bool
	sync, turn stopwatch
}

// pong returns the answer to a ping, or nil if the ping must wait for the loop.
func (p *liveness) pong() *wire.Pong {
	if p.sync.elapsed() > stuckSync || p.turn.elapsed() > stuckTurn {
		return nil
	}
	return &wire.Pong{Voting: p.voting.Load()}
}

// A stopwatch shows other goroutines how long a step has been under way, and how much of the time such steps take.
type stopwatch struct {
	started atomic.Int64 // since processStart; 0 while stopped
	percent atomic.Int64 // of the last lap

	lapBegan, inLap time.Duration
}

const lap = 100 * time.Millisecond

var processStart = time.Now()

func (s *stopwatch) start() { s.started.Store(int64(max(time.Since(processStart), 1))) }

func (s *stopwatch) stop() {
	now := time.Since(processStart)
	s.inLap += now - time.Duration(s.started.Swap(0))
	if length := now - s.lapBegan; length >= lap {
		s.percent.Store(int64(100 * s.inLap / length))
		s.lapBegan, s.inLap = now, 0
	}
}

func (s *stopwatch) elapsed() time.Duration {
	started := time.Duration(s.started.Load())
	if started == 0 {
		return 0
	}
	return time.Since(processStart) - started
}

// Pong returns the answer to a client's ping, or nil if the ping must wait for the loop.
func (l *Loop) Pong() *wire.Pong { return l.liveness.pong() }

// Voting reports whether the node was caught up in all its shards at the last turn.
func (l *Loop) Voting() bool { return l.liveness.voting.Load() }

// Stalled returns how long the turn or the sync that is under way has taken, whichever is longer.
func (l *Loop) Stalled() time.Duration {
	return max(l.liveness.sync.elapsed(), l.liveness.turn.elapsed())
}
