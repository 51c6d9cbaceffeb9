package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

const aheadWithin = 100 * time.Microsecond

// goAhead has a node save a note, after which it sends ahead of its disk.
func (s stage) goAhead(n *sim.Node, to *sim.Writer) format.Note {
	s.t.Helper()
	s.Ahead, s.Weather.Gather = aheadWithin, 0
	s.Run(moment)
	n.Steer((*protocol.Core).SendAhead)
	return s.Save(n, to.Address)
}

func TestACrashAheadOfTheDiskReusesNoPlaceInALane(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	first := s.goAhead(n[0], owner)
	n[0].StallDisk()
	ahead := s.Save(n[0], owner.Address)
	s.want(!n[0].Durable.Holds(ahead.ID), "the receipt did not wait for the admitting node's disk")

	repair := s.noRepair()
	restart(n[0])
	after := s.Save(n[0], owner.Address)
	repair.Release()
	s.waiting(n[0], owner, first, ahead, after)
	s.Converge()
}

func TestNothingLeavesAheadUntilThatIsSaved(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.Save(n[0], owner.Address)
	n[0].StallDisk()
	n[0].Steer((*protocol.Core).SendAhead)
	s.Ahead = aheadWithin
	note := s.NewNote(owner.Address, 0)
	call := s.Offer(n[0], note)
	s.unanswered(call, "it waits for the disk")
	s.want(!s.Oracle.Stored(note.ID), "no peer has the note")
	n[0].ResumeDisk()
	s.saved(call)
}

func TestANodeThatSendsAheadSignsOnlyAfterItsFsync(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.Isolate(n[3], n[4])
	s.goAhead(n[0], owner)
	s.Run(5 * time.Millisecond) // until no round is open
	n[0].StallDisk()
	note := s.NewNote(owner.Address, 0)
	call := s.Offer(n[0], note)
	s.unanswered(call, "two peers are no majority")
	s.want(n[1].Durable.Holds(note.ID) && n[2].Durable.Holds(note.ID), "both have the note")
	n[0].ResumeDisk()
	s.saved(call)
}

func TestAnOwnerThatSendsAheadVotesOnlyAfterItsFsync(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Isolate(n[3], n[4])
	s.goAhead(n[0], w)
	s.Commit(n[0], w, w.Next(nil))
	s.Run(10 * time.Millisecond) // until no round is open
	n[0].StallDisk()
	next := w.Next(nil)
	call := w.Submit(n[0], next)
	s.stored(next, n[1], n[2])
	s.unanswered(call, "two peers are no majority")
	n[0].ResumeDisk()
	scene.Reply[*format.Stretch](s.Scene, call)
}

func TestACrashAheadOfTheDiskPutsNoSecondBranchIntoATerm(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	note := s.goAhead(n[0], w)
	s.Commit(n[0], w, w.Next(nil))
	runs, twin := s.Fetch(n[0], w.Client), s.twin(w)
	n[0].StallDisk()
	winner := w.Next(nil)
	s.Commit(n[0], w, winner)
	s.want(n[0].Durable.Chain(w.Address).Tail.Number == 1, "the owner's disk lacks what it committed")

	s.noRepair()
	restart(n[0])
	s.beaten(n[0], twin, twin.Next(runs), winner)
	s.want(!s.Oracle.Consumed(note.ID), "the second branch consumed nothing")
}

func TestAFalseDiskSendsNothingAheadToThoseWhoKnowIt(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.Isolate(n[3], n[4]) // they never meet the real disk
	s.waiting(n[0], owner)
	n[0].FoundAgain()
	s.Isolate(n[1], n[2])
	for _, stranger := range n[3:] {
		s.Mend(n[0], stranger)
		s.Mend(stranger, n[0])
	}
	s.Mend(n[0], n[1]) // one way, so that it is never told
	n[0].Start()
	n[0].Steer((*protocol.Core).SendAhead)
	s.Ahead = aheadWithin
	signed := s.Hold(sim.From(n[1]), sim.Is[*wire.Held])
	s.Offer(n[0], s.NewNote(owner.Address, 0))
	s.Run(moment)
	s.want(len(signed.Held) == 0, "a peer that knows the real disk is offered nothing to sign")
}

func TestOnlyAStartThatSentAheadCostsALane(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.goAhead(n[0], owner)
	s.Ahead = 0
	for range 5 {
		restart(n[0])
		s.Save(n[0], owner.Address)
	}
	lanes := map[format.Lane]bool{}
	for _, run := range s.Fetch(n[1], owner.Client) {
		lanes[run.Lane] = true
	}
	s.want(len(lanes) == 2, "five restarts made one lane more")
}
