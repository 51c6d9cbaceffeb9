package lane

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Lanes are never retired, so messages list only those that matter to the
// receiver. What it has told of its lengths stays true for its whole epoch, and
// counts for nothing after that.

func byLane(p format.Position, name format.Lane) int { return p.Lane.Compare(name) }

// hear adds to what an operator has told, which is kept in the order of the lanes' names.
func (sl *shardLanes) hear(from host.Source, lengths []format.Position) {
	told, _ := sl.peerLengths.Get(sl.Replica, from.Operator)
	for _, p := range lengths {
		if i, found := slices.BinarySearchFunc(told, p.Lane, byLane); found {
			told[i].Seq = max(told[i].Seq, p.Seq)
		} else {
			told = slices.Insert(told, i, p)
		}
	}
	sl.peerLengths.Add(from, told)
}

// unlike returns this replica's lengths where they are not what an operator has
// told, and reports whether there are any such lanes, even empty ones.
func (sl *shardLanes) unlike(operator uint8) (lengths []format.Position, differs bool) {
	sl.pair(operator, func(ln *lane, theirs uint64) {
		differs = differs || ln.length != theirs
		if ln.length != theirs && ln.length > 0 {
			lengths = append(lengths, ln.end())
		}
	})
	return lengths, differs
}

// answer returns the lengths that a survey asked about, and all that its sender may lack.
func (sl *shardLanes) answer(operator uint8, asked []format.Position) (lengths []format.Position) {
	sl.pair(operator, func(ln *lane, theirs uint64) {
		named := len(asked) > 0 && asked[0].Lane == ln.name
		if named {
			asked = asked[1:]
		}
		if ln.length > theirs || named && ln.length > 0 {
			lengths = append(lengths, ln.end())
		}
	})
	return lengths
}

// pair visits each lane with the length that an operator has told. Each lane that was ever told of is among them.
func (sl *shardLanes) pair(operator uint8, visit func(ln *lane, theirs uint64)) {
	told, _ := sl.peerLengths.Get(sl.Replica, operator)
	for _, ln := range sl.lanes {
		theirs := uint64(0)
		if len(told) > 0 && told[0].Lane == ln.name {
			theirs, told = told[0].Seq, told[1:]
		}
		visit(ln, theirs)
	}
}

// Beyond returns this replica's lengths, less those that an operator's is known to reach.
func (l *Lanes) Beyond(s *host.Replica, operator uint8) []format.Position {
	if !l.h.Others(operator) { // a sibling has told nothing
		return l.Lengths(s)
	}
	return l.of(s).answer(operator, nil)
}
