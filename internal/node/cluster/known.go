package cluster

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// planAmong is the plan of a node with siblings. The protocol hears of them first, since a merge of disks must read theirs.
func (g *siblings) planAmong(core *protocol.Core, now time.Duration) placement.Holdings {
	g.planner.Known = slices.Sorted(maps.Keys(g.known))
	holders := g.planner.Table.Holders()
	var retired []uint32
	for index := range g.members {
		if g.hasRetired(index, holders) {
			retired = append(retired, index)
		}
	}
	core.SetSiblings(slices.Concat(g.planner.Known, holders), retired...)
	return g.plan(core, now)
}

// hasRetired reports whether a member has handed over all its shards. The caller holds the lock.
func (g *siblings) hasRetired(index uint32, holders []uint32) bool {
	return g.members[index].Retiring && !slices.Contains(holders, index)
}
