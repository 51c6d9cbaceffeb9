package traps

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestACurrentDiskVotesAtOnceWithABareMajority(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	before := s.Save(n[0], owner.Address)
	each(crash, n...)
	each(start, n[2:]...)
	s.want(n[2].Core.Verdict == wire.Current, "the counter proves the disk")
	s.waiting(n[3], owner, before, s.Save(n[2], owner.Address))
}

func TestAnUnprovenDiskWaitsForThreeCurrentPeers(t *testing.T) {
	s, n := five(t)
	owner, old := s.Writer(), n[2].Snapshot()
	note := s.saveOnThree(n[0], owner)
	each(crash, n[0], n[1])
	n[2].RollBack(old)
	n[2].PowerCut() // nothing tells this restore from a reboot
	n[2].Start()
	s.Heal()
	s.neverVotes(n[2])
	s.want(n[2].Replica(0).Kind() == wire.Unproven, "the disk is unproven")

	n[1].Start()
	s.untilVoting(n[2])
	s.want(n[2].Durable.Holds(note.ID), "it has the note back")
}

func TestAWipedOrRolledBackDiskMakesNoMajority(t *testing.T) {
	for _, fault := range []string{"wiped", "rolled back"} {
		t.Run(fault, func(t *testing.T) {
			s, n := five(t)
			owner, old := s.Writer(), n[2].Snapshot()
			note := s.saveOnThree(n[0], owner)
			each(crash, n[0], n[1])
			n[2].RollBack(old)
			if fault == "wiped" {
				n[2].Wipe()
			}
			n[2].Start()
			s.Heal()
			s.neverVotes(n[2])
			s.want(n[2].Core.Verdict == wire.Bad, "the disk is bad")
			s.fails(owner.Call(n[3], &wire.Fetch{}), wire.NoMajority) // and not an empty page
			s.fails(s.Offer(n[3], s.NewNote(owner.Address, 0)), wire.NoMajority)

			n[1].Start()
			s.untilVoting(n[2])
			n[1].Crash()
			s.waiting(n[3], owner, note)
		})
	}
}

// A node that finds a flipped bit starts again from an empty disk, so this is also damage on a minority.
func TestAMinorityThatLostItsDisksErasesNothing(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	rival, committed := s.twin(w).Next(nil), w.Next(nil)
	s.Isolate(n[3], n[4])
	s.Commit(n[0], w, committed)
	note := s.Save(n[0], w.Address)
	each(wipe, n[0], n[1]) // two of the three that had them
	each(start, n[0], n[1])
	s.Heal()
	s.fails(w.Submit(n[0], rival), wire.NotReady)

	s.untilVoting(n[0], n[1])
	n[2].Crash()
	s.beaten(n[0], w, rival, committed)
	s.waiting(n[0], w, note)
}

func TestACertificateOutlivesTheDisksOfAllItsSigners(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	for _, lost := range n {
		lost.Wipe()
		lost.Start()
		s.untilVoting(lost)
	}
	history := scene.Reply[*wire.History](s.Scene, w.Call(n[0], &wire.ReadChain{Partition: w.Address, From: 1}))
	s.want(history.Stretch.Verify(s.Net, w.Address) == nil, "the certificate still holds")
}

func TestAPeerThatSawALaterCounterMarksTheDiskBad(t *testing.T) {
	s, n := five(t)
	old := n[2].Snapshot()
	s.saveOnThree(n[0], s.Writer())
	n[2].RollBack(old)
	n[2].PowerCut()
	n[2].Start()
	s.Until("the disk is bad", func() bool { return n[2].Durable.Shard(0).Kind() == wire.Bad })
}

func TestASecondRestartDoesNotLaunderADisk(t *testing.T) {
	for _, point := range []sim.Point{sim.BeforeFsync, sim.AfterFsync, sim.AfterCounter} {
		t.Run(fmt.Sprint("point ", point), func(t *testing.T) {
			s, n := five(t)
			old := n[2].Snapshot()
			s.saveOnThree(n[0], s.Writer())
			s.Isolate(n[2])
			n[2].RollBack(old)
			n[2].Start()
			n[2].CrashAt(point, nil)
			s.Until("the first start dies", func() bool { return !n[2].Up() })
			n[2].Start()
			s.neverVotes(n[2])
		})
	}
}

func TestThreeUnprovenDisksCannotVouchForAWipedOne(t *testing.T) {
	s, n := five(t)
	owner, old := s.Writer(), n[1].Snapshot()
	note := s.saveOnThree(n[0], owner)
	each(powerCut, n...)
	n[1].RollBack(old)
	n[2].Wipe()
	each(start, n[1:]...) // none of the four has the note
	s.Heal()
	s.neverVotes(n[2])

	n[0].Start()
	s.untilVoting(n...)
	s.waiting(n[2], owner, note)
}

func TestEmptyDisksNeverLookLikeANewNetwork(t *testing.T) {
	for _, wiped := range []int{3, 5} {
		t.Run(fmt.Sprint(wiped, " wiped"), func(t *testing.T) {
			s, n := five(t)
			owner := s.Writer()
			s.saveOnThree(n[0], owner)
			each(wipe, n[:wiped]...)
			each(start, n...)
			s.Heal()
			s.neverVotes(n[0])
			s.fails(owner.Call(n[4], &wire.Fetch{}), wire.NoMajority, wire.NotReady)
		})
	}
}

func TestTheAdministratorsStatementEndsTheWaitForLostOperators(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	note := s.saveOnThree(n[0], owner)
	each(powerCut, n...)
	each(start, n[2:]...)
	s.Heal()
	s.neverVotes(n[2])

	each(crash, n[2:]...)
	each((*sim.Node).StartTrusted, n[2:]...)
	s.untilVoting(n[2:]...)
	s.waiting(n[4], owner, note)
}

func TestTheAdministratorsStatementDoesNotClearABadDisk(t *testing.T) {
	s, n := five(t)
	old := n[2].Snapshot()
	s.saveOnThree(n[0], s.Writer())
	each(crash, n[0], n[1])
	n[2].RollBack(old)
	n[2].StartTrusted()
	s.Heal()
	s.neverVotes(n[2])
}

// The times are simulated. A wiped disk's first claim loses to the epochs of its earlier restarts.
func TestAnOutrankedCatchUpDoesNotWaitOutItsQuestions(t *testing.T) {
	s := scene.New(t, sim.Config{Shards: 256})
	for life := range 3 {
		began := s.Now
		each(wipe, s.N[0], s.N[1])
		each(start, s.N[0], s.N[1])
		s.Until("both vote", func() bool { return s.N[0].Voting() && s.N[1].Voting() })
		if took := s.Now - began; took > 3*time.Second {
			t.Fatalf("after wipe %d they took %v to vote", life+1, took)
		}
	}
}

func TestARoundThatTheWriteCounterMissedIsCountedBeforeItIsUsed(t *testing.T) {
	s, n := five(t)
	s.Save(n[0], s.Writer().Address)
	s.Converge()
	old := n[2].Snapshot()
	n[2].CrashAt(sim.AfterFsync, nil)
	s.Writer().Call(n[2], &wire.Claim{Claim: format.Claim{Counter: 1}}) // a promise, which a start need not tidy
	s.Until("it dies a round ahead of its write counter", func() bool { return !n[2].Up() })
	s.Isolate(n[2])
	n[2].Start()
	s.Await(s.Writer().Call(n[2], &wire.Ping{})) // it has answered from that disk, and written nothing new

	n[2].RollBack(old)
	n[2].Start()
	s.neverVotes(n[2])
}
