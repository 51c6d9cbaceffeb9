package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// owe has some nodes lose their disks and archives in turn, and vote again. They get none of the past until mend is called.
func (p past) owe(nodes ...*sim.Node) (mend func()) {
	var rules []*sim.Rule
	for _, n := range nodes {
		rules = append(rules, p.wipeAndSkip(n))
	}
	return func() {
		for _, rule := range rules {
			rule.Stop()
		}
		p.Run(ages)
	}
}

func (p past) cannotRead(via *sim.Node) { p.fails(p.readChain(via, 1), wire.NotReady) }

func TestKnownThreeLostDisksLoseWhatTheOthersOwed(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	mendTwo := p.owe(n[3:]...)
	p.owe(n[:3]...)()
	mendTwo()
	each(p.cannotRead, n...)
}

func TestKnownAMajorityThatOwesThePastWaitsForAFourth(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	mend := p.owe(n[2:]...)
	each(crash, n[:2]...)
	mend()
	each(p.cannotRead, n[2:]...)

	n[0].Start()
	p.untilOwing(false, n[2:]...)
	each(p.remembers, n[2:]...)
}

// The desk looks as one does that reaches no majority itself: once, after any operator should have given up on the note.
func TestKnownAStoppedClockGivesAReceiptAfterADesksLastLook(t *testing.T) {
	s := scene.New(t, sim.Config{})
	n, desks := s.N, boundDesks(s, 3)
	leaver := desks[2]
	s.Converge()
	s.Hold(sim.From(n[2], n[4]), sim.To(n[0], n[1]), func(p sim.Packet) bool {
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
		t.Fatal("the last look shows the note")
	}

	n[4].LoseTime(s.Now - stopped)
	n[4].Resume()
	lastSigner.Release()
	scene.Reply[*wire.Receipts](s, late)
}
