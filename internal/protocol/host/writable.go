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
	hung := h.syncing && h.Now-h.closed > wire.DoubtAfter
	for s := range h.Shards {
		if !s.Current() {
			continue
		}
		if hung {
			stance.Hung.Add(s.ID)
			continue
		}
		for operator := range h.Operators() {
			votes, full := true, h.Full
			if h.Others(operator) {
				p := h.peer(h.Home(operator, s.ID))
				votes, full = h.inTouch(p) && !p.unready.Has(s.ID), p.full
			}
			if votes {
				stance.Support[operator].Votes.Add(s.ID)
			}
			if votes && !full {
				stance.Support[operator].Stores.Add(s.ID)
			}
		}
		h.ProbeAll(s)
	}
	return stance
}

// inTouch reports whether a peer would answer a write in time. One whose disk hangs gives signs of life, and no answers.
func (h *Host) inTouch(p *peer) bool {
	answers := h.mayBeThere(p) && p.lateness(h.Now) < wire.DoubtAfter
	return p.connected && h.Now-p.lastSign < heardWithin && (answers || h.wasStuck())
}
