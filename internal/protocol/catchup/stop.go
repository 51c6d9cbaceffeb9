package catchup

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

const (
	// A node goes on voting through its roll call, so peers that stop at about the same time see each other.
	shortRollCall = 300 * time.Millisecond
	longRollCall  = time.Second     // while too few have answered, or a mark from the last stop is half spent
	longestStop   = 5 * time.Second // while a shard is between two nodes, or a peer that is needed may only be slow
	callEvery     = 50 * time.Millisecond
)

// A stop is a clean stop that is under way.
type stop struct {
	began   time.Duration
	present []wire.OperatorSet // by shard: the other operators that have answered as voters since
	leaving []wire.OperatorSet // and those of them that are stopping too
	staying wire.ShardSet      // that were to move here, from a source that has begun its own stop instead
	arrived wire.ShardSet      // that have moved from here, and voted on their heir

	wanted bool // the node has no more use for its votes
	ended  bool // and they have ended, so nothing may bring them back
	saved  bool
}

// CallRoll begins a clean stop, by finding out which peers vote. It leaves marks only if marks is set.
func (u *CatchUp) CallRoll(marks bool) {
	if u.stop != nil {
		return
	}
	shards := u.h.Net.Shards
	s := &stop{began: u.h.Now, present: make([]wire.OperatorSet, shards), leaving: make([]wire.OperatorSet, shards)}
	u.stop, u.h.Stopping = s, true
	step := func() bool {
		complete, awaited := u.noteWhoIsPresent()
		waited, moving := u.h.Now-s.began, u.handsOver()
		if !s.wanted || waited < shortRollCall || !complete && waited < longRollCall {
			return true
		}
		if (moving || awaited) && waited < longestStop {
			return true
		}
		s.ended = true
		if marks {
			u.markAll()
		}
		u.h.AfterSync(func() { s.saved = true })
		return false
	}
	step()
	u.h.Repeat(callEvery, step)
}

// Stop ends the node's voting once the roll call is over.
func (u *CatchUp) Stop() { u.stop.wanted = true }

// Stopped reports whether the outcome of Stop is durable.
func (u *CatchUp) Stopped() bool { return u.stop != nil && u.stop.saved }

// noteWhoIsPresent probes the peers, and reports whether nothing is worth waiting for.
// It also reports whether a shard that has too few of them may yet hear from another.
func (u *CatchUp) noteWhoIsPresent() (complete, awaited bool) {
	complete = true
	for s := range u.h.Shards {
		u.h.ProbeAll(s)
		present, leaving := &u.stop.present[s.ID], &u.stop.leaving[s.ID]
		for operator := range u.h.Operators() {
			home := u.h.Home(operator, s.ID)
			if at, ever := u.h.LastEcho(home); u.h.Others(operator) && ever && at >= u.stop.began && u.h.Votes(home, s.ID) {
				*present = present.With(operator)
			}
			if present.Has(operator) && u.h.Stops(home) {
				*leaving = leaving.With(operator)
			}
		}
		if s.Spending() || takesMark(s) && present.Len()+1 < u.h.Net.Majority() {
			complete, awaited = false, awaited || u.awaitsPeer(s)
		}
	}
	return complete, awaited
}

func takesMark(s *host.Replica) bool { return s.Current() || s.Inherits() }

// awaitsPeer reports whether a peer has yet to answer the roll call, and has not been seen to go. It may be slow,
// or this node may be. A guess could then name a dead one, since an idle link is heard only now and then.
func (u *CatchUp) awaitsPeer(s *host.Replica) bool {
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		at, ever := u.h.LastHeard(operator, s.ID)
		silent := ever && at < u.stop.began || !ever && u.h.Linked(operator) // its home may be new
		if silent && !u.h.Left(u.h.Home(operator, s.ID), longestStop) {
			return true
		}
	}
	return false
}

// handsOver reports whether a shard may be frozen on its source, and not yet current on its heir.
// The move could then end only once both nodes are back.
func (u *CatchUp) handsOver() (moving bool) {
	for s := range u.h.Shards {
		if from := u.orders[s.ID].From; from != nil && s.Ticket() != 0 {
			source := wire.NodeID{Operator: u.h.Self.Operator, Index: *from}
			if u.h.Stops(source) && u.h.Votes(source, s.ID) {
				u.stop.staying.Add(s.ID)
			}
			moving = moving || !u.stop.staying.Has(s.ID)
		}
		if s.Heir() != 0 && s.HeirKind() == wire.Current && !u.stop.arrived.Has(s.ID) {
			if u.h.SiblingVotes(s.ID) {
				u.stop.arrived.Add(s.ID)
			} else {
				moving = true
			}
		}
	}
	return moving
}

// markAll marks the replicas that vote or are about to inherit a vote, unless their peers are all stopping too.
//
// Such a replica stays as a crash leaves it. It votes at once if its write counter proves it, so any
// majority that has not rebooted can resume. No mark could then be honoured: a minority
// put back to this stop, and the operators that had slept since, would pass for a network that had only rebooted.
func (u *CatchUp) markAll() {
	for s := range u.h.Shards {
		allStop := u.stop.leaving[s.ID].Len() == len(u.h.Net.Operators)-1
		if referees := u.chooseReferees(s); referees != 0 && !allStop {
			if s.Current() {
				s.MarkStop(referees)
			} else if s.Inherits() {
				s.MarkTicket(referees)
			}
		}
	}
}

// chooseReferees names the peers that are likeliest to be there at the next start. It returns none if it knows too few.
func (u *CatchUp) chooseReferees(s *host.Replica) wire.OperatorSet {
	net, referees := u.h.Net, u.stop.present[s.ID]
	if peers := len(net.Operators) - 1; referees.Len() >= replica.Quorum(net, peers) {
		return wire.AllOperators(net).Without(u.h.Self.Operator) // no more need answer, and there is more choice
	}
	// The last to stop have too few peers left, and name those that stopped just before them. A peer
	// that has never answered will not do: this may be a second first disk, which only peers can tell.
	type candidate struct {
		operator uint8
		heard    time.Duration
	}
	var absent []candidate
	for operator := range u.h.Operators() {
		if at, ever := u.h.LastHeard(operator, s.ID); ever && u.h.Others(operator) && !referees.Has(operator) {
			absent = append(absent, candidate{operator, at})
		}
	}
	missing := max(net.Majority()-1-referees.Len(), 0)
	if len(absent) < missing {
		return 0
	}
	slices.SortStableFunc(absent, func(a, b candidate) int { return cmp.Compare(b.heard, a.heard) })
	for _, c := range absent[:missing] {
		referees = referees.With(c.operator)
	}
	return referees
}
