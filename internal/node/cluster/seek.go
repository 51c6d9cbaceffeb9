package cluster

import (
	"net/netip"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

// Siblings that have lost their disks may have no gossip address of each other. The other operators hear them all, and pass one on.

// A seeker is a node that asks its siblings to join it.
type seeker struct {
	index  uint32
	gossip string
}

func (m *seeker) Code(c *codec.Coder) {
	codec.Uint(c, &m.index)
	c.Text(&m.gossip, wire.MaxAddress)
}

// seek has the lowest member look for the siblings that only the peers hear. The caller holds the lock.
func (g *siblings) seek(core *protocol.Core, now time.Duration) {
	if now-g.sought < rejoinEvery || g.balancer() != g.Self {
		return
	}
	shard, apart := g.heldApart(core)
	if !apart {
		return
	}
	g.sought, g.seekAs = now, seeker{g.Self.Index, g.known[g.Self.Index]}
	for operator := range wire.AllOperators(g.Network).Without(g.Self.Operator).All {
		g.seekVia = append(g.seekVia, wire.NodeID{Operator: operator, Index: core.Home(operator, shard)})
	}
}

func (g *siblings) sendSeeking() {
	for _, to := range g.seekVia {
		g.peers.Notify(to, peer.TopicSeekSiblings, codec.Encode(&g.seekAs))
	}
	g.seekVia = nil
}

// heldApart returns a shard whose voter is not a member, if every shard has a voter. Empty nodes that
// met any sooner would claim on each other's word, while a third that is down may have the only copy.
func (g *siblings) heldApart(core *protocol.Core) (shard format.Shard, apart bool) {
	for _, held := range g.planner.Table {
		_, member := g.members[held.Node]
		switch {
		case core.Shard(held.Shard).Current(), member && held.Current && held.Node != g.Self.Index:
		case core.Prospect(held.Shard) == catchup.Taken:
			shard, apart = held.Shard, true
		default:
			return 0, false
		}
	}
	return shard, apart
}

func (c *Cluster) onSeekSiblings(from wire.NodeID, data []byte) {
	var m seeker
	if codec.Decode(data, &m) != nil {
		return
	}
	for _, index := range c.peers.Met(from.Operator) {
		if index != from.Index {
			c.peers.Notify(wire.NodeID{Operator: from.Operator, Index: index}, peer.TopicSoughtBy, codec.Encode(&m))
		}
	}
}

func (c *Cluster) onSoughtBy(_ wire.NodeID, data []byte) {
	var m seeker
	if codec.Decode(data, &m) != nil {
		return
	}
	if _, err := netip.ParseAddrPort(m.gossip); err == nil {
		c.seeker.Store(&m)
	}
}

// joinSeeker takes only an address on the peer's word. Gossip admits none but holders of the operator's key.
func (g *siblings) joinSeeker() {
	m := g.seeker.Swap(nil)
	if m == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, member := g.members[m.index]; !member {
		go func() { _, _ = g.list.Load().Join([]string{m.gossip}) }() // it asks again
	}
}
