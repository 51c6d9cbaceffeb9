package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
)

// Two mailboxes share the blocks, and one is emptied. So within these seconds the notes
// are filed, their segments are cleaned and removed, and at some operators they spill.
func TestWaitingNotesOutlastACrashAtEveryMomentOfTheirFiling(t *testing.T) {
	for after := time.Duration(0); after < 4*time.Second; after += 100 * time.Millisecond {
		s, n := five(t)
		present, absent := s.Writer(), s.Writer()
		var waiting []format.Note
		for range 4 {
			waiting = append(waiting, s.NewNote(absent.Address, 100))
			s.saved(s.Offer(n[0], waiting[len(waiting)-1], s.NewNote(present.Address, 1000)))
		}
		for _, node := range n[2:4] { // one always writes sheets, and one never
			s.After(after, func() { node.CrashAt(sim.BeforeFsync, node.Start) })
		}
		s.Run(time.Second)
		s.consumeAll(n[0], present)
		s.Run(5 * time.Second)
		s.Converge()
		for _, node := range n {
			s.waiting(node, absent, waiting...)
		}
		s.consumeAll(n[1], absent)
		s.Converge()
	}
}

func TestWaitingNotesOutlastACrashAtEveryMomentOfAMerge(t *testing.T) {
	for after := 500 * time.Millisecond; after < time.Second; after += 4 * time.Millisecond {
		s, n := five(t)
		absent, node := s.Writer(), n[2] // which always writes sheets
		var waiting []format.Note
		for i := range 4 {
			waiting = append(waiting, s.NewNote(absent.Address, 100))
			s.saved(s.Offer(n[0], waiting[i]))
			if i == 3 {
				s.After(after, func() { node.CrashAt(sim.BeforeFsync, node.Start) })
			}
			s.Run(2 * time.Second)
		}
		node.Disarm()
		node.Crash()
		node.Start()
		s.Converge()
		s.waiting(node, absent, waiting...)
		s.consumeAll(node, absent)
		s.Converge()
	}
}
