package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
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
		s.Run(ages)
		for _, node := range n {
			for _, note := range notes {
				s.want(!node.Durable.Holds(note.ID), "the late copy is deleted")
			}
		}
	}
	s.Run(ages)
	resend()

	restart(n[1])
	s.Run(ages)
	restart(n[2]) // which is still reading its chains when the copies come
	resend()
}
