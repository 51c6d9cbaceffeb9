package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// lose tells the oracle that a hoard is lost. From then on it fails any node that stores the note anew.
func (s stage) lose(h hoard) { s.Oracle.GiveUp(h.w.Address, 0, h.note.ID) }

// afterALoss recovers from three empty disks, of which the first had a hoard, and returns that one's machine.
// The chain then goes on with the rival.
func (s stage) afterALoss(all ...*sim.Node) (hoard, sim.Machine) {
	s.t.Helper()
	h := s.hoardOnThree()
	old := s.N[0].Unplug()
	each(wipe, s.N[:3]...)
	s.lose(h)
	each(start, s.N...)
	each(consent, all...)
	s.untilVoting(s.N...)
	each(restart, all...) // which ends the consent
	s.Run(ages)
	s.Commit(s.N[1], h.w, h.rival)
	return h, old
}

func gaveUp(n *sim.Node) bool { return n.Core.GivenUp().Has(0) }

// cleansed checks that a node comes to vote without the hoard, and that a majority with it serves none.
func (s stage) cleansed(n *sim.Node, h hoard) {
	s.t.Helper()
	s.Run(ages) // an image that starts as current has yet to be outranked
	s.untilVoting(n)
	s.want(!n.Durable.Holds(h.note.ID), "it votes without the lost note")
	s.waiting(n, h.w)
	s.stored(h.rival, n)
}

func TestADiskThatARecoveryGaveUpBringsNothingBack(t *testing.T) {
	for name, comeBack := range comeBacks {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			h, old := s.afterALoss(n...)
			comeBack(n[0], old)
			s.cleansed(n[0], h)
		})
	}
}

func TestAGivenUpCopyIsKeptAndUnreadUntilThreeOthersVote(t *testing.T) {
	s, n := five(t)
	h, old := s.afterALoss(n...)
	each(crash, n[3], n[4])
	n[0].Plug(old)
	for range 3 { // it has the mark and a new epoch by now, and no restart may hide it
		s.neverVotes(n[0])
		s.want(n[0].Durable.Holds(h.note.ID), "nothing is erased")
		s.want(n[0].Replica(0).Suspect(), "it stays suspect")
		restart(n[0])
	}
	n[3].Wipe()
	n[3].Start() // which reads every peer that it can
	s.neverVotes(n[3])
	n[4].Start()
	s.untilVoting(n[3])
	s.cleansed(n[0], h)
}

// Operator 4 knows of no mark, so nothing that it says shows the copy to be given up.
func TestAPeerThatMissedTheMarkReadsNoSuspectCopy(t *testing.T) {
	s, n := five(t)
	s.Run(2 * time.Second)
	backup := n[0].Snapshot()
	h := s.hoardOnThree()
	old := n[0].Unplug()
	n[0].RollBack(backup)
	each(wipe, n[1], n[2])
	s.lose(h)
	each(powerCut, n...)
	each(start, n...)
	s.untilVoting(n...) // the backup has passed for a power cut
	n[4].Wipe()
	n[0].Crash()
	s.markRecovery(n[1])
	s.Run(ages)
	s.Commit(n[1], h.w, h.rival)

	silence := s.Hold(sim.Is[*wire.Record], sim.To(n[0])) // so it is outranked, and not judged
	pages := s.Hold(sim.Is[*wire.Feed], sim.To(n[4]), func(p sim.Packet) bool { return !sim.From(n[0])(p) })
	n[0].Plug(old)
	n[4].Start()
	s.Run(ages)
	silence.Release()
	pages.Release()
	s.cleansed(n[0], h)
}

