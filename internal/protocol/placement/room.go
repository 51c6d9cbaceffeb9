package placement

import (
	"slices"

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

// roomToMove returns the room that a move must find. All of a retiring node's excess must go somewhere, and a move by load
// is optional and likely to be of a hot shard. But a new node is often added because a disk is full, so its share needs none.
func (p *Planner) roomToMove(id format.Shard, source Member) float64 {
	balanced := slices.Equal(p.Pins.Nodes, p.nodes) // so a shard that is away from its home had a pin
	if source.Retiring || p.Pins.pinsTo(id, p.Self) || balanced && !p.joining {
		return p.room.Excess[p.Table[id].Node]
	}
	return 0
}

// noteJoining keeps track of whether this node began with no shard, and has yet to get its share.
func (p *Planner) noteJoining() {
	holdsAny, lacksAny := false, false
	for id := range format.Shard(len(p.Table)) {
		holdsAny = holdsAny || p.holds(id)
		lacksAny = lacksAny || p.wanted[id] == p.Self && !p.holds(id) && !p.Pins.pinsTo(id, p.Self)
	}
	p.joining = !holdsAny || p.joining && lacksAny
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
