package serve

import (
	"context"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/pause"
)

const maxTimed = 1024 // requests of one connection

// owed is the replies that a connection waits for.
type owed struct {
	notes  int
	calls  map[uint64]time.Time // other than Send, by when they came
	sample sample
	timed  []timedWrite // whose latency is measured, oldest first
}

type timedWrite struct {
	id uint64
	meter.Write
}

// expect notes what a frame is owed, and starts the clock for its transitions and its last send.
func (c *client) expect(requests wire.Requests) {
	last := -1
	for i := range requests {
		if c.Sealed {
			c.owed.sample.offer(&requests[i], c.station.Clock())
		}
		switch m := requests[i].Body.(type) {
		case *wire.Send:
			c.owed.notes, last = c.owed.notes+len(m.Notes), i
		case *wire.Submit:
			c.startClock(requests[i].ID, len(m.Transition.Outputs))
		}
	}
	if last >= 0 {
		c.startClock(requests[last].ID, 0)
	}
}

func (c *client) startClock(id uint64, outputs int) {
	if len(c.owed.timed) >= maxTimed { // a forwarded request is lost if its node dies
		c.owed.timed = nil
	}
	c.owed.timed = append(c.owed.timed, timedWrite{id, meter.Write{Began: c.station.Now, Outputs: outputs}})
}

// open counts a call as open, and reports whether there was room.
func (c *client) open(id uint64) bool {
	o, now := &c.owed, c.station.Now
	if len(o.calls) >= wire.MaxOpen { // a forwarded call is lost if its node dies
		maps.DeleteFunc(o.calls, func(_ uint64, since time.Time) bool { return now.Sub(since) > front.Patience })
	}
	if _, repeated := o.calls[id]; repeated || len(o.calls) >= wire.MaxOpen {
		return false
	}
	if o.calls == nil {
		o.calls = map[uint64]time.Time{}
	}
	o.calls[id] = now
	return true
}

// settle notes that a reply is no longer owed, and meters it.
func (c *client) settle(r *wire.Reply) {
	o := &c.owed
	switch m := r.Body.(type) {
	case *wire.Receipts:
		o.notes -= len(m.Notes)
	case *wire.Problem:
		if st := c.station; c.Sealed && r.ID != 0 {
			st.visitors.declined(c.Token.ID, m, st.Clock())
		}
		if _, isCall := o.calls[r.ID]; !isCall {
			o.notes -= len(m.Notes)
		}
		delete(o.calls, r.ID)
	default:
		delete(o.calls, r.ID)
	}
	o.sample.settle(r, c.station.Clock(), &c.station.visitors.usual)
	var write meter.Write
	if i := slices.IndexFunc(o.timed, func(w timedWrite) bool { return w.id == r.ID }); i >= 0 {
		write = o.timed[i].Write
		o.timed = slices.Delete(o.timed, i, i+1)
	}
	c.server.Meter.Replied(r.Body, write)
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

func (s *Server) owesAnswers() (owes bool) {
	s.atEach(func(st *station) {
		owes = owes || st.Unsent() > 0
		for _, c := range st.clients {
			owes = owes || c.owesAnswers()
		}
	})
	return owes
}

func (c *client) owesAnswers() bool {
	return c.owed.notes > 0 || len(c.owed.timed) > 0 || len(c.replies) > 0
}
