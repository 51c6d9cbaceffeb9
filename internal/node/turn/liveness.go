package turn

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// After this long, only a turn may say that the node is alive.
const (
	stuckSync = 50 * time.Millisecond
	stuckTurn = 150 * time.Millisecond // longer than an overloaded node's turns, so it waits for the disk
)

// liveness lets a ping be answered without queueing for a turn, so that clients
// do not take a busy node for a frozen one, and make it worse by sending again.
type liveness struct {
	voting     atomic.Bool
	welcoming  atomic.Bool
	began      atomic.Int64 // the network's time when the machine's clock read 0, in Unix milliseconds; 0 while unknown
	sync, turn stopwatch
	slowUntil  atomic.Int64 // the last sync that stalled the node is remembered until then
}

// synced ends a sync. One that stalled the node is remembered until the next would have shown itself as slow.
func (p *liveness) synced(now time.Duration) {
	if p.sync.elapsed(now) > stalledAfter {
		p.slowUntil.Store(int64(now + 2*stalledAfter))
	}
	p.sync.stop(now)
}

func (p *liveness) waitsForDisk(now time.Duration) bool {
	return p.sync.elapsed(now) > stalledAfter || now < time.Duration(p.slowUntil.Load())
}

func (p *liveness) pong(now time.Duration) *wire.Pong {
	if p.sync.elapsed(now) > stuckSync || p.turn.elapsed(now) > stuckTurn {
		return nil
	}
	return &wire.Pong{Voting: p.voting.Load(), Time: p.networkTime(now)}
}

func (p *liveness) setNetworkTime(network uint64, now time.Duration) {
	if network != 0 {
		p.began.Store(int64(network) - now.Milliseconds())
	}
}

func (p *liveness) networkTime(now time.Duration) uint64 {
	if began := p.began.Load(); began != 0 {
		return uint64(began + now.Milliseconds())
	}
	return 0
}

// A stopwatch shows other goroutines how long a step has been under way, and how much of the time such steps take.
type stopwatch struct {
	started atomic.Int64 // 0 while stopped
	percent atomic.Int64 // of the last lap

	lapBegan, inLap time.Duration
}

const lap = 100 * time.Millisecond

func (s *stopwatch) start(now time.Duration) { s.started.Store(int64(max(now, 1))) }

func (s *stopwatch) stop(now time.Duration) {
	s.inLap += now - time.Duration(s.started.Swap(0))
	if length := now - s.lapBegan; length >= lap {
		s.percent.Store(int64(100 * s.inLap / length))
		s.lapBegan, s.inLap = now, 0
	}
}

func (s *stopwatch) elapsed(now time.Duration) time.Duration {
	started := time.Duration(s.started.Load())
	if started == 0 {
		return 0
	}
	return now - started
}

// Pong returns the answer to a client's ping, or nil if the ping must wait for a turn.
func (t *Turns) Pong() *wire.Pong { return t.liveness.pong(t.machine.Now()) }

// NetworkTime is what a Pong tells.
func (t *Turns) NetworkTime() uint64 { return t.liveness.networkTime(t.machine.Now()) }

// Voting reports whether the node was caught up in all its shards at the last turn.
func (t *Turns) Voting() bool { return t.liveness.voting.Load() }

// Welcoming is Voting, but for the shards that a sibling serves while they are copied from it.
func (t *Turns) Welcoming() bool { return t.liveness.welcoming.Load() }

// Stalled returns how long the turn or the sync that is under way has taken, whichever is longer.
func (t *Turns) Stalled() time.Duration {
	now := t.machine.Now()
	return max(t.liveness.sync.elapsed(now), t.liveness.turn.elapsed(now))
}

// Share is the part of the time that turns have lately taken.
func (t *Turns) Share() float64 { return float64(t.liveness.turn.percent.Load()) / 100 }

// WaitsForDisk reports whether syncs take so long that the node declines requests.
func (t *Turns) WaitsForDisk() bool { return t.liveness.waitsForDisk(t.machine.Now()) }
