package placement

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A node that filled its disk with a sibling's shards would lose its own too. So it takes only those that should fit.

// Room is measured in shards of the usual size.
type Room struct {
	Shards float64 // how many more fit on the disk
	// Excess is what each live sibling holds above the usual. It may all be in the first shard that comes from there.
	Excess map[uint32]float64
}

// toMove returns the room that a move must find. A node that stays keeps part of its excess, and a new one is often added
// because a disk is full, so only a retiring node's must fit.
func (r Room) toMove(index uint32, source Member) float64 {
	if source.Retiring {
		return r.Excess[index]
	}
	return 0
}

// SetRoom says what fits. Until it is called, anything does.
func (p *Planner) SetRoom(room Room) {
	room.Shards -= float64(len(p.moving) + len(p.replacing))
	p.room, p.measured = room, true
}

// Cramped reports whether, at the last Step, a shard stayed away for lack of room.
func (p *Planner) Cramped() bool { return p.cramped }

// makeRoom reports whether a shard may begin to come, if so much of a usual one fits, and sets its room aside. s may be nil.
func (p *Planner) makeRoom(id format.Shard, s *host.Replica, least float64) bool {
	if !p.measured || p.replacing[id] || s != nil && s.Last() != 0 { // most of it is here
		return true
	}
	if p.room.Shards <= least {
		p.cramped = true
		return false
	}
	p.room.Shards--
	return true
}
