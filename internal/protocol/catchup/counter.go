package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// awaitVotersFor is how long a counted replica waits for enough voting peers, before it takes its counter's word.
const awaitVotersFor = 2 * time.Second

// confirm asks the peers about a replica that withholds its vote. One that knows of a later life or stamp turns it bad.
// That goes on once it votes, since all its mail shows its epoch and the stamp that it started from.
func (u *CatchUp) confirm(r *shard) {
	switch {
	case u.coverOf(r, r.record) == byVoters:
		r.Claim() // peers save stamps only now and then, so only a catch-up is sure to mend an old disk
	case !u.hasAllInReach(r) || u.h.Now-r.enteredAt < awaitVotersFor:
		u.askAround(r, &r.recorded, u.askToRecord)
	default:
		u.takeCountersWord(r)
		u.vote(r)
		u.compareAgain(r)
	}
}

// hasAllInReach reports whether a counted replica has merged what every sound peer that answers holds. Otherwise it asks for more.
//
// If its counter was restored too, a write may be on just one of them, and a majority could form without that one. A bare majority has no such choice.
// A full disk cannot merge, and its vote may be needed to free it.
func (u *CatchUp) hasAllInReach(r *shard) bool {
	peers := r.recorders(func(v *peerState) bool { return v.kind != wire.Bad && !u.h.Silent(v.node) })
	if peers.Len() < u.h.Net.Majority() || u.lanes.Space >= lane.Critical {
		return true
	}
	all := true
	for operator := range peers.All {
		if r.vouched.Missing(r.Replica)(operator) {
			u.ask(r, u.h.Home(operator, r.ID))
		}
		all = u.merged(r, operator) != nil && all
	}
	return all
}

// takeCountersWord has the shard's nodes report that, once the replica votes. A peer's news of an old disk then still counts.
func (u *CatchUp) takeCountersWord(r *shard) {
	r.doubted = r.doubted.With(u.h.Self.Operator)
	u.h.Trusted = true
}

// restsOnCounter reports whether a counted replica's catch-up has lost its voters, and may finish with a bare majority.
//
// It leaps only on the word of peers that have forgotten nothing. A sibling may have replaced it
// meanwhile, and the only one of a bare majority to have recorded that may be a restored disk.
func (u *CatchUp) restsOnCounter(r *shard) bool {
	if !r.Counted() || u.h.Now < awaitVotersFor {
		return false
	}
	majority, voters := u.h.Net.Majority(), u.answering(r.Replica)-1
	if voters > len(r.Epochs())-majority {
		return false
	}
	whole := r.recorders(func(v *peerState) bool { return v.kind == wire.Current || v.counted })
	return r.leapt == replica.Leaps || whole.Len()+1 >= majority
}
