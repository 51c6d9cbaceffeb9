package placement

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// Due reports whether, at the last Step, this node should hold a shard in which no sibling votes. It may have yet to claim it.
func (p *Planner) Due(id format.Shard) bool {
	if p.wanted == nil || p.wanted[id] != p.Self {
		return false
	}
	held := p.Table[id]
	return held.Node == p.Self || !held.Current || p.isSilent(held.Node)
}

// ByLoad reports whether pins, and no change of the nodes, gave a shard the home that it should now have.
func (p *Planner) ByLoad(id format.Shard) bool {
	return p.turnsEnd[id] != 0 || p.wanted != nil && p.wanted[id] != p.unpinned[id]
}

// optional reports whether a shard would move only for a better balance.
func (p *Planner) optional(id format.Shard) bool {
	return p.ByLoad(id) && slices.Contains(p.nodes, p.Table[id].Node)
}

// putsOff reports whether this is no time for such a move. One that has frozen nothing yet ends, and its copy is kept.
func (p *Planner) putsOff(id format.Shard) bool { return !p.mayPause && p.optional(id) }
