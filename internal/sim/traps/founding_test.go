package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// refound loses a node that has written its lane, and makes a first disk for the shard on the next.
func (s stage) refound(lost, next *sim.Node) {
	s.t.Helper()
	owner := s.Writer()
	old := s.Save(lost, owner.Address)
	s.Run(ages) // the peers take its lane to be level, and stop comparing it
	each(wipe, lost, next)
	next.Place(0, catchup.Order{Hold: true})
	next.FoundAgain()
	next.Start()
	s.fails(s.Offer(next, s.NewNote(owner.Address, 0)), wire.NotReady) // the peers would sign, and store nothing
	s.untilVoting(next)
	fresh := s.Save(next, owner.Address)
	s.waiting(s.N[0], owner, old, fresh)
}

func TestASecondFirstDiskReusesNoPlaceInItsLane(t *testing.T) {
	s, n := five(t)
	s.refound(n[2], n[2])
}

func TestAFirstDiskUnderANewNumberReusesNoPlaceInItsLane(t *testing.T) {
	s, n, spare := pairs(t)
	s.refound(n[2], spare[2]) // which no peer has met
}

func TestAnHeirIsNotTakenForASecondFirstDisk(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	old := s.Save(n[0], owner.Address)
	each(crash, n[1:]...) // so they meet the heir only once it votes
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	each(start, n[1], n[2]) // too few to catch up from
	s.waiting(spare[0], owner, old, s.Save(spare[0], owner.Address))
	s.want(spare[0].Replica(0).Mine() == format.FirstEpoch+1, "the heir has kept its epoch")
}

// To the other two, this is three lost disks, and any of those may have voted.
func TestFirstDisksThatFollowEmptyOnesMakeNoMajority(t *testing.T) {
	s, n := five(t)
	each(wipe, n[2:]...) // they skipped the step
	each(start, n[2:]...)
	s.neverVotes(n[2])
	each((*sim.Node).FoundAgain, n[2:]...)
	each(start, n[2:]...)
	s.fails(s.Offer(n[0], s.NewNote(s.Writer().Address, 0)), wire.NoMajority)
	for _, late := range n[2:] {
		s.neverVotes(late)
	}
}

// The round in which a disk hears that it is refused ends under a new id, which the peers accept.
func TestARefusedDiskTakesBackItsUnsentAnswers(t *testing.T) {
	s, n := five(t)
	s.Save(n[0], s.Writer().Address)
	s.Run(ages) // all have met the real disk
	each(crash, n[0], n[1])
	n[2].FoundAgain()
	refusal := s.Hold(sim.Is[*wire.Stale])
	n[2].Start()
	fetch := s.Writer().Call(n[3], &wire.Fetch{})
	s.Until("the disk is refused", func() bool { return len(refusal.Held) > 0 })

	n[2].Pause() // so that the next survey and the refusal share a round
	s.Run(2 * moment)
	refusal.Release()
	s.Run(moment)
	n[2].Resume()
	s.fails(fetch, wire.NoMajority) // and not an empty page, on the word of a disk that has lost everything
}
