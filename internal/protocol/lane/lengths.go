package lane

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Lanes are never retired, so messages list only those that matter to the
// receiver. What it has told of its lengths stays true for its whole epoch, and
// counts for nothing after that.

// told is what another operator has said of its durable lengths.
type told struct {
	lengths []format.Position // of lanes that are in memory here, in the order of their names
	allDead bool              // it reaches the end of each that is not
}

func byLane(p format.Position, name format.Lane) int { return p.Lane.Compare(name) }

// hear adds to what an operator has told.
func (sl *shardLanes) hear(from host.Source, lengths []format.Position) {
	t, _ := sl.told.Get(sl.Replica, from.Operator)
	reached := 0 // of the dead lanes
	for _, p := range lengths {
		if length, isDead := sl.length(p.Lane); isDead && p.Seq <= length {
			if p.Seq == length {
				reached++
			}
			continue
		}
		sl.lane(p.Lane)
		if i, found := slices.BinarySearchFunc(t.lengths, p.Lane, byLane); found {
			t.lengths[i].Seq = max(t.lengths[i].Seq, p.Seq)
		} else {
			t.lengths = slices.Insert(t.lengths, i, p)
		}
	}
	t.allDead = t.allDead || reached == sl.deadCount
	sl.told.Add(from, t)
}

// unlike returns this replica's lengths where they are not what an operator has
// told, and reports whether there are any such lanes, even empty ones.
func (sl *shardLanes) unlike(operator uint8) (lengths []format.Position, differs bool) {
	sl.pair(operator, false, func(end format.Position, theirs uint64) {
		differs = differs || end.Seq != theirs
		if end.Seq != theirs && end.Seq > 0 {
			lengths = append(sl.roomFor(lengths), end)
		}
	})
	return lengths, differs
}

// answer returns the lengths that a survey asked about, and all that its sender may lack.
func (sl *shardLanes) answer(operator uint8, asked []format.Position) (lengths []format.Position) {
	namesDead := sl.deadCount > 0 && slices.ContainsFunc(asked, func(p format.Position) bool {
		_, lives := sl.find(p.Lane)
		return !lives
	})
	sl.pair(operator, namesDead, func(end format.Position, theirs uint64) {
		named := len(asked) > 0 && asked[0].Lane == end.Lane
		if named {
			asked = asked[1:]
		}
		if end.Seq > theirs || named && end.Seq > 0 {
			lengths = append(sl.roomFor(lengths), end)
		}
	})
	return lengths
}

// roomFor saves a list of lengths from growing lane by lane.
func (sl *shardLanes) roomFor(lengths []format.Position) []format.Position {
	if lengths == nil {
		return make([]format.Position, 0, len(sl.Epochs()))
	}
	return lengths
}

// pair visits the lanes in order, each with the length that an operator has told. Each lane that was ever told of is among them,
// but the dead ones are left out if the operator reaches them all, and they are not wanted.
func (sl *shardLanes) pair(operator uint8, wantsDead bool, visit func(end format.Position, theirs uint64)) {
	t, _ := sl.told.Get(sl.Replica, operator)
	var dead []format.Position
	if wantsDead || !t.allDead {
		dead = sl.readDead()
	}
	visitDead := func(before *lane) {
		for ; len(dead) > 0 && (before == nil || byLane(dead[0], before.name) < 0); dead = dead[1:] {
			theirs := uint64(0)
			if t.allDead {
				theirs = dead[0].Seq
			}
			visit(dead[0], theirs)
		}
	}
	for _, ln := range sl.lanes {
		visitDead(ln)
		theirs := uint64(0)
		if len(t.lengths) > 0 && t.lengths[0].Lane == ln.name {
			theirs, t.lengths = t.lengths[0].Seq, t.lengths[1:]
		}
		visit(ln.end(), theirs)
	}
	visitDead(nil)
}

// Beyond returns this replica's lengths, less those that an operator's is known to reach. A sibling has told nothing.
func (l *Lanes) Beyond(s *host.Replica, operator uint8) []format.Position {
	return l.of(s).answer(operator, nil)
}
