package catchup

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// A Wait says why a replica cannot go on to vote. Its sets are of other operators.
type Wait struct {
	Kind     wire.Kind
	Replaces bool             // its disk is not at fault: it takes the shard from a silent node of its operator
	Absent   []uint32         // the nodes of its operator that are silent, if it waits for one
	Referees wire.OperatorSet // that its mark names, if it stopped cleanly
	Quorum   int              // of those

	Voting wire.OperatorSet
	Silent wire.OperatorSet // have not answered
	Bad    wire.OperatorSet // answer from disks that are empty or old

	Withholding wire.OperatorSet // answer, but serve no last page, as when they wait for a node of their own
}

// withheldAfter is how long a peer may serve no page before the wait is put down to it.
const withheldAfter = 5 * time.Second

// Waiting describes the first replica that lacks the peers to go on. It returns nil if all vote, or are only copying.
func (u *CatchUp) Waiting() *Wait {
	for id, order := range u.orders {
		s := u.h.Shard(format.Shard(id))
		if order.Stuck {
			return u.describeTakeover(format.Shard(id), sortedSet(u.siblings.known, u.Company(format.Shard(id)).Siblings))
		}
		if !order.Hold || order.From != nil || s == nil || s.Current() || s.Mine() == 0 || s.Withholds() {
			continue
		}
		r := u.of(s)
		if u.h.Now-r.enteredAt < resumeFor { // the answers may be on their way
			continue
		}
		if !u.heard(r, func(operator uint8) *peerState { return u.outlook(r, operator) }) {
			return u.describe(r)
		}
		needed := func(sibling uint32) bool { return u.askSibling(sibling).absent() && u.cannotSpare(r, sibling) }
		if named := r.namedSiblings(); slices.ContainsFunc(named, needed) && u.Prospect(r.ID) != Served {
			return u.describeTakeover(r.ID, named)
		}
		if withholding := u.withholding(r); withholding != 0 {
			return &Wait{Kind: r.Kind(), Withholding: withholding}
		}
	}
	return nil
}

// withholding returns the peers whose last pages a replica cannot do without, and does not get.
func (u *CatchUp) withholding(r *shard) (operators wire.OperatorSet) {
	voting := wire.OperatorSet(0)
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		v, reading := u.outlook(r, operator), &r.peers[operator]
		_, vouched := r.vouched.Get(r.Replica, operator)
		switch {
		case v == nil:
		case v.kind == wire.Current:
			voting = voting.With(operator)
		case r.leapt == replica.Leaps && !vouched && reading.page == nil && u.h.Now-max(r.enteredAt, reading.pageAt) >= withheldAfter:
			operators = operators.With(operator)
		}
	}
	if u.meetsEveryMajority(voting) {
		return 0
	}
	return operators
}

func (u *CatchUp) describeTakeover(id format.Shard, siblings []uint32) *Wait {
	w := &Wait{Kind: wire.Bad, Replaces: true, Voting: u.survey(id).voting}
	for _, index := range siblings {
		if !u.h.Word(wire.NodeID{Operator: u.h.Self.Operator, Index: index}, id).Heard {
			w.Absent = append(w.Absent, index)
		}
	}
	return w
}

// These are shared, and never changed.
var votingPeer, unprovenPeer = peerState{kind: wire.Current}, peerState{kind: wire.Unproven}

// outlook returns what a peer has answered, or is about to. It is nil if the peer is silent.
func (u *CatchUp) outlook(r *shard, operator uint8) *peerState {
	home := u.h.Home(operator, r.ID)
	switch {
	case u.h.Silent(home):
		return nil
	case u.h.Votes(home, r.ID):
		return &votingPeer
	}
	vouched, _ := r.vouched.Get(r.Replica, operator)
	return cmp.Or(vouched, r.record(operator), &unprovenPeer)
}

func (u *CatchUp) describe(r *shard) *Wait {
	w := &Wait{Kind: r.Kind(), Replaces: u.orders[r.ID].Replaces, Referees: r.Referees(), Quorum: replica.Quorum(u.h.Net, r.Referees().Len())}
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		switch v := u.outlook(r, operator); {
		case v == nil:
			w.Silent = w.Silent.With(operator)
		case v.kind == wire.Current:
			w.Voting = w.Voting.With(operator)
		case v.kind == wire.Bad:
			w.Bad = w.Bad.With(operator)
		}
	}
	return w
}

// AgreeToMerge is the administrator's consent, for a while, that replicas may catch
// up from all the disks there are, however many of them are bad. It takes effect
// only where every operator has given it. What only the bad disks held is lost.
func (u *CatchUp) AgreeToMerge(d time.Duration) { u.agreedUntil = u.h.Now + d }

func (u *CatchUp) agreesToMerge() bool { return u.h.Now < u.agreedUntil }
