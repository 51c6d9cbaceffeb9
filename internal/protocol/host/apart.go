package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A node that is far behind can use few of the writes that it is sent. It drops a transition past a gap, and most notes
// are consumed before their lane reaches them. Yet each such node would add half to what the three that stayed send.
// So it stays apart from the writes, and fetches pages alone. Those hold no consumed note, and no delivered output.
// Package catchup decides when it does so. The peers grant that only while the majority can spare it.
//
// Two such nodes want much the same pages. So a busy node serves the lower operator, and defers the other,
// which then fetches from the first as that gets on. The first has no clients, and the busy nodes send each page once.

// defersFor is how long a deferral outlasts its cause. It spans the pause between two of the first node's comparisons.
const defersFor = 2 * time.Second

// apartness is how this node and a peer stand in that.
type apartness struct {
	apart         bool          // it wants no writes
	deferredUntil time.Duration // it is told to ask this node for no pages
	defers        bool          // it has told this node so
}

// StayApart says whether this node wants pages alone.
func (h *Host) StayApart(apart bool) { h.flow.apart = apart }

// Apart reports whether it does.
func (h *Host) Apart() bool { return h.flow.apart }

// IsApart reports whether another node does.
func (h *Host) IsApart(id wire.NodeID) bool { return h.peer(id).apart }

// StaysApart reports whether a node wants none of a shard's writes, and the others can save them without it.
// A peer with a long queue does not count for that: its word that it is level is as old as the queue.
func (h *Host) StaysApart(s *Replica, id wire.NodeID) bool {
	return h.IsApart(id) && h.makeMajority(s, func(p *peer) bool {
		return h.level(p) && !p.full && p.lateness(h.Now) < p.base+silentAfter
	})
}

// Unhurried reports whether this node puts off its gossip with a peer about a shard. By its next comparison
// more is consumed, and the pages are fuller. A peer that is apart too has time for small ones.
func (h *Host) Unhurried(s *Replica, id wire.NodeID) bool {
	return h.Apart() && !h.IsApart(id) && s.Current() && h.IsSpare(s)
}

// ReachForPages is Reach for a question whose answer is a page. A replica that cannot vote yet is never put off.
func (h *Host) ReachForPages(s *Replica, id wire.NodeID) bool {
	if h.putOffBy(s, h.peer(id)) {
		h.Probe(id)
		return false
	}
	return h.Reach(id)
}

func (h *Host) putOffBy(s *Replica, p *peer) bool { return p.defers && h.Apart() && s.Current() }

// deferOthers follows a page for a laggard. If only this node holds that one back, the higher operators' must wait.
func (h *Host) deferOthers(first wire.NodeID) {
	p := h.peer(first)
	busy := h.pages.rest > 0 || h.Backlog() >= usualQueue/2
	if !busy || len(p.pages) == 0 || p.slow(h.Now) || p.owed() >= h.pageCredit(p) {
		return
	}
	for _, peers := range h.peers[first.Operator+1:] {
		for _, other := range peers {
			if !other.apart || !h.canWait(other) {
				continue
			}
			if !h.defers(other) { // or it would later be sent what it has long had
				h.dropPages(other)
			}
			other.deferredUntil = h.Now + defersFor
		}
	}
}

func (h *Host) defers(p *peer) bool { return h.Now < p.deferredUntil && h.canWait(p) }
