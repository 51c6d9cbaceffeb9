package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// heardWithin is longer than the gossip of the busiest node pauses.
const heardWithin = (busyGossip + 1) * time.Second

// Writable returns the shards in which this node votes, and is in touch with enough other voters for a write.
// It also probes them, so that a second look knows of a peer that fell silent just before the first.
func (h *Host) Writable() (shards wire.ShardSet) {
	stuck := h.wasStuck()
	inTouch := func(p *peer) bool {
		return p.connected && h.Now-p.lastSign < heardWithin && (stuck || h.mayBeThere(p))
	}
	for s := range h.Shards {
		if !s.Current() {
			continue
		}
		if h.makeMajority(s, inTouch) {
			shards.Add(s.ID)
		}
		h.ProbeAll(s)
	}
	return shards
}
