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
