package catchup

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A peerState is what a peer held at the end of its feed, or said in a Record.
type peerState struct {
	node   wire.NodeID
	epoch  format.Epoch
	kind   wire.Kind
	ticket uint64
	lanes  []format.Position // less some that this replica is known to reach

	epochs format.Epochs
	mark   wire.MarkState
	rival  bool // has spent this replica's mark there
	agrees bool // to a merge of all disks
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
		if u.h.Others(operator) && (!counts || v.kind != wire.Current || u.h.Silent(v.node) || u.agreesToMerge() && !r.allAgreed) {
			ask(r, u.h.Home(operator, r.ID))
		}
	}
}

// onLastPage notes what a peer holds, if it knew this replica's epoch when it said so.
func (u *CatchUp) onLastPage(r *shard, from host.Source, m *wire.Feed) {
	if r.claimed == r.Mine() && (from.Epochs[u.h.Self.Operator] == r.Mine() || r.Mine() == 0) {
		r.vouched.Add(from, &peerState{node: from.NodeID, epoch: m.Through.Epoch, kind: m.Kind, ticket: m.Ticket, lanes: m.Lanes})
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

// enough reports whether the replica has merged all that it may once have vouched for.
func (u *CatchUp) enough(r *shard) bool {
	return u.heard(r, func(operator uint8) *peerState { return u.merged(r, operator) })
}

// heard reports whether the peers' states cover whatever is on a majority. Any n - majority + 1
// of the other current replicas include one that has it. A disk that is not current
// may be old, so those count only if all are heard and at most a minority are bad,
// or every administrator accepts what more may have lost.
func (u *CatchUp) heard(r *shard, of func(operator uint8) *peerState) bool {
	var heard [wire.Bad + 1]int
	for operator := range u.h.Operators() {
		if !u.h.Others(operator) {
			heard[r.Kind()]++
		} else if v := of(operator); v != nil {
			heard[min(v.kind, wire.Bad)]++
		}
	}
	all, minority := len(r.Epochs()), len(r.Epochs())-u.h.Net.Majority()
	if r.trusted && r.Kind() == wire.Unproven && heard[wire.Current]+heard[wire.Unproven] >= u.h.Net.Majority() {
		return true
	}
	if heard[wire.Current]+heard[wire.Unproven]+heard[wire.Bad] == all && (heard[wire.Bad] <= minority || r.allAgreed && u.agreesToMerge()) {
		return true
	}
	return heard[wire.Current] > minority
}

// caughtUp lets a replica vote that has heard enough.
func (u *CatchUp) caughtUp(r *shard) {
	r.trusted, r.allAgreed = false, false
	r.CaughtUp()
}
