package cluster

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// Elsewhere returns the holdings in which, by the gossip, a loop of a live sibling votes.
// Gossip is slow to tell of one that has died or lost its disk.
func (c *Cluster) Elsewhere(core *protocol.Core) (holdings []placement.Holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.planner.Table {
		if _, lives := c.members[held.Node]; lives && !c.isOwn(held.Node) && held.Current && !core.Unreachable(held.Node) {
			holdings = append(holdings, held)
		}
	}
	return holdings
}

// Behind returns the shards that a loop cannot vote in, though it knows of no other holder.
func (c *Cluster) Behind(core *protocol.Core) (shards wire.ShardSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.planner.Table {
		if (held.Node == core.Self().Index || held.Epoch == 0) && !core.Shard(held.Shard).Current() {
			shards.Add(held.Shard)
		}
	}
	return shards
}

// Wanted returns the shards that a loop should hold.
// Unlike the protocol's own list, it has those that the loop still waits to claim.
// It lacks one that comes only to even out the load, while a sibling still serves it.
func (c *Cluster) Wanted(core *protocol.Core) wire.ShardSet {
	c.mu.Lock()
	defer c.mu.Unlock()
	var shards wire.ShardSet
	ordered, planner := core.Wanted(), c.loopOf(core).planner
	for _, held := range c.planner.Table {
		id, current := held.Shard, core.Shard(held.Shard).Current()
		evensLoad := planner.ByLoad(id) && !current && held.Current && held.Node != core.Self().Index
		if planner.Due(id) && !current || ordered.Has(id) && !evensLoad {
			shards.Add(id)
		}
	}
	return shards
}

// Progress counts those shards, and those of them that are current.
func (c *Cluster) Progress(core *protocol.Core) (current, wanted int) {
	current, _ = core.Progress()
	return current, c.Wanted(core).Len()
}
