package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func TestANoteWithAGuessedDateIsTakenOnlyIfThatIsRight(t *testing.T) {
	s, n := five(t)
	s.Run(moment)
	payee := s.Writer()
	offer := func(off time.Duration) *sim.Call {
		note := format.NewNote(payee.Address, time.UnixMilli(int64(n[0].Core.NetworkTime())).Add(off), nil)
		note.Sealed = []byte("an order")
		note.Identify(s.Net)
		return payee.Call(n[0], &wire.Send{Notes: []format.Note{note}, Guessed: true})
	}
	s.fails(offer(2*wire.GuessWithin), wire.WrongTime)
	s.fails(offer(-2*wire.GuessWithin), wire.WrongTime)
	s.saved(offer(wire.GuessWithin / 2))
}
