package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	askCopiesEvery = 250 * time.Millisecond
	askCopiesFor   = 2 * time.Second // after the answer was last needed

	// absentAfter is how many questions in a row a sibling leaves unanswered before it counts as absent.
	// They are counted and not timed, so that a node that was paused blames nobody.
	absentAfter = 12
)

// siblings is the operator's other nodes.
type siblings struct {
	known []uint32
	asked map[uint32]*sibling
}

// A sibling is what one of them has said of its disk.
type sibling struct {
	id         wire.NodeID
	said       wire.Copies
	session    uint64 // of the process that said it
	unanswered int
	askUntil   time.Duration // 0 while it is not being asked
}

func (s *sibling) absent() bool { return s.unanswered > absentAfter }

// SetSiblings gives the numbers of all the operator's nodes that may hold data, whether they run or not, and those of them that have retired.
func (u *CatchUp) SetSiblings(numbers, retired []uint32) {
	u.siblings.known = u.siblingsAmong(numbers)
	u.lists.setOwn(slices.DeleteFunc(sortedSet(numbers), func(index uint32) bool { return slices.Contains(retired, index) }))
}

// namedSiblings returns those that the peers have named to a replica. A handover ends none of them, since a rotated key keeps its nodes.
func (r *shard) namedSiblings() []uint32 { return sortedSet(r.lastVoters, r.company) }

// forgetNamed drops those names once the replica votes. It then has all of its operator's votes, and a named node may retire.
func (r *shard) forgetNamed() {
	if r.Current() {
		r.lastVoters, r.company = nil, nil
	}
}

func (u *CatchUp) siblingsAmong(numbers []uint32) []uint32 {
	return slices.DeleteFunc(sortedSet(numbers), func(index uint32) bool { return index == u.h.Self.Index })
}

// askSibling returns what a sibling has said, and keeps that fresh for a while.
func (u *CatchUp) askSibling(index uint32) *sibling {
	s := u.siblings.asked[index]
	if s == nil {
		s = &sibling{id: wire.NodeID{Operator: u.h.Self.Operator, Index: index}}
		u.siblings.asked[index] = s
	}
	idle := s.askUntil == 0
	s.askUntil = u.h.Now + askCopiesFor
	if idle {
		s.unanswered = 0
		u.askCopies(s)
	}
	return s
}

func (u *CatchUp) askCopies(s *sibling) {
	if u.h.Now >= s.askUntil {
		s.askUntil = 0
		return
	}
	s.unanswered++
	if u.h.Reach(s.id) {
		u.notify(s.id, wire.TopicAskCopies, &wire.AskCopies{Session: u.h.Session, At: u.h.Now})
	}
	u.h.After(askCopiesEvery, func() { u.askCopies(s) })
}

func (u *CatchUp) notify(to wire.NodeID, topic uint8, body codec.Value) {
	u.h.SendNode(to, &wire.Notice{Topic: topic, Data: codec.Encode(body)})
}

// OnNotice takes the notices that are about merges of disks.
func (u *CatchUp) OnNotice(from wire.NodeID, notice *wire.Notice) {
	var copies wire.Copies
	var voter wire.LastVoter
	var unvouched wire.Unvouched
	var nodes wire.NodeList
	switch sibling := !u.h.Others(from.Operator); {
	case sibling && notice.Topic == wire.TopicAskCopies && codec.Decode(notice.Data, &copies.Asked) == nil:
		copies.Agrees = u.agreesToMerge()
		for s := range u.h.Shards {
			copies.Shards.Add(s.ID)
		}
		u.notify(from, wire.TopicCopies, &copies)
	case sibling && notice.Topic == wire.TopicCopies && codec.Decode(notice.Data, &copies) == nil:
		if s := u.siblings.asked[from.Index]; s != nil && copies.Asked.Session == u.h.Session && copies.Asked.At >= s.said.Asked.At {
			copies.Shards = slices.Clone(copies.Shards) // which lets the frame go
			s.said, s.session, s.unanswered = copies, u.h.SessionOf(from), 0
		}
	case notice.Topic == wire.TopicLastVoter && codec.Decode(notice.Data, &voter) == nil:
		u.onLastVoter(&voter)
	case notice.Topic == wire.TopicUnvouched && codec.Decode(notice.Data, &unvouched) == nil:
		u.onUnvouched(&unvouched)
	case !sibling && notice.Topic == wire.TopicOwnNodes && codec.Decode(notice.Data, &nodes) == nil:
		u.onOwnNodes(from.Operator, nodes)
	case !sibling && notice.Topic == wire.TopicYourNodes && codec.Decode(notice.Data, &nodes) == nil:
		u.lists.given[from] = nodes
	case !sibling && notice.Topic == wire.TopicAskStakes:
		u.giveNodesBack(from)
	}
}

// A node whose disk is lost or old may not know that it has a sibling. So each
// replica saves which node it last saw vote for each other operator, and tells any other that takes its place.
// With nothing saved it names all that it has met, so an operator with one node needs nothing saved.

func (u *CatchUp) voterKey(r *shard, operator uint8) host.Key { return u.markKey(r, operator).Uint(1) }

// lastVoter returns the number of the node that was last seen to vote for an operator, or nil.
func (u *CatchUp) lastVoter(r *shard, operator uint8) *host.Count {
	voter := &r.peers[operator].voter
	if *voter == nil {
		if saved := new(host.Count); u.h.Disk.Load(u.voterKey(r, operator), saved) {
			*voter = saved
		}
	}
	return *voter
}

func (u *CatchUp) noteVoter(r *shard, home wire.NodeID) {
	if len(u.h.Met(home.Operator)) < 2 || u.h.SessionOf(home) == 0 || !u.h.Votes(home, r.ID) || u.h.Succeeded(home, r.Replica) {
		return
	}
	if last := u.lastVoter(r, home.Operator); last == nil || uint32(*last) != home.Index {
		voter := host.Count(home.Index)
		r.peers[home.Operator].voter = &voter
		u.h.Disk.Save(u.voterKey(r, home.Operator), &voter)
		u.listNode(home)
	}
}

func (u *CatchUp) tellLastVoter(r *shard, to wire.NodeID) {
	voters := u.h.Met(to.Operator)
	if last := u.lastVoter(r, to.Operator); last != nil {
		voters = []uint32{uint32(*last)}
	}
	for _, index := range voters {
		if index != to.Index {
			u.notify(to, wire.TopicLastVoter, &wire.LastVoter{Shard: r.ID, Node: index})
		}
	}
}

func (u *CatchUp) onLastVoter(m *wire.LastVoter) {
	if int(m.Shard) >= u.h.Net.Shards || m.Node == u.h.Self.Index {
		return
	}
	if s := u.h.Shard(m.Shard); s != nil && !s.Current() && !slices.Contains(u.of(s).lastVoters, m.Node) {
		u.of(s).lastVoters = append(u.of(s).lastVoters, m.Node)
	}
}

// reachesOut reports whether some siblings include a loop of another node. A node's own loops
// start together and may have lost their disks together, so their word shows nothing of the rest of the operator.
func (u *CatchUp) reachesOut(siblings []uint32) bool {
	return slices.ContainsFunc(siblings, func(number uint32) bool { return wire.NodeOf(number) != wire.NodeOf(u.h.Self.Index) })
}
