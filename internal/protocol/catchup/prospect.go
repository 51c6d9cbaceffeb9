package catchup

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Prospect says whether an empty replica that claimed a shard now could go on to vote.
type Prospect uint8

// The prospects.
const (
	Hopeless Prospect = iota // so its claim could only spoil a better replica
	Served                   // enough peers vote, or the administrator agrees to a merge, which waits for every node
	Needed                   // too few vote, but all are sound, and they cannot go on until this operator has a holder
	Taken                    // another node of this operator votes with a majority
)

// Prospect asks the other operators how they stand in a shard, and judges by what they have lately said.
func (u *CatchUp) Prospect(id format.Shard) Prospect {
	s := u.survey(id)
	switch {
	case s.rivalled.Len()+1 >= max(u.h.Net.Majority(), 2):
		return Taken
	case u.meetsEveryMajority(s.voting), u.agreesToMerge():
		return Served
	case s.unsound == 0:
		return Needed
	}
	return Hopeless
}

// HeldElsewhere reports whether, in every shard, this node has caught up or enough other operators vote to catch up from.
func (u *CatchUp) HeldElsewhere() bool {
	held := true
	for id := range format.Shard(u.h.Net.Shards) {
		if !u.h.Shard(id).Current() && !u.mateVotes(id) && !u.meetsEveryMajority(u.survey(id).voting) {
			held = false // it goes on, so that all the nodes are asked at once
		}
	}
	return held
}

// mateVotes reports whether another loop of this node says that it votes in a shard.
func (u *CatchUp) mateVotes(id format.Shard) bool {
	home := u.h.Home(u.h.Self.Operator, id)
	return home != u.h.Self && home.Node() == u.h.Self.Node() && u.h.Word(home, id).Votes
}

func (u *CatchUp) meetsEveryMajority(operators wire.OperatorSet) bool {
	return operators.Len() > len(u.h.Net.Operators)-u.h.Net.Majority()
}

// A survey is how the other operators stand in a shard.
type survey struct {
	voting   wire.OperatorSet
	unsound  wire.OperatorSet // their holder is bad or silent
	rivalled wire.OperatorSet // they vote, and so does a sibling of this node that they hear
}

func (u *CatchUp) survey(id format.Shard) (s survey) {
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		switch w := u.h.Word(u.h.Home(operator, id), id); {
		case w.Votes:
			s.voting = s.voting.With(operator)
			if w.Rival {
				s.rivalled = s.rivalled.With(operator)
			}
		case !w.Sound:
			s.unsound = s.unsound.With(operator)
		}
	}
	return s
}
