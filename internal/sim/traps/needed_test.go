package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// The laggard's own questions wait behind all else that it has missed, which the held ones stand for.
func TestADeskCommitsWithALaggardWhoseQuestionsWait(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	old := s.saveOnThree(n[0], desk)
	for range 200 { // several pages
		s.Commit(n[0], desk, desk.Next(nil))
	}
	runs := s.Fetch(n[0], desk.Client)
	s.Run(2 * time.Second)
	each(crash, n[2], n[4])
	slowPages := s.noRepair()
	s.Heal()
	s.Run(2 * time.Second)

	entries := 0
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.ChainState); ok && p.To == n[3] {
			entries += len(page.Entries)
		}
	})
	s.Offer(n[0], s.NewNote(desk.Address, 0)) // which shows the laggard a gap
	s.Run(moment)
	_, committed := s.Await(desk.Submit(n[0], desk.Next(runs, s.Writer().Address))).(*format.Stretch)
	s.want(committed && !n[3].Durable.Holds(old.ID), "it commits before the lanes are fetched")
	s.want(entries <= 200, "the past is sent once")
	slowPages.Release()
	each(start, n[2], n[4])
	s.Converge()
}

// The old notes have their receipts, but their third holder is gone, and the laggard gets none of their lanes. One's writer is gone too.
func TestAFetchDoesNotWaitForALaggardsDebt(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	notes := []format.Note{s.saveOnThree(n[0], desk), s.saveOnThree(n[1], desk)}
	each(crash, n[0], n[4])
	slowPages := s.noRepair()
	s.Heal()
	s.waiting(n[2], desk, append(notes, s.Save(n[1], desk.Address))...)
	s.Commit(n[2], desk, desk.Next(s.Fetch(n[2], desk.Client)))
	slowPages.Release()
	each(start, n[0], n[4])
	s.Converge()
	s.waiting(n[0], desk)
}

func TestRunsThatWaitedPastAGapAreStoredOverManyRounds(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	first := s.saveOnThree(n[0], desk)
	slowPages := s.noRepair()
	s.Heal()
	var last format.Note
	for range 16 {
		last = s.NewNote(desk.Address, 64<<10)
		s.saved(s.Offer(n[0], last))
	}
	slowPages.Release()
	s.Until("the gap is filled", func() bool { return n[3].Durable.Holds(first.ID) })
	s.want(!n[3].Durable.Holds(last.ID), "one round does not take them all")
	s.noRepair()
	s.Until("the rest is stored", func() bool { return n[3].Durable.Holds(last.ID) })
}
