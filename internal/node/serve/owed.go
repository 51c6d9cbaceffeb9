package serve

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/pause"
)

const maxTimed = 1024 // requests of one connection

// expect notes what a frame is owed, and starts the clock for its transitions and its last send.
func (c *client) expect(requests wire.Requests) {
	now, last := time.Now(), -1
	c.mu.Lock()
	defer c.mu.Unlock()
	start := func(id uint64, outputs int) {
		if c.timed == nil || len(c.timed) >= maxTimed { // a forwarded request is lost if its node dies
			c.timed = map[uint64]meter.Write{}
		}
		c.timed[id] = meter.Write{Began: now, Outputs: outputs}
	}
	for i := range requests {
		switch m := requests[i].Body.(type) {
		case *wire.Send:
			c.owed, last = c.owed+len(m.Notes), i
		case *wire.Submit:
			start(requests[i].ID, len(m.Transition.Outputs))
		}
	}
	if last >= 0 {
		start(requests[last].ID, 0)
	}
}

// settle notes that a reply is no longer owed, and meters it. The caller holds the client's lock.
func (c *client) settle(r *wire.Reply) {
	switch m := r.Body.(type) {
	case *wire.Receipts:
		c.owed -= len(m.Notes)
	case *wire.Problem:
		if _, isCall := c.open[r.ID]; !isCall {
			c.owed -= len(m.Notes)
		}
	}
	c.server.Meter.Replied(r.Body, c.timed[r.ID])
	delete(c.timed, r.ID)
	delete(c.open, r.ID)
}

// lastMile lets the last answers arrive. Closing a socket with unread input discards its unsent output.
const lastMile = 200 * time.Millisecond

// Drain declines new requests, and waits until the writes under way are answered or ctx ends.
// A request that crosses the final close is not admitted, but its client cannot tell.
func (s *Server) Drain(ctx context.Context) {
	s.stopping.Store(true)
	for s.Connections() > 0 && pause.For(ctx, 5*time.Millisecond) && s.owesAnswers() {
	}
	if s.Connections() > 0 {
		pause.For(ctx, lastMile)
	}
}

// Stopping reports whether Drain has been called.
func (s *Server) Stopping() bool { return s.stopping.Load() }

func (s *Server) owesAnswers() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range s.byID {
		c.mu.Lock()
		owed := c.owed > 0 || len(c.timed) > 0 || c.writing
		c.mu.Unlock()
		if owed {
			return true
		}
	}
	return false
}
