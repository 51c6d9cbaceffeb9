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

// Stance says whom this node can count on in each shard. The caller adds what the host does not know: Admits and Shaky.
// It also probes the peers, so that a second look knows of one that fell silent just before the first.
func (h *Host) Stance() *wire.Stance {
	stance := &wire.Stance{Support: make([]wire.Support, h.Operators())}
	voting := h.unready().Others(h.Net)
	if h.syncing && h.Now-h.closed > wire.DoubtAfter {
		stance.Hung = voting
		return stance
	}
	support := func(operator uint8, shards wire.ShardSet, full bool) {
		s := &stance.Support[operator]
		s.Votes = s.Votes.Union(shards)
		if !full {
			s.Stores = s.Stores.Union(shards)
		}
	}
	support(h.Self.Operator, voting, h.Full)
	for _, partner := range h.partners() {
		if p := h.peer(partner.id); h.inTouch(p) {
			support(partner.id.Operator, partner.shards.Without(p.unready), p.full)
		}
		h.Probe(partner.id)
	}
	return stance
}

// inTouch reports whether a peer would answer a write in time. One whose disk hangs gives signs of life, and no answers.
func (h *Host) inTouch(p *peer) bool {
	answers := h.mayBeThere(p) && p.lateness(h.Now) < wire.DoubtAfter
	return p.connected && h.Now-p.lastSign < heardWithin && (answers || h.wasStuck())
}
