package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// Two replicas hear nothing of a desk's chain. The three that do have shown it an empty mailbox, and restart.
func TestADirectNoteAfterItsDesksLastLookGetsNoReceipt(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	heir, leaver := desks[0], desks[2]
	s.Converge()
	s.Hold(sim.To(s.N[3], s.N[4]), func(p sim.Packet) bool {
		return sim.Is[*wire.Accept](p) || sim.Is[*wire.Commit](p) || sim.Is[*wire.ChainState](p)
	})
	leaver.Heir = &heir.Address
	s.Commit(s.N[0], leaver, leaver.Next(nil))
	for _, n := range s.N[:3] {
		standing := scene.Reply[*wire.Standing](s, leaver.Call(n, &wire.AskStanding{Mailbox: leaver.Address, Fresh: true}))
		if standing.Leaving == nil || len(s.Fetch(n, leaver.Client)) > 0 {
			t.Fatalf("%v does not show a leaving desk's empty mailbox", n)
		}
	}
	for _, n := range s.N[:3] {
		s.Run(time.Second)
		n.Crash()
		n.Start()
		s.Run(5 * time.Second)
	}

	late := s.NewNote(leaver.Address, 0)
	for _, n := range []*sim.Node{s.N[4], s.N[4], s.N[3]} { // the later ones are repeats
		other := s.NewNote(heir.Address, 0)
		lateCall, otherCall := s.Offer(n, late), s.Offer(n, other)
		if problem := s.Fails(lateCall, wire.InDoubt); [1]format.NoteID(problem.Notes) != [1]format.NoteID{late.ID} {
			t.Errorf("%v doubts %v", n, problem.Notes)
		}
		scene.Reply[*wire.Receipts](s, otherCall)
	}
}

// Only the chain's owner knows of the commit, and it hears nothing of the note.
func TestAVoterForADesksLeavingObjectsToADirectNote(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := boundDesks(s, 3)
	leaver := desks[2]
	s.Converge()
	s.Hold(func(p sim.Packet) bool { return sim.Is[*wire.Commit](p) || sim.Is[*wire.ChainState](p) })
	s.Hold(sim.To(s.N[3], s.N[4]), sim.Is[*wire.Accept])
	s.Hold(sim.To(s.N[0]), sim.Is[*wire.Append])
	leaver.Heir = &desks[0].Address
	s.Commit(s.N[0], leaver, leaver.Next(nil))
	_ = s.Fails(s.Offer(s.N[4], s.NewNote(leaver.Address, 0)), wire.InDoubt)
}

func askLastLook(desk *sim.Writer, n *sim.Node) *sim.Call {
	return desk.Call(n, &wire.AskStanding{Mailbox: desk.Address, LastLook: true})
}

// Of the note's three signers, only the second hears of the leaving, and the desk's operator cannot learn the note from it yet.
func TestAStoppedClockGivesNoReceiptForANoteThatTheLastLookMissed(t *testing.T) {
	s := scene.New(t, sim.Config{})
	n, desks := s.N, boundDesks(s, 3)
	leaver := desks[2]
	s.Converge()
	lanes := s.Hold(sim.From(n[2], n[4]), sim.To(n[0], n[1]), func(p sim.Packet) bool {
		return sim.Is[*wire.Append](p) || sim.Is[*wire.Runs](p) || sim.Is[*wire.Survey](p) || sim.Is[*wire.Lengths](p)
	})
	lastSigner := s.Hold(sim.From(n[2], n[4]), sim.To(n[3]))
	s.Hold(sim.To(n[3], n[4]), func(p sim.Packet) bool {
		return sim.Is[*wire.Accept](p) || sim.Is[*wire.Commit](p) || sim.Is[*wire.ChainState](p)
	})
	late := s.Offer(n[4], s.NewNote(leaver.Address, 0))
	s.Run(200 * time.Millisecond)
	n[4].Pause()
	stopped := s.Now

	leaver.Heir = &desks[0].Address
	s.Commit(n[0], leaver, leaver.Next(nil))
	s.Run(2 * wire.DoubtAfter)
	if len(s.Fetch(n[0], leaver.Client)) > 0 {
		t.Fatal("a plain look shows the note")
	}
	_ = scene.Reply[*wire.Problem](s, askLastLook(leaver, n[0]))

	lanes.Stop()
	scene.Reply[*wire.Standing](s, askLastLook(leaver, n[0]))
	if len(s.Fetch(n[0], leaver.Client)) != 1 {
		t.Error("the last look does not show the note")
	}

	n[4].LoseTime(s.Now - stopped)
	n[4].Resume()
	lastSigner.Release()
	scene.Reply[*wire.Receipts](s, late)
}

func TestALastLookNeedsOnlyOneOfThoseThatVotedForTheLeaving(t *testing.T) {
	s := scene.New(t, sim.Config{})
	n, desks := s.N, boundDesks(s, 3)
	leaver := desks[2]
	s.Converge()
	each(crash, n[3:]...)
	leaver.Heir = &desks[0].Address
	s.Commit(n[0], leaver, leaver.Next(nil))
	unheard := s.Hold(sim.To(n[3], n[4]), func(p sim.Packet) bool {
		return sim.Is[*wire.Accept](p) || sim.Is[*wire.Commit](p) || sim.Is[*wire.ChainState](p)
	})
	n[3].Start()
	n[4].Start()
	s.Run(5 * time.Second)
	each(crash, n[:2]...)
	s.Run(5 * time.Second)
	unheard.Stop()
	if scene.Reply[*wire.Standing](s, askLastLook(leaver, n[2])).Leaving == nil {
		t.Error("the desk is not leaving")
	}
}
