package catchup

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// A peerState is what a peer held at the end of its feed, or said in a Record.
type peerState struct {
	node   wire.NodeID
	epoch  format.Epoch
	kind   wire.Kind
	ticket uint64
	lanes  []format.Position // less some that this replica is known to reach

	lineage wire.Lineage

	epochs format.Epochs
	mark   wire.MarkState
	rival  bool // has spent this replica's mark there
	agrees bool // to a merge of too many old disks, and its page has all its operator's copies

	counted bool // it is unproven, but its durable counter matched
}

// askAround asks, now and then, the operators whose answer is missing or could be better.
func (u *CatchUp) askAround(r *shard, answers *host.Tally[*peerState], ask func(*shard, wire.NodeID)) {
	if u.h.Now < r.retryAt {
		return
	}
	r.retryAt = u.h.Now + askEvery
	for operator := range u.h.Operators() {
		// A peer that was not current may be by now, and so count for more.
		v, counts := answers.Get(r.Replica, operator)
		if u.h.Others(operator) && (!counts || v.kind != wire.Current || u.h.Silent(v.node) || u.agreesToMerge() && !v.agrees) {
			ask(r, u.h.Home(operator, r.ID))
		}
	}
}

// onLastPage notes what a peer holds, if it knew this replica's epoch when it said so.
func (u *CatchUp) onLastPage(r *shard, from host.Source, m *wire.Feed) {
	if r.claimed == r.Mine() && (from.Epochs[u.h.Self.Operator] == r.Mine() || r.Mine() == 0) {
		u.lanes.SkipDrained(r.Replica, m.Lanes, m.Drained)
		r.vouched.Add(from, &peerState{
			node: from.NodeID, epoch: m.Through.Epoch, kind: m.Kind, ticket: m.Ticket, lanes: m.Lanes,
			lineage: m.Lineage, agrees: m.Ticket == wire.AgreesToMerge,
		})
	}
}

// merged returns an operator's state, if this replica holds all of it. Otherwise it fetches more.
func (u *CatchUp) merged(r *shard, operator uint8) *peerState {
	v, counts := r.vouched.Get(r.Replica, operator)
	if !counts {
		return nil
	}
	if !u.fetchLanes(r, v) {
		return nil
	}
	return v
}

// vouch reports whether another operator may have the last page of a replica's feed, and puts any consent on it.
// The consent is on the page, so that it cannot be counted for an earlier one that lacked a sibling's copy.
func (u *CatchUp) vouch(r *shard, to wire.NodeID, page *wire.Feed) bool {
	if r.Current() && (!u.agreesToMerge() || u.h.Votes(to, r.ID)) {
		return true
	}
	got := u.gather(r)
	if got == agreed {
		page.Ticket = wire.AgreesToMerge
	}
	return r.Current() || got != notYet
}

// A cover says why some peers' states hold whatever is on a majority.
type cover uint8

const (
	uncovered cover = iota
	byVoters        // any n - majority + 1 of the other current replicas include one that has it
	byTrust         // the administrator has vouched for this disk, and a majority is not bad
	byAll           // a disk that is not current may be old, but all are heard, and at most a minority are bad
	byCounter       // this disk's durable counter matched, too few peers vote, and a majority is not bad
	byConsent       // all are heard, and every administrator must accept what more may have lost
)

func (u *CatchUp) coverOf(r *shard, of func(operator uint8) *peerState) cover {
	var heard [wire.Bad + 1]int
	for operator := range u.h.Operators() {
		if !u.h.Others(operator) {
			heard[r.Kind()]++
		} else if v := of(operator); v != nil {
			heard[min(v.kind, wire.Bad)]++
		}
	}
	all, minority := len(r.Epochs()), len(r.Epochs())-u.h.Net.Majority()
	switch notBad := heard[wire.Current] + heard[wire.Unproven]; {
	case heard[wire.Current] > minority:
		return byVoters
	case r.trusted && r.Kind() == wire.Unproven && notBad >= u.h.Net.Majority():
		return byTrust
	case u.restsOnCounter(r) && notBad >= u.h.Net.Majority():
		return byCounter
	case notBad+heard[wire.Bad] < all:
		return uncovered
	case heard[wire.Bad] <= minority:
		return byAll
	}
	return byConsent
}

// heard reports whether these peers are enough for a catch-up, as far as is known. Their consent comes with their last pages.
func (u *CatchUp) heard(r *shard, of func(operator uint8) *peerState) bool {
	by := u.coverOf(r, of)
	return by != uncovered && (by != byConsent || u.agreesToMerge() && (r.leapt < replica.Leaps || r.undecided == 0))
}

// enough reports whether the replica has merged all that it may once have vouched for.
func (u *CatchUp) enough(r *shard) bool {
	r.undecided = 0
	switch u.coverOf(r, func(operator uint8) *peerState { return u.merged(r, operator) }) {
	case byVoters:
		return true
	case byCounter:
		return u.hasAllInReach(r) && u.gather(r) > notYet
	case byTrust, byAll:
		return u.gather(r) != notYet
	case byConsent:
		for operator := range u.h.Operators() {
			if v, _ := r.vouched.Get(r.Replica, operator); u.h.Others(operator) && !v.agrees {
				r.undecided = r.undecided.With(operator)
			}
		}
		return u.gather(r) == agreed && r.undecided == 0
	}
	return false
}

// caughtUp lets a replica vote that has heard enough.
func (u *CatchUp) caughtUp(r *shard) {
	vouched := func(operator uint8) *peerState {
		v, _ := r.vouched.Get(r.Replica, operator)
		return v
	}
	var agreed wire.OperatorSet
	switch by := u.coverOf(r, vouched); {
	case u.restsOnCounter(r):
		u.takeCountersWord(r)
	case by == byTrust:
		u.dateResumption(r)
	case by == byAll || by == byConsent:
		var unproven wire.OperatorSet
		for operator := range u.h.Operators() {
			agrees := u.agreesToMerge()
			if u.h.Others(operator) {
				agrees = vouched(operator).agrees
				if vouched(operator).kind != wire.Current {
					unproven = unproven.With(operator)
				}
			}
			if agrees {
				agreed = agreed.With(operator)
			}
		}
		u.doubt(r, unproven)
	}
	u.vote(r)
	// Unproven disks may have only lost power, so a loss is declared only by a majority of the administrators.
	// It is in the round that lets the replica vote, so every majority of the shard has a voter with the mark.
	if agreed.Len() >= u.h.Net.Majority() {
		u.h.MarkRecovery(r.Lineage().Resumed.Last)
	}
}

// vote makes a replica current.
func (u *CatchUp) vote(r *shard) {
	r.trusted = false
	r.CaughtUp()
	r.forgetNamed()
	u.tellDoubts(r)
}
