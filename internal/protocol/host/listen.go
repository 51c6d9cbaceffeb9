package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// listensFor is how long after its last waiting reader a node goes on listening. It outlasts the wait of a fetch.
const listensFor = 10 * time.Second

// listening is the spell in which a node's envelopes ask its peers to tell it of each batch that they store.
type listening struct{ since, until time.Duration }

// Listen begins that spell, or prolongs it.
func (h *Host) Listen() {
	if !h.Listening() {
		h.listening.since = h.Now + 1 // an envelope of this very moment may have left
	}
	h.listening.until = h.Now + listensFor
}

// Listening reports whether this node wants to be told.
func (h *Host) Listening() bool { return h.Now < h.listening.until }

// Listeners visits the other operators' nodes that hold a shard, and want to be told.
func (h *Host) Listeners(s *Replica, visit func(wire.NodeID)) {
	for operator := range h.Operators() {
		home := h.Home(operator, s.ID)
		if p := h.peer(home); h.Others(operator) && p.listening && p.connected && !p.silent(h.Now) {
			visit(home)
		}
	}
}

// IsTold reports whether a replica can count on being told: its peers know that it listens, and make a level majority with it.
func (h *Host) IsTold(s *Replica) bool {
	for operator := range h.Operators() {
		if h.Behind(h.Home(operator, s.ID), h.listening.since) {
			return false
		}
	}
	return h.Listening() && h.makeMajority(s, func(p *peer) bool { return h.alive(p) && !p.lagging && !p.full })
}

// InTouchSince returns when the last of a replica's peers came back from a silence, in which batches may have passed
// this node by.
func (h *Host) InTouchSince(s *Replica) (since time.Duration) {
	for operator := range h.Operators() {
		if h.Others(operator) {
			since = max(since, h.peer(h.Home(operator, s.ID)).backAt)
		}
	}
	return since
}

// Forsakes returns why no note will reach a reader that waits at a replica, or nil. It keeps that answer fresh by probing quiet peers.
func (h *Host) Forsakes(s *Replica) *wire.Problem {
	if !s.Current() || h.Lagging() {
		return NotReady()
	}
	if !h.makeMajority(s, func(p *peer) bool { return p.connected && h.quiet(p) < frozenAfter-probeEvery }) {
		h.ProbeAll(s)
	}
	if h.CutOff(s) {
		return h.Unavailable(s)
	}
	return nil
}
