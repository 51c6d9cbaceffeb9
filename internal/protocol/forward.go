package protocol

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	unreachableFor = time.Second        // after a failed dial; a link that has work dials again sooner
	forgetAfter    = 2 * wire.FetchWait // a forwarded call, or its answer, is then taken for lost
)

// A sibling is a node of this operator that calls are forwarded to.
type sibling struct {
	id        wire.NodeID
	downUntil time.Duration
	busyUntil time.Duration // the end of the wait that it last named for notes
	open      map[host.Caller]forwarded
	sweeping  bool
	watch
}

// A forwarded call awaits its answer. The caller cannot see the sibling fail, and
// would wait on a node that answers its pings, so this one answers in its place.
type forwarded struct {
	at    time.Duration
	write bool
	notes []format.NoteID // of a Send, still unanswered
}

func (c *Core) sibling(index uint32) *sibling {
	s := c.siblings[index]
	if s == nil {
		s = &sibling{id: wire.NodeID{Operator: c.h.Self.Operator, Index: index}, open: map[host.Caller]forwarded{}}
		c.siblings[index] = s
	}
	return s
}

// SiblingDown is the detail of a Problem that a node makes in place of the sibling that holds the shard.
const SiblingDown = "this operator's node for that shard is down, or does not answer"

func siblingDown() *wire.Problem { return &wire.Problem{Reason: wire.NotReady, Detail: SiblingDown} }

// forward passes a call to a sibling, or declines it if that is known to be down or to hang.
func (c *Core) forward(to wire.NodeID, caller host.Caller, call *wire.Call) {
	if c.Unreachable(to.Index) || c.stillHangs(c.sibling(to.Index)) {
		c.h.Probe(to)
		c.decline(caller, call, siblingDown())
		return
	}
	if caller.IsClient() && c.hold(c.sibling(to.Index), caller, call) {
		return
	}
	// A sibling cannot hold forwarded notes back, and refusing them all would take the time that it needs to save any.
	if send, ok := call.Body.(*wire.Send); ok && caller.IsClient() {
		if left := c.sibling(to.Index).busyUntil - c.h.Now; left > 0 {
			c.h.ReplyNow(caller, wire.Busy(left, "this operator's node for that shard is busy").About(send.Notes))
			return
		}
	}
	c.h.SendUnsynced(to, &wire.Forward{Call: *call})
	if caller.IsClient() { // outputs have their own retries
		c.await(c.sibling(to.Index), caller, call.Body)
	}
}

func (c *Core) decline(caller host.Caller, call *wire.Call, problem *wire.Problem) {
	if send, ok := call.Body.(*wire.Send); ok {
		problem = problem.About(send.Notes)
	}
	c.h.ReplyNow(caller, problem)
}

func (c *Core) await(s *sibling, caller host.Caller, body codec.Value) {
	f := s.open[caller]
	if m, ok := body.(*wire.Send); ok {
		f.notes = slices.Grow(f.notes, len(m.Notes))
		for i := range m.Notes {
			f.notes = append(f.notes, m.Notes[i].ID)
		}
	}
	f.at, f.write = c.h.Now, writes(body)
	s.open[caller] = f
	if !s.sweeping {
		s.sweeping = true
		c.h.Repeat(forgetAfter/4, func() bool {
			c.giveUp(s, c.h.Now-forgetAfter)
			s.sweeping = len(s.open) > 0
			return s.sweeping
		})
	}
	c.startWatch(s)
}

func writes(body codec.Value) bool {
	switch body.(type) {
	case *wire.Send, *wire.Claim, *wire.Submit, *wire.Close:
		return true
	}
	return false
}

// onAnswer passes a sibling's answer on to the caller, unless this node has answered for it.
func (c *Core) onAnswer(from wire.NodeID, m *wire.Answer) {
	if m.Conn == wire.OutputsConn {
		c.outputs.OnReply(&m.Reply)
		c.bounces.OnReply(&m.Reply)
		return
	}
	caller, open := host.Caller{Node: c.h.Self, Conn: m.Conn, ID: m.ID}, c.sibling(from.Index).open
	if _, saved := m.Body.(*wire.Receipts); saved {
		c.sibling(from.Index).saved = c.h.Now
	}
	f, found := open[caller]
	if !found {
		return
	}
	if problem, ok := m.Body.(*wire.Problem); ok && problem.Reason == wire.Overloaded && len(f.notes) > 0 {
		c.sibling(from.Index).busyUntil = c.h.Now + problem.RetryAfter()
	}
	f.notes = unanswered(f.notes, m.Body)
	if len(f.notes) > 0 {
		open[caller] = f
	} else {
		delete(open, caller)
	}
	c.h.ReplyNow(caller, m.Body)
}

// unanswered removes the notes that a reply answers. A note that was sent twice is answered twice.
func unanswered(notes []format.NoteID, reply codec.Value) []format.NoteID {
	var answered []format.NoteID
	switch m := reply.(type) {
	case *wire.Problem:
		answered = m.Notes
	case *wire.Receipts:
		answered = make([]format.NoteID, 0, 1) // most are for one note
		for i := range m.Notes {
			answered = append(answered, m.Notes[i].ID)
		}
	}
	if len(answered) == 0 || slices.Equal(answered, notes) {
		return nil
	}
	times := make(map[format.NoteID]int, len(answered))
	for _, id := range answered {
		times[id]++
	}
	return slices.DeleteFunc(notes, func(id format.NoteID) bool {
		if times[id] == 0 {
			return false
		}
		times[id]--
		return true
	})
}

// giveUp answers the calls that were forwarded up to a time. A write may have been admitted, so it is in doubt.
func (c *Core) giveUp(s *sibling, upTo time.Duration) {
	inOrder := func(a, b host.Caller) int { return cmp.Or(cmp.Compare(a.Conn, b.Conn), cmp.Compare(a.ID, b.ID)) }
	for _, caller := range slices.SortedFunc(maps.Keys(s.open), inOrder) {
		if f := s.open[caller]; f.at <= upTo {
			problem := siblingDown()
			if f.write {
				problem.Reason, problem.Notes = wire.InDoubt, f.notes[:min(len(f.notes), wire.MaxSendNotes)]
			}
			delete(s.open, caller)
			c.h.ReplyNow(caller, problem)
		}
	}
}

// CannotDial takes the news that a node of this operator could not be dialled.
func (c *Core) CannotDial(index uint32) {
	s := c.sibling(index)
	s.downUntil = c.h.Now + unreachableFor
	c.declineHeld(s)
	c.giveUp(s, c.h.Now)
}

// Unreachable reports whether a node of this operator has just failed to be dialled, and been silent since.
func (c *Core) Unreachable(index uint32) bool {
	s := c.siblings[index]
	return s != nil && c.h.Now < s.downUntil
}
