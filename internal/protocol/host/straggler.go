package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A node that is slow stays alive by its heartbeats, so a wait for every live node would make it worse than a dead one.
// Each such wait is therefore bounded by the majority's pace: when all are slow, none is given up.

// slack is how many of the majority's round trips a node may be late by. To give one up costs
// far more than a queue, so equal nodes must never be told apart by a slow round or two.
const slack = 4

// outpaced reports whether a peer is far later than a majority that answers in this time.
func (p *pace) outpaced(now, majority time.Duration) bool {
	return p.lateness(now) >= p.base+2*creditSpan+slack*majority
}

// Drained reports whether none of a shard's nodes is Behind a time, but for stragglers that the majority does not need.
func (h *Host) Drained(s *Replica, sent time.Duration) bool {
	majority, drained := h.Pace(s), true
	for operator := range h.Operators() {
		home := h.Home(operator, s.ID)
		if h.Behind(home, sent) && !h.peer(home).outpaced(h.Now, majority) {
			drained = false
		}
	}
	return drained
}

// Pace returns how long a majority of a shard's live voters takes to answer, or all of them if they are fewer.
// Unlike RoundTrip, it is known to a node that makes no writes.
func (h *Host) Pace(s *Replica) time.Duration {
	times := []time.Duration{0} // its own
	for operator := range h.Operators() {
		home := h.Home(operator, s.ID)
		if p := h.peer(home); h.Others(operator) && h.alive(p) && h.Votes(home, s.ID) {
			times = append(times, max(p.delay, p.lateness(h.Now)))
		}
	}
	slices.Sort(times)
	return times[min(len(times), h.Net.Majority())-1]
}

// Hangs reports whether a node that has been probed since a time, and has not answered, is not worth waiting for.
func (h *Host) Hangs(id wire.NodeID, asked time.Duration) bool {
	limit := aliveFor
	if h.mayBeThere(h.peer(id)) {
		limit = silentAfter
	}
	waited := h.Now - max(asked, h.thawed, h.slowSync)
	return !h.syncIsSlow() && waited >= limit+slack*max(h.Backlog(), h.RoundTrip())
}

// MayBeCutOffFrom reports whether this node has lately heard neither from a node nor from a majority, although it could have asked.
func (h *Host) MayBeCutOffFrom(id wire.NodeID) bool {
	return !h.alive(h.peer(id)) && 1+h.InTouch() < h.Net.Majority() && !h.syncIsSlow()
}