// restoreAll puts all five back to before three reboots of the first, and to before a hoard. It returns the first one's
// machine, whose epoch is thus above any that its successor takes.
func (s stage) restoreAll(save func() hoard) (hoard, sim.Machine) {
	s.t.Helper()
	n := s.N
	s.Run(2 * time.Second)
	var backups []sim.Machine
	for _, node := range n {
		backups = append(backups, node.Unplug())
		node.Start()
	}
	for range 3 {
		n[0].PowerCut()
		n[0].Start()
		s.untilVoting(n[0])
	}
	h := save()
	old := n[0].Unplug()
	each(crash, n...)
	s.lose(h)
	for i, node := range n {
		node.Plug(backups[i])
		node.PowerCut()
	}
	s.Oracle.ForgetLives()
	each(start, n...)
	s.untilVoting(n...)
	return h, old
}

// afterARestore goes on from restoreAll with a mark and the rival.
func (s stage) afterARestore(save func() hoard) (hoard, sim.Machine) {
	s.t.Helper()
	h, old := s.restoreAll(save)
	s.markRecovery(s.N[1])
	s.Run(ages)
	s.Commit(s.N[1], h.w, h.rival)
	return h, old
}

func TestAGivenUpDiskIsFoundThoughItsEpochIsTheHighest(t *testing.T) {
	s, n := five(t)
	h, old := s.afterARestore(s.hoardOnThree)
	n[0].Plug(old)
	n[0].PowerCut()
	n[0].Start()
	s.cleansed(n[0], h)
}

// It starts as current, and nothing outranks it. No delay of its peers' word, and no restart, lets it pass meanwhile.
func TestAGivenUpDiskWithTheHighestEpochAndItsCounterIsFound(t *testing.T) {
	s, n := five(t)
	h, old := s.afterARestore(s.hoardOnThree)
	silence := s.Hold(sim.Is[*wire.Record], sim.To(n[0]))
	n[0].Plug(old)
	s.Run(ages)
	restart(n[0])
	s.Run(ages)
	silence.Stop()
	s.cleansed(n[0], h)
}

// The lost transition has an output that the disk has yet to deliver, which it would offer unasked.
func TestAGivenUpDiskWithTheHighestEpochDeliversNoOutput(t *testing.T) {
	s, n := five(t)
	h, old := s.afterARestore(func() hoard {
		h := hoard{w: s.Writer()}
		h.rival, h.committed = s.twin(h.w).Next(nil), h.w.Next(nil, s.Writer().Address)
		h.note = h.committed.Outputs[0]
		defer s.Hold(sim.Is[*wire.Append]).Stop()
		s.Commit(n[1], h.w, h.committed)
		s.Run(moment)
		s.want(!n[0].Durable.Holds(h.note.ID), "the output waits")
		return h
	})
	silence := s.Hold(sim.Is[*wire.Record], sim.To(n[0]))
	n[0].Plug(old)
	s.Run(ages)
	silence.Stop()
	s.cleansed(n[0], h)
}

// Two of the three that are left missed the mark, and cannot reach each other.
func TestAReplicaThatMissedAMarkNeedsTheVerdictOfNoFurtherPeer(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	note := s.Save(n[0], w.Address)
	s.Converge()
	each(crash, n[3], n[4])
	s.markRecovery(n[0])
	s.Run(ages)
	each(crash, n[0], n[1])
	s.Hold(sim.From(n[3]), sim.To(n[4]))
	s.Hold(sim.From(n[4]), sim.To(n[3]))
	each(start, n[3], n[4])
	s.Run(ages)
	s.Commit(n[2], w, w.Next(nil))
	s.waiting(n[2], w, note, s.Save(n[2], w.Address))
	s.want(!gaveUp(n[3]) && !gaveUp(n[4]), "no copy is erased")
}

func TestNoShardMovesOntoAGivenUpCopy(t *testing.T) {
	s, n, spare := pairs(t)
	h, old := s.afterALoss(slices.Concat(n, spare)...)
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	s.Run(ages)
	n[0].Plug(old)
	s.Until("it is outranked", func() bool { return n[0].Replica(0).Mine() == 0 })
	each(crash, n[1:]...) // a move needs none of them
	move(spare[0], n[0])
	s.untilVoting(n[0])
	each(start, n[1:]...)
	s.cleansed(n[0], h)
}

