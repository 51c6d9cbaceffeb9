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
	mark, own := u.h.Mark().Last, r.Lineage()
	away := u.h.MissedMark(r.Replica, from) || r.Suspect() && r.Before(mark)
	switch missed := away && told.By(mark) > own.Resumed.Last; {
	case missed && !own.LeftOut && r.Mine() != 0:
		r.trusted = false
		r.LeaveOut()
		u.Wake()
	case !missed && !r.Suspect():
		r.HearResumed(told, mark)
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
