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

func TestTwoCopiesEarnNoReceipt(t *testing.T) {
	s, n := five(t)
	s.noRepair()
	lost := s.Hold(sim.Is[*wire.Append], sim.To(n[2], n[3], n[4]))
	owner := s.Writer()
	note := s.NewNote(owner.Address, 0)
	s.fails(s.Offer(n[0], note), wire.InDoubt)

	lost.Stop()
	s.saved(s.Offer(n[2], note)) // repeating it settles the matter
}

func TestAReceiptWaitsForFsyncAndSurvivesABlackout(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	each((*sim.Node).StallDisk, n[2:]...)
	note := s.NewNote(owner.Address, 0)
	call := s.Offer(n[0], note)
	s.unanswered(call, "no receipt comes while three disks hang")

	n[2].ResumeDisk()
	s.saved(call)
	each(powerCut, n...)
	each(start, n...)
	s.untilVoting(n...)
	s.waiting(n[4], owner, note)
}

func TestAnyThreeOperatorsCarryOn(t *testing.T) {
	for a := range 5 {
		for b := range a {
			t.Run(fmt.Sprint(b, "+", a), func(t *testing.T) {
				s, n := five(t)
				desk := s.Desks(1)[0]
				s.Commit(n[a], desk, desk.Next(nil)) // the term's owner is among the dead
				each(crash, n[a], n[b])
				for _, via := range n {
					if via.Up() {
						s.Save(via, desk.Address)
						s.Commit(via, desk, desk.Next(s.Fetch(via, desk.Client)))
						s.rootReaches(via, desk, desk.Last.Number)
					}
				}
			})
		}
	}
}

func TestARefusedWriteNeverAppears(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	each(crash, n[2:]...)
	s.Run(moment)
	began, note := s.Now, s.NewNote(w.Address, 0)
	send, submit := s.Offer(n[0], note), w.Submit(n[0], w.Next(nil))
	s.fails(send, wire.NoMajority)
	s.fails(submit, wire.NoMajority)
	s.want(s.Now-began < time.Second, "both are declined within a second")

	each(start, n[2:]...)
	s.Run(ages)
	s.want(!s.Oracle.Stored(note.ID) && s.Oracle.Head(w.Address) == 1, "neither took effect")
}

func TestAWriteInFlightWhenTheMajorityGoesIsInDoubt(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	each(crash, n[2:]...) // they have only just answered
	note, next := s.NewNote(w.Address, 0), w.Next(nil)
	send, submit := s.Offer(n[0], note), w.Submit(n[0], next)
	s.fails(send, wire.InDoubt)
	s.fails(submit, wire.InDoubt)

	each(start, n[2:]...)
	s.saved(s.Offer(n[3], note))
	s.Commit(n[3], w, next)
	s.waiting(n[3], w, note)
}

func TestTheRetryOfANoteThatWasNeverStoredIsSaved(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	note := s.NewNote(owner.Address, 0)
	n[0].CrashAt(sim.BeforeFsync, n[0].Start)
	s.unanswered(s.Offer(n[0], note), "the first try dies with the node")
	s.want(!s.Oracle.Stored(note.ID), "nothing was stored")

	s.saved(s.Offer(n[0], note))
	s.waiting(n[4], owner, note)
}

func TestAFetchThroughAnOperatorThatMissedTheNoteHasIt(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	note := s.saveOnThree(n[0], owner)
	each(crash, n[0], n[1]) // so a mere holder must complete the dead node's lane
	s.Heal()
	s.waiting(n[4], owner, note)
}

func TestAFetchThroughAnOperatorThatMissedTheCommitOmitsItsNotes(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Save(n[0], w.Address)
	s.saveOnThree(n[0], w) // this one reaches the last two only as a gap in the lane
	s.Commit(n[0], w, w.Next(s.Fetch(n[0], w.Client)))
	s.Run(moment) // the news of it is lost too
	s.Heal()
	commit := s.Hold(sim.Is[*wire.ChainState]) // so that it comes well after the lanes
	s.After(moment, commit.Release)
	s.waiting(n[4], w)
	s.Converge()
}

func TestANoteOnAMinorityIsNotDelivered(t *testing.T) {
	s, n := five(t)
	owner, repair := s.Writer(), s.noRepair()
	s.Hold(sim.Is[*wire.Append], sim.To(n[2:]...))
	note := s.NewNote(owner.Address, 0)
	s.unanswered(s.Offer(n[0], note), "two copies earn no receipt")
	s.unanswered(owner.Call(n[0], &wire.Fetch{}), "the fetch waits for a third copy")

	repair.Release()
	s.waiting(n[0], owner, note)
}

