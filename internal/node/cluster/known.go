package cluster

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// planAmong is the plan of a node with siblings. The protocol hears of them first, since a merge of disks must read theirs.
func (g *siblings) planAmong(core *protocol.Core, now time.Duration) placement.Holdings {
	own := g.loopOf(core)
	g.planner.Known = slices.Sorted(maps.Keys(g.known))
	core.SetSiblings(slices.Concat(g.planner.Known, g.planner.Table.Holders()), g.retired()...)
	news := g.plan(core, now)
	_, ordered := core.Progress()
	own.handedOver = g.retiring && !g.planner.Retired && ordered == 0 && own.planner.HandedOver(core)
	if own == g.own[0] {
		g.seek(core, now)
	}
	return news
}

// retired lists the members that have handed over all their shards. That takes their own word, since the table
// names a sibling as soon as that claims a shard, even with nothing. The caller holds the lock.
func (g *siblings) retired() (indexes []uint32) {
	for index := range g.members {
		node := wire.NodeOf(index)
		if g.emptied[node] && !slices.ContainsFunc(g.planner.Table, func(held placement.Holding) bool { return held.Epoch != 0 && wire.NodeOf(held.Node) == node }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
