package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
)

// There are more wallets than a start reads in one step.
func TestLateCopiesForWalletsThatHaveLeftAreDeleted(t *testing.T) {
	s, n := five(t)
	var notes []format.Note
	for range 150 {
		w := s.Writer()
		notes = append(notes, s.Save(n[0], w.Address))
		s.consumeAll(n[0], w)
	}
	resend := func() {
		s.saved(s.Offer(n[0], notes...))
		s.want(n[0].Durable.Holds(notes[0].ID), "a copy is stored")
		s.Run(ages)
		for _, node := range n {
			for _, note := range notes {
				s.want(!node.Durable.Holds(note.ID), "the late copy is deleted")
			}
		}
	}
	restart(n[0]) // so that it forgets the first copies
	s.Run(ages)
	resend()

	restart(n[0])
	restart(n[1])
	s.Run(ages)
	restart(n[2]) // which is still reading its chains when the copies come
	resend()
}

// busyWallet returns a wallet that has consumed a note, and a way to let time pass while its chain stays in memory.
func (s stage) busyWallet(n *sim.Node) (w *sim.Writer, consumed format.Note, work func(time.Duration)) {
	w = s.Writer()
	consumed = s.Save(n, w.Address)
	s.consumeAll(n, w)
	return w, consumed, func(length time.Duration) {
		for end := s.Now + length; s.Now < end; s.Run(200 * time.Millisecond) {
			s.Commit(n, w, w.Next(nil))
		}
	}
}

func TestALateCopyForABusyWalletIsDeleted(t *testing.T) {
	s, n := five(t)
	w, merged, work := s.busyWallet(n[0])
	work(time.Second)
	recent := s.Save(n[0], w.Address)
	s.consumeAll(n[0], w)
	for _, note := range []format.Note{recent, merged} {
		restart(n[4]) // so that it forgets the first copy
		work(10 * time.Second)
		s.saved(s.Offer(n[4], note))
		s.want(n[4].Durable.Holds(note.ID), "a copy is stored")
		work(12 * time.Second)
		for _, node := range n {
			s.want(!node.Durable.Holds(note.ID), "the late copy is deleted")
		}
	}
}

func TestFilingANoteThatWaitsReadsNoNote(t *testing.T) {
	s, n := five(t)
	w, _, work := s.busyWallet(n[0])
	work(time.Second)
	node := n[3] // which writes no sheets
	before := node.RecordsRead()
	s.Save(n[0], w.Address)
	work(12 * time.Second)
	s.want(node.RecordsRead() == before, "nothing is read")
}
