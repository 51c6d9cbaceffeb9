package host

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	busyGossip   = 4  // times as rare, at over 100 rounds a second: the traffic itself then shows what is missing
	gossipSlices = 10 // a second's gossip is spread over this many ticks
	gossipAtOnce = 64 // shards, up to which it is not

	// mostLooks is how many of the peers' replicas one pass of a timer looks at without a cause. Any more take turns.
	mostLooks = 4096

	astirFor = 2 * busyGossip * time.Second // two passes of the busiest node
)

// Turns returns over how many passes a timer spreads its looks at so many shards.
func (h *Host) Turns(shards int) int { return 1 + (shards*(int(h.Operators())-1)-1)/mostLooks }

// Stir notes that a replica's contents have changed, so that its gossip waits for no turn.
func (h *Host) Stir(s *Replica) { h.astirUntil[s.ID] = h.Now + astirFor }

// AntiEntropy calls visit about once a second for each current replica and each other operator.
// If those are very many, the replicas that have not lately changed take turns.
func (h *Host) AntiEntropy(visit func(s *Replica, home wire.NodeID)) {
	ticks := 0
	var tick func()
	tick = func() {
		held, step := h.Net.Shards-h.unready().Len(), 1
		first, stride := ticks%gossipSlices, gossipSlices
		if held <= gossipAtOnce { // they share one wake-up, and one envelope for each peer
			step, first, stride = gossipSlices, 0, 1
		}
		turns := h.Turns(held)
		for id := first; id < h.Net.Shards; id += stride {
			s := h.Shard(format.Shard(id))
			if !s.Current() || (id/stride+ticks/stride)%turns != 0 && h.Now >= h.astirUntil[id] {
				continue
			}
			for operator := range wire.AllOperators(h.Net).Without(h.Self.Operator).All {
				home := h.Home(operator, s.ID)
				h.keepInTouch(home)
				visit(s, home)
			}
		}
		if turns > 1 {
			for partner := range h.Partners {
				h.keepInTouch(partner)
			}
		}
		if h.rounds.until > h.Now+time.Second {
			step *= busyGossip
		}
		ticks++
		h.After(time.Duration(step)*time.Second/gossipSlices, tick)
	}
	h.After(time.Second/gossipSlices, tick)
}
