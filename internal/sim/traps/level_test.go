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

// countFetched counts the runs that pages bring to a node from now on.
func (s stage) countFetched(by *sim.Node) *int {
	fetched := new(int)
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.Runs); ok && p.To == by {
			*fetched += len(page.Runs)
		}
	})
	return fetched
}

func TestOnlyTheGapIsFetched(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	s.Cut(n[0], n[4])
	notes := []format.Note{s.Save(n[0], owner.Address)}
	s.Heal()
	fetched, slowPages := s.countFetched(n[4]), s.noRepair()
	for range 10 {
		notes = append(notes, s.Save(n[0], owner.Address))
	}
	slowPages.Release()
	s.Converge()
	s.want(*fetched == 1, "it fetches one run")
	s.waiting(n[4], owner, notes...)
}

func TestARunPastAGapIsNotSignedForUntilTheGapIsFilled(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	first := s.saveOnThree(n[0], owner)
	each(crash, n[1], n[2])
	s.Heal()
	slowPages, second := s.noRepair(), s.NewNote(owner.Address, 0)
	call := s.Offer(n[0], second)
	s.unanswered(call, "two of the three have it only in memory")
	slowPages.Release()
	s.saved(call)
	s.waiting(n[3], owner, first, second)
}

func TestAMajorityThatNeedsALaggardDoesNotWaitForItsDebt(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	old := s.saveOnThree(n[0], owner)
	each(crash, n[1], n[2])
	s.Heal()
	slowPages, note := s.noRepair(), s.NewNote(owner.Address, 0)
	_, saved := s.Await(s.Offer(n[0], note)).(*wire.Receipts)
	s.want(saved && !n[3].Durable.Holds(old.ID), "it is saved, in a new lane")
	slowPages.Release()
	s.Run(ages)
	s.want(n[3].Durable.Holds(old.ID) && n[3].Durable.Holds(note.ID), "the debt is paid later")
}

func TestANodeThatWasAwayIsReadyOnlyOnceItIsLevel(t *testing.T) {
	faults := map[string][2]func(*sim.Node){"killed": {crash, start}, "paused": {(*sim.Node).Pause, (*sim.Node).Resume}}
	for name, fault := range faults {
		for what, pages := range map[string]sim.Match{"a note": sim.Is[*wire.AskRuns], "a transition": sim.Is[*wire.AskChain]} {
			t.Run(name+", and lacks "+what, func(t *testing.T) {
				s, n := five(t)
				desk := s.Writer()
				s.Run(time.Second)
				s.want(n[4].Core.Voting(), "it is ready at first")
				s.Isolate(n[4])
				fault[0](n[4])
				note := s.Save(n[0], s.Writer().Address)
				s.Commit(n[0], desk, desk.Next(nil))
				s.Run(ages)
				s.Heal()
				slowPages := s.Hold(pages)
				fault[1](n[4])
				s.Run(800 * time.Millisecond)
				s.want(!n[4].Core.Voting(), "it is not ready yet")
				slowPages.Release()
				s.Run(2 * moment)
				s.want(n[4].Core.Voting(), "it is ready")
				s.want(n[4].Durable.Holds(note.ID) && n[4].Durable.Chain(desk.Address).Committed == 1, "it is level")
			})
		}
	}
}

func TestANodeWithNobodyToCompareWithIsReady(t *testing.T) {
	s, n := five(t)
	each(crash, n...)
	n[0].Start()
	s.Run(2 * time.Second)
	s.want(n[0].Core.Voting(), "it does not wait for peers that are gone")
}

func TestADeepLaneComesManyPagesARoundTrip(t *testing.T) {
	const runs, roundTrip = 5400, 100 * time.Millisecond
	s, n := fiveWith(t, sim.Config{Trace: io.Discard})
	s.Trace = nil
	to := s.Writer().Address
	n[4].Crash()
	for range runs {
		s.Save(n[0], to)
	}
	s.Weather.Link.Least = roundTrip / 2
	began := s.Now
	n[4].Start()
	s.Until("it is level", n[4].Core.Voting)
	// With a page for each round trip, the lane alone would take 24 of them.
	if trips := (s.Now - began) / roundTrip; trips > 20 {
		t.Errorf("it took %d round trips", trips)
	}
}

func TestAllPeersShareTheReadingForANodeThatWasAway(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Shards: 512, Trace: io.Discard}), t}
	s.Trace = nil
	writeEverywhere := func() {
		notes := make([]format.Note, 1000)
		for i := range notes {
			notes[i] = s.NewNote(s.NewKey().Address(), 0)
		}
		s.saved(s.Offer(s.N[0], notes...))
	}
	s.Run(time.Second)
	s.Cut(s.N[0], s.N[4])
	writeEverywhere()
	s.Heal()
	s.Save(s.N[4], s.Writer().Address) // so that it knows who is prompt
	sources := map[*sim.Node]bool{}
	s.watch(func(p sim.Packet) {
		if sim.Is[*wire.Runs](p) {
			sources[p.From] = true
		}
	})
	writeEverywhere()
	s.Run(moment)
	s.want(len(sources) == 4, "four peers serve pages")
}
