package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// resumeFor is how long a marked replica waits for its referees, once it could catch up without them.
const resumeFor = time.Second

// resume spends the mark of a clean stop, a step at a time. Nothing has to be merged: if the mark holds, the disk is whole.
func (u *CatchUp) resume(r *shard) {
	if u.refereesAgree(r) {
		r.Resume(func() {
			u.enter(r, 0)
			r.retryAt = 0
		})
		r.trusted = r.trusted && !r.Current() // the statement is about this return alone
		r.forgetNamed()
		if r.Current() {
			u.tellDoubts(r)
			u.compareAgain(r)
		}
		return
	}
	switch {
	case !u.heard(r, r.record):
		r.dropMarkAt = 0
	case r.dropMarkAt == 0:
		r.dropMarkAt = u.h.Now + resumeFor
	case u.h.Now >= r.dropMarkAt:
		r.DropMark()
	}
	u.askAround(r, &r.recorded, u.askToRecord)
}

// refereesAgree reports whether a marked replica's epoch is recorded where it must be for the next step.
// A peer that knew of a later life would have outranked the replica with its answer.
func (u *CatchUp) refereesAgree(r *shard) bool {
	net, referees := u.h.Net, r.Referees()
	current := r.recorders(func(v *peerState) bool { return v.kind == wire.Current })
	if current.Len() > len(net.Operators)-net.Majority() {
		return true // one of them is in any majority that a later life voted with, and in any quorum of referees
	}
	// A proven disk has nothing to ask. It need only leave word where every quorum of referees will meet it.
	spare := referees.Len() - replica.Quorum(net, referees.Len())
	if r.Proven() && current.Len()+1 >= net.Majority() && (current&referees).Len() > spare {
		return true
	}
	return u.group(r, current).Has(u.h.Self.Operator)
}

// group returns the marked replicas that can answer for each other, with the help of the current ones.
//
// A referee that is not current may be an image too, and have forgotten. So its
// word counts only if its own mark has a quorum, of referees whose word counts in
// turn. Two things follow.
//
// No member is an image. If some were, take the one whose later life voted first.
// Either a referee that was current recorded that life, and its own images from before
// then cannot be in the group, or it would have been first. Or a whole quorum recorded
// it, and one of them has kept its disk. That referee's answer has outranked the image.
//
// And the group keeps what it records. A member may yet be put back to an image
// of its own stop, but must then ask its referees, which tell it the epoch again.
func (u *CatchUp) group(r *shard, current wire.OperatorSet) wire.OperatorSet {
	self := u.h.Self.Operator
	group := r.recorders(func(v *peerState) bool {
		// Equal epochs mean that the peer's list of recorders is about the lives that this replica has heard from.
		return v.mark.Referees != 0 && slices.Equal(v.epochs, r.Epochs())
	}).With(self)
	for before := wire.OperatorSet(0); group != before; {
		before = group
		for operator := range before.All {
			mark := r.markState()
			if operator != self {
				mark = r.record(operator).mark
			}
			if (mark.Referees & mark.Recorders & (group | current)).Len() < replica.Quorum(u.h.Net, mark.Referees.Len()) {
				group = group.Without(operator)
			}
		}
	}
	return group
}

// spentByRival notes the first machine that spends a peer's mark here, and reports whether the asker is another.
func (u *CatchUp) spentByRival(r *shard, from host.Source, m *wire.AskRecord) bool {
	if m.Spends == 0 {
		return false
	}
	key, asker := u.markKey(r, from.Operator).Uint(0), replica.SpenderOf(m.Spends, from.Epochs[from.Operator])
	var first replica.Spender
	if u.h.Disk.Load(key, &first) && first.SameMark(asker) {
		return first != asker
	}
	u.h.Disk.Save(key, &asker)
	return false
}

// markState is what the replica tells its peers of its mark.
func (r *shard) markState() wire.MarkState {
	if !r.Marked() {
		return wire.MarkState{}
	}
	return wire.MarkState{Referees: r.Referees(), Recorders: r.recorders(func(*peerState) bool { return true })}
}

// recorders returns the peers that have recorded the replica's present epoch, and whose answer passes a test.
func (r *shard) recorders(passes func(*peerState) bool) (set wire.OperatorSet) {
	for operator := range uint8(len(r.Epochs())) {
		if v := r.record(operator); v != nil && !v.rival && r.claimed == r.Mine() && passes(v) {
			set = set.With(operator)
		}
	}
	return set
}
