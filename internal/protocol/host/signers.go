package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A peer that lags answers promptly, but cannot sign past a gap in a lane. New lanes have none, so it signs for those until it next misses a write.
// Only the peers that sign set the pace, and so none that the majority needs is ever left out.

// signs reports whether a peer can be counted on for this node's next run.
func (h *Host) signs(p *peer) bool {
	return !p.lagging || p.fresh && h.inTime(p)
}

// inTime reports whether a peer's queue is short enough for its signature to be of use.
func (h *Host) inTime(p *peer) bool { return p.lateness(h.Now) < wire.DoubtAfter }

// NeedsNewLanes reports whether a shard has a majority only with a peer that has a gap in this node's lanes.
func (h *Host) NeedsNewLanes(s *Replica) bool {
	now := func(p *peer) bool { return h.mayBeThere(p) && h.signs(p) }
	then := func(p *peer) bool { return h.mayBeThere(p) && (h.signs(p) || !p.fresh && h.inTime(p)) }
	return !h.makeMajority(s, now) && h.makeMajority(s, then)
}

// Passed is Received for a batch that a node has not signed. If it has passed that, it has a gap.
func (h *Host) Passed(id wire.NodeID, sent time.Duration) bool {
	passed := h.Received(id, sent)
	if passed {
		h.peer(id).fresh = false
	}
	return passed
}
