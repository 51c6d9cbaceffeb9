package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	quietFor    = 2 * time.Second                       // after which a peer is asked for a sign of life
	heardWithin = quietFor + (busyGossip+1)*time.Second // which allows for the pause in the busiest node's gossip
)

// keepInTouch probes a peer that this node has not lately talked to. Idle replicas have no other mail,
// and would pass for cut off. It is also how an idle peer learns that this node's seat has a new key.
func (h *Host) keepInTouch(to wire.NodeID) {
	p := h.peer(to)
	if last := max(p.lastSign, p.probed); last == 0 || h.Now-last >= quietFor {
		h.Probe(to)
	}
}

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
