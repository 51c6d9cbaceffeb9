package placement

import "noterelay.example/noterelay/internal/format"

// Due reports whether, at the last Step, this node should hold a shard in which no sibling votes. It may have yet to claim it.
func (p *Planner) Due(id format.Shard) bool {
	if p.wanted == nil || p.wanted[id] != p.Self {
		return false
	}
	held := p.Table[id]
	return held.Node == p.Self || !held.Current || p.isSilent(held.Node)
}

// ByLoad reports whether new pins, and no change of the nodes, gave a shard the home that it should now have.
func (p *Planner) ByLoad(id format.Shard) bool { return p.turnsEnd[id] != 0 }
