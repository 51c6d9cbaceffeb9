package placement

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A node that filled its disk with a sibling's shards would lose its own too. So it takes only those that should fit.

// SetRoom says how many more shards of the usual size fit on the disk. Until it is called, any number do.
func (p *Planner) SetRoom(shards float64) {
	p.room, p.measured = shards-float64(len(p.moving)+len(p.replacing)), true
}

// Cramped reports whether, at the last Step, a shard stayed away for lack of room.
func (p *Planner) Cramped() bool { return p.cramped }

// makeRoom reports whether a shard may begin to come, if so much of a usual one fits, and sets its room aside. s may be nil.
func (p *Planner) makeRoom(id format.Shard, s *host.Replica, least float64) bool {
	if !p.measured || p.replacing[id] || s != nil && s.Last() != 0 { // most of it is here
		return true
	}
	if p.room <= least {
		p.cramped = true
		return false
	}
	p.room--
	return true
}
