package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// Only an operator's newest replica speaks to the other operators, and one that is not current may be empty,
// while the data lies on a sibling: in a replica that it has outranked, or in the half of a move.
// So before its disk counts in a merge, it gathers its siblings' copies. They are read as any feed is.

// A gathering is one replica's reading of its siblings' copies. It lasts until the replica is outranked.
type gathering struct {
	began time.Duration
	epoch format.Epoch      // a copy whose node has heard of this one takes no more writes
	read  map[uint32]uint64 // the session in which each sibling was read to its end; the next may have another disk

	// One sibling is read at a time, from its feed's start.
	source  *sibling
	session uint64
	reading reading
	end     *peerState // its last page
}

// gathered says how much of what its operator's nodes hold a replica has.
type gathered uint8

const (
	notYet    gathered = iota
	reachable          // all but what absent nodes hold
	agreed             // all, and every node consents to a merge of too many old disks
)

// gather takes the next step in reading the siblings' copies, and says how far that has got.
func (u *CatchUp) gather(r *shard) gathered {
	if r.Mine() == 0 {
		return notYet
	}
	if r.gathering == nil {
		r.gathering = &gathering{began: u.h.Now, epoch: r.Mine(), read: map[uint32]uint64{}}
	}
	g, got := r.gathering, reachable
	// Until it has leapt, a replica's peers may not have told it of all its siblings.
	if u.agreesToMerge() && (r.Current() || r.leapt == replica.Leaps) {
		got = agreed
	}
	for _, index := range slices.Concat(u.siblings.known, r.namedSiblings()) {
		switch s := u.askSibling(index); {
		case s.absent() && u.cannotSpare(r, index) && !u.agreesToMerge():
			got = notYet
		case s.absent() && !u.agreesToMerge(): // it counts among the few disks that may be lost
			got = min(got, reachable)
		case s.absent(), s.said.Asked.At < g.began, s.session == 0, s.session != u.h.SessionOf(s.id):
			got = notYet
		case s.said.Shards.Has(r.ID) && g.read[index] != s.session && (got == notYet || !u.readCopy(r, s)):
			got = notYet
		case !s.said.Agrees:
			got = min(got, reachable)
		}
	}
	return got
}

// cannotSpare reports whether a bad replica must wait for an absent sibling that may have its operator's votes. Unproven
// peers may be old disks, so no timeout may use up one of the losses that are allowed. The last voters may be
// out of date, so a node that has heard from no sibling who holds what can spare none.
func (u *CatchUp) cannotSpare(r *shard, sibling uint32) bool {
	return r.Kind() == wire.Bad && (r.leapt < replica.Leaps || slices.Contains(r.lastVoters, sibling) || !u.reachesOut(u.siblings.known))
}

// readCopy reports whether the replica holds all of a sibling's copy. Otherwise it asks for more.
func (u *CatchUp) readCopy(r *shard, s *sibling) bool {
	g := r.gathering
	if g.source != s || g.session != s.session {
		u.dropPage(&g.reading, s.id.Operator)
		g.source, g.session, g.reading.mark, g.end = s, s.session, new(wire.FeedMark), nil
	}
	if g.end == nil {
		u.askCopy(r, g)
		return false
	}
	if !u.fetchLanes(r, g.end) {
		return false
	}
	g.read[s.id.Index] = s.session
	return true
}

func (u *CatchUp) askCopy(r *shard, g *gathering) {
	u.windows[u.h.Self.Operator].pages.Ask(&g.reading.slot, func() bool {
		if r.gathering != g || g.reading.page != nil || r.Erased() || !u.h.Reach(g.source.id) {
			return false
		}
		u.h.SendShard(r.Replica, g.source.id, &wire.AskFeed{After: *g.reading.mark})
		return true
	})
}

// awaits reports whether a page is the one that the gathering needs next.
func (g *gathering) awaits(from host.Source, m *wire.Feed) bool {
	return g != nil && g.source != nil && g.end == nil && from.NodeID == g.source.id &&
		m.After == *g.reading.mark && from.Epochs[from.Operator] >= g.epoch
}

// finishCopyPage follows a sibling's page whose chains are all here.
func (u *CatchUp) finishCopyPage(r *shard, m *wire.Feed) {
	g := r.gathering
	g.reading.mark = new(m.Through)
	u.dropPage(&g.reading, u.h.Self.Operator)
	if m.Last {
		g.end = &peerState{node: g.source.id, lanes: m.Lanes}
	} else {
		u.askCopy(r, g)
	}
}

// endGathering forgets what was read, since a sibling that has outranked the replica may write more.
func (u *CatchUp) endGathering(r *shard) {
	if r.gathering != nil {
		u.dropPage(&r.gathering.reading, u.h.Self.Operator)
		r.gathering = nil
	}
}

// A Recovery says what a merge that this node has agreed to still waits for.
type Recovery struct {
	Absent    []uint32         // the siblings that do not answer
	Unwilling []uint32         // and those that have not agreed
	Operators wire.OperatorSet // that have not agreed with all their nodes' copies
}

// Recovery returns what the merge waits for, or nil if this node has not agreed to one.
func (u *CatchUp) Recovery() *Recovery {
	if !u.agreesToMerge() {
		return nil
	}
	waits, numbers := new(Recovery), u.siblings.known
	for s := range u.h.Shards {
		if r := u.of(s); !s.Current() && s.Mine() != 0 {
			waits.Operators |= r.undecided
			numbers = sortedSet(numbers, r.namedSiblings())
		}
	}
	for _, index := range numbers {
		if s := u.askSibling(index); s.absent() {
			waits.Absent = append(waits.Absent, index)
		} else if s.session != 0 && !s.said.Agrees {
			waits.Unwilling = append(waits.Unwilling, index)
		}
	}
	return waits
}
