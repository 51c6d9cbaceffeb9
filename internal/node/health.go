package node

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// health widens this node's health to its operator's shards. Its own count is exact, and the siblings' is gossip.
func (c *cluster) health(own wire.Health) *wire.Health {
	own.Nodes, own.Shards = c.count(nil)
	return &own
}

// count returns how many nodes hold the operator's current shards, and how many those are.
// Gossip is slow to tell of a sibling that has died or lost its disk, so its report overrules the table.
func (c *cluster) count(reports map[wire.NodeID]*report) (nodes, shards uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holders := map[uint32]bool{c.Index: true}
	for _, held := range c.planner.Table {
		_, lives := c.members[held.Node]
		switch {
		case c.core.Shard(held.Shard).Current():
			shards++
		case lives && held.Node != c.Index && held.Current && !c.core.Unreachable(held.Node) && c.bearsOut(reports, held):
			holders[held.Node] = true
			shards++
		}
	}
	return uint32(len(holders)), shards
}

// bearsOut reports whether a sibling's report, if one was asked for, agrees that it votes. One that is
// merely late gets the benefit of the doubt, but a question is also lost when its node starts again.
func (c *cluster) bearsOut(reports map[wire.NodeID]*report, held placement.Holding) bool {
	if r := reports[wire.NodeID{Operator: c.self.Operator, Index: held.Node}]; r != nil {
		return !r.behind.Has(held.Shard)
	}
	_, doubted := c.reports.doubted.Load(held.Node)
	return !doubted || reports == nil
}

// behind returns the shards that this node cannot vote in, though it knows of no other holder.
func (c *cluster) behind() (shards wire.ShardSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.planner.Table {
		if (held.Node == c.Index || held.Epoch == 0) && !c.core.Shard(held.Shard).Current() {
			shards.Add(held.Shard)
		}
	}
	return shards
}
