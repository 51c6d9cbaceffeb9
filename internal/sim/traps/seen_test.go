package traps

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// The operators' indexes differ, so some have the runs in sheets. A restart makes the others read them from the blocks.
func TestAFetchLeavesOutWhatItsReaderHasSeenUntilTheChainMoves(t *testing.T) {
	s, n := five(t)
	payer, w := s.Writer(), s.Writer()
	s.Claim(n[0], payer)
	for range 6 {
		s.Commit(n[0], payer, payer.Next(nil, w.Address))
		s.Run(ages)
	}
	paid := ids(notesOf(s.Fetch(n[0], w.Client)))
	seen := &wire.Seen{Marks: []format.NoteMark{paid[4].Mark(), 1, paid[0].Mark(), paid[2].Mark()}}
	fetch := func(node *sim.Node) *wire.Page {
		return scene.Reply[*wire.Page](s.Scene, w.Call(node, &wire.Fetch{Seen: seen}))
	}
	restart(n[3])
	s.Run(ages)
	for _, node := range n {
		page := fetch(node)
		s.want(page.Skipped == 0b1101, "the page names the seen notes that wait")
		s.want(slices.Equal(ids(notesOf(page.Runs)), []format.NoteID{paid[1], paid[3], paid[5]}), "the page has the rest")
	}
	before := n[3].RecordsRead()
	fetch(n[3])
	s.want(n[3].RecordsRead() == before+3, "only the rest is read")

	s.Claim(n[0], w)
	s.Commit(n[0], w, w.Next(nil))
	page := fetch(n[1])
	s.want(page.Skipped == 0 && len(page.Runs) == len(paid), "a reader that lacks a transition gets all")
}

func TestAFetchLeavesOutTheSeenNotesOfALongerRun(t *testing.T) {
	s, n := five(t)
	payer, w := s.Writer(), s.Writer()
	s.Claim(n[0], payer)
	for range 2 {
		s.Commit(n[0], payer, payer.Next(nil, w.Address, w.Address, w.Address))
		s.Run(ages)
	}
	runs := s.Fetch(n[0], w.Client)
	paid := ids(notesOf(runs))
	s.want(len(runs) == 2, "each transition's notes are one run")
	seen := &wire.Seen{Marks: []format.NoteMark{paid[0].Mark(), paid[1].Mark(), paid[2].Mark(), 1, paid[4].Mark()}}
	for _, node := range n {
		page := scene.Reply[*wire.Page](s.Scene, w.Call(node, &wire.Fetch{Seen: seen}))
		s.want(page.Skipped == 0b10111, "the page names the seen notes that wait")
		s.want(slices.Equal(ids(notesOf(page.Runs)), []format.NoteID{paid[3], paid[5]}), "the page has the rest")
	}
	s.want(slices.Equal(ids(notesOf(s.Fetch(n[0], w.Client))), paid), "the mailbox still has all")
}