func TestASecondRecoveryMergesNoCopyThatTheFirstGaveUp(t *testing.T) {
	for _, onSibling := range []bool{false, true} {
		s, n, spare := pairs(t)
		all := slices.Concat(n, spare)
		h, old := s.afterALoss(all...)
		s.Run(ages)
		each(wipe, n[:3]...)
		holder := n[0]
		if onSibling {
			holder = spare[0]
			s.usurp(n[0], holder)
		}
		n[0].Plug(old)
		each(start, n[1], n[2])
		s.neverVotes(holder)
		s.want(n[0].Durable.Holds(h.note.ID), "nothing is erased without consent")
		each(knowsItsSibling, all...)
		each(consent, all...)
		s.cleansed(holder, h)
	}
}

// The mark is from other shards' merges. This one has had no majority since, so its old disk has the only copy.
func TestAShardWhoseRecoveryStillWaitsMergesAnOutrankedDisk(t *testing.T) {
	s, n := five(t)
	h := s.hoardOnThree()
	old := n[0].Unplug()
	each(wipe, n[:3]...)
	each(start, n...)
	pages := s.Hold(sim.Is[*wire.Feed])
	each(consent, n...)
	s.Run(ages) // the empty disks leap
	n[3].Steer(raiseMark)
	s.Run(ages)
	n[0].Plug(old)
	pages.Stop()
	s.Run(ages)
	consent(n[0])
	s.untilVoting(n...)
	s.survives(h, n[1])
}

func TestAMarkCostsNoHealthyReplicaItsDataOrItsVote(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){"crash": crash, "power cut": powerCut} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			w := s.Writer()
			note := s.Save(n[0], w.Address)
			s.Converge()
			each(fault, n[3], n[4])
			s.markRecovery(n[0])
			s.Run(ages)
			each(fault, n[0], n[1])
			each(start, n[3], n[4])
			if name == "power cut" { // which takes all five
				each(start, n[0], n[1])
			}
			s.untilVoting(n[2:]...)
			s.waiting(n[4], w, note, s.Save(n[3], w.Address))
			s.want(!gaveUp(n[3]) && !gaveUp(n[4]), "no copy is erased")
		})
	}
}

func TestABackupFromAfterTheLastRecoveryIsUsed(t *testing.T) {
	s, n := five(t)
	s.markRecovery(n[1])
	s.Run(ages)
	backup := n[0].Snapshot()
	n[0].Wipe()
	n[0].Start()
	s.untilVoting(n[0])
	n[0].RollBack(backup)
	n[0].Place(0, catchup.Order{Hold: true})
	n[0].Start()
	s.untilVoting(n[0])
	s.want(!gaveUp(n[0]), "no copy is erased")
}

// The node was down for a mark, and saves a write before it has compared under that.
// Then the other two disks that have it are lost.
func TestARecoveryMergesAVoterThatHadYetToFollowTheMark(t *testing.T) {
	for name, claimsAgain := range map[string]bool{"its sibling gathers it": false, "it is judged": true} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			s.Run(2 * time.Second)
			n[0].Crash()
			s.markRecovery(n[1])
			s.Run(ages)
			pages := s.Hold(sim.Is[*wire.Feed], sim.To(n[0]))
			n[0].Start()
			h := s.hoardOnThree()
			n[0].Crash()
			pages.Stop()
			each(wipe, n[1], n[2])
			each(start, n[1:]...)
			s.usurp(n[0], spare[0])
			n[0].Start()
			holder := spare[0]
			if claimsAgain {
				holder = n[0]
				s.Run(ages)
				spare[0].Place(0, catchup.Order{})
				n[0].Place(0, catchup.Order{Hold: true})
			}
			all := slices.Concat(n, spare)
			each(knowsItsSibling, all...)
			each(consent, all...)
			s.untilVoting(holder, n[1], n[2])
			s.survives(h, n[1])
		})
	}
}
