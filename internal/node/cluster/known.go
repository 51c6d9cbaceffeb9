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
	core.SetSiblings(g.planner.Known)
	return g.plan(core, now)
}
