package cluster

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// Health is the node's health, widened to its operator's shards. Its own count is exact, and the siblings' is gossip.
func (c *Cluster) Health(core *protocol.Core) wire.Health {
	health := core.Health()
	health.Nodes, health.Shards = c.Count(core, func(placement.Holding) bool { return true })
	return health
}

// Count returns how many nodes hold the operator's current shards, and how many those are.
// Gossip is slow to tell of a sibling that has died or lost its disk, so its holdings count only if confirmed.
func (c *Cluster) Count(core *protocol.Core, confirmed func(placement.Holding) bool) (nodes, shards uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holders, self := map[uint32]bool{c.Self.Index: true}, core.Self().Index
	for _, held := range c.planner.Table {
		_, lives := c.members[held.Node]
		switch {
		case core.Shard(held.Shard).Current():
			shards++
		case lives && held.Node != self && held.Current && !core.Unreachable(held.Node) && (c.isOwn(held.Node) || confirmed(held)):
			holders[wire.NodeOf(held.Node)] = true
			shards++
		}
	}
	return uint32(len(holders)), shards
}

// Behind returns the shards that this node cannot vote in, though it knows of no other holder.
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

// Progress counts the shards that this node should hold, and those of them that are current.
// Unlike the protocol's own count, it has those that the node still waits to claim.
func (c *Cluster) Progress(core *protocol.Core) (current, wanted int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	current, wanted = core.Progress()
	due := 0
	for _, held := range c.planner.Table {
		if c.loopOf(core).planner.Due(held.Shard) && !core.Shard(held.Shard).Current() {
			due++
		}
	}
	return current, max(wanted, current+due)
}
