package traps

import (
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// farBehind returns a stage whose last node has come back to a long debt, and the rule that keeps its pages from it.
func farBehind(t *testing.T) (stage, []*sim.Node, *sim.Rule) {
	s, n := fiveWith(t, sim.Config{Trace: io.Discard})
	s.Trace = nil
	to := s.Writer().Address
	n[4].Crash()
	for range 2000 {
		s.Save(n[0], to)
	}
	slowPages := s.Hold(sim.Is[*wire.AskRuns], sim.From(n[4]))
	n[4].Start()
	s.Until("it knows its debt", func() bool { return n[4].Core.Health().Lag > 0 })
	s.Run(moment)
	return s, n, slowPages
}

// countWrites counts the messages that bring a node a write, or its commit, from now on.
func (s stage) countWrites(to *sim.Node) *int {
	writes := new(int)
	s.watch(func(p sim.Packet) {
		if p.To == to && (sim.Is[*wire.Append](p) || sim.Is[*wire.Accept](p) || sim.Is[*wire.Commit](p)) {
			*writes++
		}
	})
	return writes
}

func TestANodeThatIsFarBehindIsSentNoWriteAndNoConsumedNote(t *testing.T) {
	s, n, slowPages := farBehind(t)
	desk, writes := s.Writer(), s.countWrites(n[4])
	sent := map[format.NoteID]int{}
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.Runs); ok && p.To == n[4] {
			for _, note := range notesOf(page.Runs) {
				sent[note.ID]++
			}
		}
	})
	consumed := s.Save(n[0], desk.Address)
	s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
	waiting := s.Save(n[0], desk.Address)
	s.Run(time.Second)
	s.want(*writes == 0 && !n[4].Core.Voting(), "it is sent no write while it lags")

	slowPages.Release()
	s.Until("it is level", n[4].Core.Voting)
	s.want(sent[consumed.ID] == 0 && sent[waiting.ID] == 1, "it is sent only the note that waits, and that once")
	s.want(n[4].Durable.Chain(desk.Address).Committed == 1, "it has the transition")
	s.Save(n[0], desk.Address)
	s.want(*writes > 0, "it is sent writes again")
}

func TestANodeThatStaysApartBecomesLevelWhileWritesGoOn(t *testing.T) {
	s, n, slowPages := farBehind(t)
	desk := s.Desks(1)[0]
	slowPages.Release()
	for began := s.Now; !n[4].Core.Voting(); {
		s.Save(n[0], desk.Address)
		s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
		s.want(s.Now-began < ages, "it becomes level")
	}
	each(crash, n[1], n[2])
	began := s.Now
	s.Save(n[0], desk.Address)
	s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
	s.want(s.Now-began < 3*moment, "it has no gap left, so a majority that needs it does not wait")
}

func TestANodeThatStaysApartIsSentWritesOnceTheMajorityNeedsIt(t *testing.T) {
	s, n, _ := farBehind(t)
	desk := s.Writer()
	each(crash, n[1], n[2])
	s.Save(n[0], desk.Address)
	s.Commit(n[0], desk, desk.Next(nil))
	s.want(!n[4].Core.Voting(), "it still lags")
}

func TestBusyNodesSendTwoLaggardsEachPageOnce(t *testing.T) {
	const runs = 4000
	s := stage{scene.New(t, sim.Config{Shards: 16, Trace: io.Discard}), t}
	s.Trace = nil
	n := s.N
	each(crash, n[3], n[4])
	for i := range runs {
		s.Save(n[i%3], s.NewKey().Address())
	}
	sent := 0
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.Runs); ok && p.From != n[3] && p.From != n[4] {
			sent += len(page.Runs)
		}
	})
	for _, survivor := range n[:3] {
		survivor.Core.SetBusy(1, 1)
	}
	each(start, n[3], n[4])
	s.Until("both are level", func() bool { return n[3].Core.Voting() && n[4].Core.Voting() })
	if sent > runs*3/2 { // both have some pages before they know how far behind they are
		t.Errorf("the three that stayed sent %d runs, for a debt of %d", sent, runs)
	}
}

// Each laggard's own questions wait, as they do behind a long debt.
func TestWritesGoOnSoonWhenAThirdOperatorIsLostWhileTwoStayApart(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Trace: io.Discard})
	s.Trace = nil
	desk := s.Writer()
	each(crash, n[3], n[4])
	for i := range 2000 {
		s.Save(n[0], s.NewKey().Address())
		if i%20 == 0 {
			s.Commit(n[0], desk, desk.Next(nil))
		}
	}
	s.Hold(sim.Is[*wire.AskRuns])
	s.Hold(sim.Is[*wire.AskChain])
	each(start, n[3], n[4])
	s.Until("both know their debt", func() bool { return n[3].Core.Health().Lag > 0 && n[4].Core.Health().Lag > 0 })
	s.Run(time.Second)
	s.Save(n[0], desk.Address)
	n[2].Crash()
	began := s.Now
	s.Save(n[0], desk.Address)
	s.Commit(n[0], desk, desk.Next(nil))
	s.want(s.Now-began < wire.DoubtAfter/2, "a note is saved and a transition committed")
	s.want(!n[3].Core.Voting() && !n[4].Core.Voting(), "both still lag")
}

// Peers that are full would have no time for it once it stayed apart, and they would keep its clients.
func TestAShortStallAtAPeakIsNoReasonToStayApart(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Shards: 16, Trace: io.Discard})
	s.Trace = nil
	save := func(count int) {
		for range count / 20 {
			var last *sim.Call
			for range 20 {
				last = s.Offer(n[0], s.NewNote(s.NewKey().Address(), 0))
			}
			s.Await(last)
		}
	}
	save(5000)
	lost := s.Hold(sim.Is[*wire.Append], sim.To(n[4]))
	s.Hold(sim.Is[*wire.AskRuns], sim.From(n[4]))
	save(500)
	lost.Stop()
	save(1000)
	s.Run(moment)
	s.want(n[4].Core.Health().Lag >= 1500 && !n[4].Core.Voting(), "it lags")
	writes := s.countWrites(n[4])
	save(20)
	s.want(*writes > 0, "it is still sent writes")
}
