package node

import (
	"context"
	"maps"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// A cluster is this node's view of its operator's nodes, and of where the other operators' shards are.
type cluster struct {
	*node
	directory directory
	entered   chan struct{} // closed once the node has met its siblings, or found none
	changed   chan struct{} // the table or the members have
	gauge     gauge
	pacer     pacer

	mu       sync.Mutex
	planner  placement.Planner
	members  map[uint32]placement.Member
	unsaved  bool
	replicas int // that this node has on its disk
	voting   bool
	retiring bool
}

func newCluster(n *node) *cluster {
	c := &cluster{node: n, members: map[uint32]placement.Member{n.Index: {Address: n.Advertise}}, replicas: -1, unsaved: true, changed: make(chan struct{}, 1)}
	c.entered = make(chan struct{})
	if n.Gossip == "" {
		close(c.entered)
	}
	c.directory.init(n.Network)
	c.planner = placement.Planner{Self: n.Index, Operator: n.self.Operator, Grace: n.Grace, Table: placement.NewTable(n.Network.Shards)}
	c.planner.Table.Merge(n.loadPlacement())
	c.retiring = n.wasRetiring()
	n.core.SetHomes(n.self.Operator, c.planner.Table.Homes())
	return c
}

func (c *cluster) awaitEntry(ctx context.Context) error {
	select {
	case <-c.entered:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// cannotDial has the calls for a sibling that is down declined at once.
func (c *cluster) cannotDial(ctx context.Context, id wire.NodeID) {
	if id.Operator == c.self.Operator {
		c.inbox.push(ctx, &c.inbox.calls, input{do: func() { c.core.CannotDial(id.Index) }})
	}
}

// peers returns a few nodes to gossip with: one of each other operator, and some siblings.
// Together these links connect all the nodes.
func (c *cluster) peers() []wire.NodeID {
	c.mu.Lock()
	siblings := slices.Sorted(maps.Keys(c.members))
	c.mu.Unlock()
	peers, at := c.directory.contacts(c.self), slices.Index(siblings, c.Index)
	for step := 1; step < len(siblings); step *= 4 {
		peers = append(peers, wire.NodeID{Operator: c.self.Operator, Index: siblings[(at+step)%len(siblings)]})
	}
	return peers
}
