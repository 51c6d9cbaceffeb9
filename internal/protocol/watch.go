package protocol

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	watchEvery    = 100 * time.Millisecond
	answersWithin = 3 * watchEvery // a sibling that owes a call's answer is probed so often
	maxHeldBytes  = 2 * wire.MaxFrame
)

// A watch finds out that a sibling hangs. One that is frozen, cut off or waiting for its disk fails no dial and breaks no connection.
type watch struct {
	watching bool
	asked    time.Duration // since when it owes the answer to a probe, or zero
	saved    time.Duration // when it last sent receipts, which one that only has a long queue does
	hangs    bool          // it has owed that for too long

	held      []heldWrite // until it shows that it is there
	heldBytes int
}

type heldWrite struct {
	caller host.Caller
	call   wire.Call
	at     time.Duration
}

// hold reports whether it has taken a write that is not to be forwarded yet. A node that may be cut off first hears from
// the sibling, so that in an outage the write is declined. With a majority in touch, a doubt only costs the client a retry.
func (c *Core) hold(s *sibling, caller host.Caller, call *wire.Call) bool {
	if !writes(call.Body) || len(s.held) == 0 && !c.h.MayBeCutOffFrom(s.id) {
		return false
	}
	if s.heldBytes >= maxHeldBytes {
		c.decline(caller, call, c.h.Busy())
		return true
	}
	s.held, s.heldBytes = append(s.held, heldWrite{caller, *call, c.h.Now}), s.heldBytes+wire.SizeOf(call.Body)
	c.h.Probe(s.id)
	c.startWatch(s)
	return true
}

func (s *sibling) takeHeld() []heldWrite {
	held := s.held
	s.held, s.heldBytes = nil, 0
	return held
}

// release forwards the held writes, in order, once they need wait no longer.
func (c *Core) release(s *sibling) {
	if len(s.held) > 0 && !c.h.MayBeCutOffFrom(s.id) {
		for _, w := range s.takeHeld() {
			c.forward(s.id, w.caller, &w.call)
		}
	}
}

func (c *Core) declineHeld(s *sibling) {
	for _, w := range s.takeHeld() {
		c.decline(w.caller, &w.call, siblingDown())
	}
}

// startWatch probes a sibling for as long as calls wait for it.
func (c *Core) startWatch(s *sibling) {
	if s.watching {
		return
	}
	s.watching = true
	c.h.Repeat(watchEvery, func() bool {
		c.look(s)
		s.watching = s.awaited()
		return s.watching
	})
}

func (s *sibling) awaited() bool { return len(s.open)+len(s.held) > 0 }

func (c *Core) look(s *sibling) {
	c.release(s)
	switch {
	case !s.awaited():
		s.asked = 0
	case s.asked == 0 || c.h.Received(s.id, s.asked):
		s.asked = 0
		if !c.h.Received(s.id, max(c.h.Now-answersWithin, 1)) {
			s.asked = c.h.Now
		}
	case c.h.Hangs(s.id, max(s.asked, s.saved)):
		s.hangs = true
		c.declineHeld(s)
		c.giveUp(s, c.h.Now)
	}
	if len(s.held) > 0 && c.h.Now-s.held[0].at >= wire.DeclineAfter+watchEvery {
		c.declineHeld(s)
	}
}

func (c *Core) stillHangs(s *sibling) bool {
	s.hangs = s.hangs && !c.h.Received(s.id, s.asked)
	return s.hangs
}
