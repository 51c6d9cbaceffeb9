package catchup

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// A copy that a recovery did not merge may hold payments whose debits are gone. It shows by two signs together: another
// disk has spoken for its operator, and the shard has voted under a mark that the copy lacks. A replica that was merely
// down shows only the second, and an ordinary backup only the first. Such a copy is erased, and catches up from nothing.
//
// Nothing confirmed is lost by that. It goes only if three others vote, or its own operator has voted under the later
// mark, on a disk that took its place. Another operator's vote proves nothing, since a replica saves writes before it
// has compared. A shard whose own recovery still waits has had neither.

// followMark has a voter compare with a majority once the mark has risen, after which it has voted under that.
// To hear of the mark is not enough: the replica may be an old image that has yet to be outranked.
func (u *CatchUp) followMark(r *shard) {
	if r.Lineage().Voted < u.h.Mark().Last && u.fetchesAll(r) {
		u.beginRecheck(r)
	}
}

// fetchesAll reports whether a comparison leaves nothing out for lack of room.
func (u *CatchUp) fetchesAll(r *shard) bool {
	return u.lanes.Space < lane.Critical && !u.lanes.Frugal(r.Replica)
}

// onCompared follows a comparison with a majority, which began under a mark.
func (u *CatchUp) onCompared(r *shard, mark uint64) {
	if mark > r.Lineage().Voted && u.fetchesAll(r) {
		r.VotesUnder(mark)
		u.h.Broadcast(r.Replica, u.h.Others, &wire.Changed{}) // the page that each then asks for tells it
	}
}

func (u *CatchUp) votedKey(r *shard, operator uint8) host.Key { return u.markKey(r, operator).Uint(2) }

// votedBy returns the latest mark that another operator is known to have voted under, on any disk.
func (u *CatchUp) votedBy(r *shard, operator uint8) uint64 {
	voted := &r.peers[operator].voted
	if *voted == nil {
		*voted = new(host.Count)
		u.h.Disk.Load(u.votedKey(r, operator), *voted)
	}
	return uint64(**voted)
}

// AwaitsVerdict reports whether a replica must hear a peer's Record before it deals with that peer, and asks for it.
// Each peer counts by itself, so a replica that was merely down loses a round trip, and needs no peer that it did not need anyway.
func (u *CatchUp) AwaitsVerdict(s *host.Replica, peer wire.NodeID) bool {
	awaits := u.h.Unjudged(s, peer)
	if awaits && u.h.Reach(peer) {
		u.h.SendShard(s, peer, &wire.AskRecord{Spends: s.Spends()})
	}
	return awaits
}

// hearLineage takes what a peer's Record says of marks.
func (u *CatchUp) hearLineage(r *shard, from wire.NodeID, m *wire.Record) {
	u.h.NoteJudged(r.Replica, from)
	r.ourVoted = max(r.ourVoted, m.AskerVoted)
	if r.Before(m.AskerVoted) && r.Mine() != 0 && (!r.Suspect() || r.Kind() != wire.Bad) {
		r.Disown()
		u.Wake()
	}
	u.hearResumed(r, from, m.Lineage.Resumed)
}

// judge settles a suspect copy, once enough peers have answered. It waits if only the administrator's consent would do.
func (u *CatchUp) judge(r *shard) {
	by, mark := u.coverOf(r, r.record), r.ourVoted
	if by == byVoters { // they may not have compared yet
		mark = u.h.Mark().Last
	}
	switch {
	case by == uncovered, by == byConsent && r.Before(mark) && !u.agreesToMerge():
		u.askAround(r, &r.recorded, u.askToRecord)
	case r.Before(mark) && r.Kind() == wire.Bad, r.Lineage().LeftOut && u.outvoted(r):
		u.giveUp(r)
	case r.Lineage().LeftOut && (by == byVoters || u.canDoWithout(r)):
		u.askAround(r, new(host.Tally[*peerState]), u.askToRecord) // the voters too, which may have compared by now
	default:
		r.Admit(u.h.Mark().Last)
	}
}

func (u *CatchUp) giveUp(r *shard) {
	u.release(r, u.h.Self.Operator)
	u.endGathering(r)
	u.givenUp.Add(r.ID)
	u.h.Erase(r.Replica)
}

// succeeds reports whether a replica has just replaced a copy that was given up. It must then claim at once, above
// that one's epoch. Otherwise its node would take that epoch for a twin's, and wait or end.
func (u *CatchUp) succeeds(s *host.Replica) bool {
	erased := u.shards[s.ID]
	if erased == nil || erased.Replica == s || !u.givenUp.Has(s.ID) {
		return false
	}
	s.LearnEpoch(u.h.Self.Operator, erased.Last())
	return true
}

// GivenUp returns the shards whose copies this process has erased, since a recovery had given them up.
func (u *CatchUp) GivenUp() wire.ShardSet { return wire.ShardSet(nil).Union(u.givenUp) }

// takesFromPeer reports whether a page of another operator's may be merged.
func (u *CatchUp) takesFromPeer(r *shard, from host.Source, page wire.Lineage) bool {
	known := u.votedBy(r, from.Operator)
	if page.Admitted < known {
		return false
	}
	u.hearResumed(r, from.NodeID, page.Resumed)
	if r.Suspect() {
		return false
	}
	if page.Voted > known {
		r.peers[from.Operator].voted = new(host.Count(page.Voted))
		u.h.Disk.Save(u.votedKey(r, from.Operator), r.peers[from.Operator].voted)
	}
	r.Fill(u.h.Mark().Last)
	return true
}

// takesFromCopy reports whether a page of a sibling's copy may be gathered. A copy that was given up counts as read.
func (u *CatchUp) takesFromCopy(r *shard, page wire.Lineage) bool {
	switch g := r.gathering; {
	case page.Admitted >= u.h.Mark().Last:
	case page.Admitted < max(r.ourVoted, r.Lineage().Voted):
		u.dropPage(&g.reading, u.h.Self.Operator)
		g.end = &peerState{node: g.source.id}
		return false
	case r.Kind() == wire.Bad && r.leapt == 0 && u.coverOf(r, r.record) == uncovered: // too few peers have told their marks
		return false
	}
	r.Fill(u.h.Mark().Last)
	return true
}

// takesFromSource reports whether the target of a move may merge a page. It first erases what it has from before the
// source's mark, unless the source may be frozen for its ticket, which would go too.
func (u *CatchUp) takesFromSource(r *shard, from host.Source, m *wire.Feed) bool {
	if r.Current() || u.orders[r.ID].From == nil { // a late page, of a move or a gathering that has ended
		return m.Lineage.Admitted >= u.h.Mark().Last && !r.Blank()
	}
	frozen := m.Through.Epoch != from.Epochs[from.Operator]
	if r.Before(m.Lineage.Voted) && !frozen && !r.DrewTicket() {
		u.giveUp(r)
		return false
	}
	r.Mix(m.Lineage.Admitted)
	return true
}
