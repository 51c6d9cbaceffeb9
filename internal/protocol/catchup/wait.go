package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// A Wait says why a replica cannot go on to vote. Its sets are of other operators.
type Wait struct {
	Kind     wire.Kind
	Referees wire.OperatorSet // that its mark names, if it stopped cleanly
	Quorum   int              // of those

	Voting wire.OperatorSet
	Silent wire.OperatorSet // have not answered
	Bad    wire.OperatorSet // answer from disks that are empty or old
}

// Waiting describes the first replica that lacks the peers to go on. It returns nil if all vote, or are only copying.
func (u *CatchUp) Waiting() *Wait {
	for id, order := range u.orders {
		s := u.h.Shard(format.Shard(id))
		if !order.Hold || order.From != nil || s == nil || s.Current() || s.Mine() == 0 {
			continue
		}
		r := u.of(s)
		if u.h.Now-r.enteredAt < resumeFor { // the answers may be on their way
			continue
		}
		answer := func(operator uint8) *peerState {
			v := r.record(operator)
			if r.leapt == replica.Leaps {
				v, _ = r.vouched.Get(s, operator)
			}
			if u.h.Silent(u.h.Home(operator, s.ID)) {
				return nil
			}
			return v
		}
		if w := u.describe(r, answer); !u.heard(r, answer) && (r.leapt < replica.Leaps || w.Silent != 0) {
			return w
		}
	}
	return nil
}

func (u *CatchUp) describe(r *shard, answer func(operator uint8) *peerState) *Wait {
	w := &Wait{Kind: r.Kind(), Referees: r.Referees(), Quorum: replica.Quorum(u.h.Net, r.Referees().Len())}
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		home, v := u.h.Home(operator, r.ID), answer(operator)
		switch {
		case u.h.Silent(home):
			w.Silent = w.Silent.With(operator)
		case v == nil:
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
