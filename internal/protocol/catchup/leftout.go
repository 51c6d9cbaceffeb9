package catchup

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A copy can be given up although no other disk has voted for its operator: the shard goes on from disks that may be
// old while that operator is away, and a mark then says that writes were lost. So each such resumption is dated, and
// every copy that is in touch hears of it. One that has missed both a resumption and the mark after it was left out.
// It gives nothing, and is erased once three others vote. Only if the shard cannot resume without it is it merged.

// dateResumption is in the round in which a replica votes on the word of disks that may be old.
func (u *CatchUp) dateResumption(r *shard) {
	r.HearResumed(wire.Resumptions{Last: u.h.NextMark()}, u.h.Mark().Last)
	u.h.Broadcast(r.Replica, u.h.Others, &wire.Changed{}) // the page that each then asks for tells it
}

// hearResumed takes a peer's dates, unless they leave this copy out. A suspect takes none until it has been judged.
func (u *CatchUp) hearResumed(r *shard, from wire.NodeID, told wire.Resumptions) {
	if mark := u.h.Mark().Last; !u.leaveOut(r, from, told.By(mark)) && !r.Suspect() {
		r.HearResumed(told, mark)
	}
}

// leaveOut leaves this copy out if it has missed a resumption and the mark after it, and reports whether it has.
func (u *CatchUp) leaveOut(r *shard, from wire.NodeID, resumed uint64) bool {
	away := u.h.MissedMark(r.Replica, from) || r.Suspect() && r.Before(u.h.Mark().Last)
	missed := away && resumed > r.Lineage().Resumed.Last
	if missed && !r.Lineage().LeftOut && r.Mine() != 0 {
		r.trusted = false
		r.LeaveOut()
		u.Wake()
	}
	return missed
}

// SharesEra reports whether a message's epochs compare with the replica's, and so whether it may be read at all.
// A sender in an earlier era is told. In a later one the replica follows it.
func (u *CatchUp) SharesEra(s *host.Replica, from wire.NodeID, m *wire.Message) bool {
	switch era := u.h.Era(s); {
	case m.Era < era:
		u.h.SendShard(s, from, &wire.Outranked{})
		return false
	case m.Era > u.h.Mark().Last: // urgent mail has overtaken the mark
		return false
	case m.Era > era:
		u.enterEra(u.of(s), from, m)
	}
	return true
}

// enterEra has a copy forget the lives that may be abandoned, if it was left out. A bad one does so too, since it
// may have heard of them from such a copy, and nobody relies on its memory. Only a frozen source's heir does.
func (u *CatchUp) enterEra(r *shard, from wire.NodeID, m *wire.Message) {
	forgets := u.leaveOut(r, from, m.Era) || r.Kind() == wire.Bad && r.Heir() == 0
	if forgets && r.ForgetLives(m.Epochs) {
		u.enter(r, 0)
	}
	r.EnterEra(m.Era)
	// Its open questions were ignored.
	u.release(r, u.h.Self.Operator)
	if !u.h.Others(from.Operator) {
		u.dropPage(&r.peers[from.Operator], from.Operator)
	}
}

// outvoted reports whether enough peers to catch up from vote, and each holds all that was confirmed by the mark.
// Half of an even number of operators are enough for a catch-up, and too few to compare, so they need not have.
func (u *CatchUp) outvoted(r *shard) bool {
	voters := r.recorders(func(v *peerState) bool { return v.kind == wire.Current })
	if voters.Len() >= u.h.Net.Majority() {
		voters &= r.recorders(func(v *peerState) bool { return v.lineage.Voted >= u.h.Mark().Last })
	}
	return u.meetsEveryMajority(voters)
}

// canDoWithout reports whether the bad disks and those that were left out, this one included, are only a minority.
func (u *CatchUp) canDoWithout(r *shard) bool {
	lost := r.recorders(func(v *peerState) bool { return v.kind == wire.Bad || v.lineage.LeftOut })
	return !u.meetsEveryMajority(lost.With(u.h.Self.Operator))
}

// StandAside answers for a copy that was left out as an empty disk would, since its peers may need all five to resume.
func (u *CatchUp) StandAside(from host.Source, m *wire.AskFeed) {
	if r := u.of(from.Shard); r.Lineage().LeftOut && r.Mine() != 0 {
		u.h.SendShard(r.Replica, from.NodeID, &wire.Feed{
			After: m.After, Through: wire.FeedMark{Epoch: r.Last()}, Last: true, Kind: wire.Bad, Lineage: r.Lineage(),
		})
	}
}