func TestNoNoteIsSkippedBetweenPages(t *testing.T) {
	for name, next := range map[string]int{"same operator": 0, "another operator": 4} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			owner := s.Writer()
			early := s.NewNote(owner.Address, 0)
			s.Run(2 * time.Second)

			// The two operators store the same notes in opposite orders.
			late := s.Hold(sim.Is[*wire.Append], sim.From(n[0]), sim.To(n[4]))
			all := []format.Note{s.Save(n[0], owner.Address), s.Save(n[1], owner.Address), early}
			late.Release()
			page := scene.Reply[*wire.Page](s.Scene, owner.Call(n[0], &wire.Fetch{MaxBytes: 1}))
			seen := notesOf(page.Runs)
			s.saved(s.Offer(n[2], early)) // its id sorts before those already read
			for range all {
				page = scene.Reply[*wire.Page](s.Scene, owner.Call(n[next], &wire.Fetch{Cursor: page.Cursor, MaxBytes: 1}))
				seen = append(seen, notesOf(page.Runs)...)
			}
			s.want(len(ids(seen)) == len(all), "the pages hold every note")
		})
	}
}

func TestANoteInTwoLanesIsConsumedOnce(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	note := s.NewNote(w.Address, 0)
	hedge := s.Offer(n[1], note) // before either hears of the other's copy
	s.saved(s.Offer(n[0], note))
	s.saved(hedge)
	copies := s.Fetch(n[0], w.Client)
	s.want(len(copies) == 2, "the hedge made a second copy")

	s.fails(w.Submit(n[0], s.twin(w).Next(copies)), wire.Spent)
	s.Commit(n[0], w, w.Next(copies[:1]))
	s.fails(w.Submit(n[0], w.Next(copies[1:])), wire.Spent)
	s.waiting(n[2], w)
	s.Converge()
}

func TestSpentIDsOutliveARestart(t *testing.T) {
	for name, idle := range map[string]time.Duration{"in the log": moment, "in pages": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			w := s.Writer()
			note := s.Save(n[0], w.Address)
			runs := s.Fetch(n[0], w.Client)
			s.Commit(n[0], w, w.Next(nil)) // the ids of a first commit go into pages at once
			s.Commit(n[0], w, w.Next(runs))
			s.Run(idle)
			each(restart, n...)

			s.saved(s.Offer(n[0], note)) // a repeat is saved, and is not delivered again
			s.waiting(n[1], w)
			runs[0].Seq++ // where the repeat is
			s.fails(w.Submit(n[1], w.Next(runs)), wire.Spent)
		})
	}
}

// Lanes are never retired, so the receipt that a late entry completes is as good as any.
func TestALateEntryCompletesItsReceiptInAQuietLane(t *testing.T) {
	s, n := five(t)
	owner, repair, late := s.Writer(), s.noRepair(), s.Hold(sim.Is[*wire.Append])
	note := s.NewNote(owner.Address, 0)
	call := s.Offer(n[0], note)
	s.Run(2 * time.Second)
	each(restart, n[1:]...)

	late.Release()
	s.saved(call)
	n[0].Wipe()
	repair.Stop()
	s.waiting(n[4], owner, note)
}

func TestALateEntryOfAReplacedNodeEarnsNoReceipt(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	late := s.Hold(sim.Is[*wire.Append])
	call := s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	s.unanswered(call, "the entry is in flight")
	replace(s.Node(0, 1))
	s.untilVoting(s.Node(0, 1))

	late.Release()
	s.fails(call, wire.InDoubt)
}

func TestARestartKeepsItsLaneAndARollbackDoesNot(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	notes := []format.Note{s.Save(n[0], owner.Address)}
	old := n[0].Snapshot()
	restart(n[0])
	notes = append(notes, s.Save(n[0], owner.Address))
	n[0].RollBack(old)
	n[0].Start()
	s.untilVoting(n[0])
	notes = append(notes, s.Save(n[0], owner.Address))

	runs := s.Fetch(n[1], owner.Client)
	s.waiting(n[0], owner, notes...)
	s.want(runs[0].Lane == runs[1].Lane && runs[1].Lane != runs[2].Lane, "only the rollback began a lane")
}
