package client_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Its clock is not the machine's, since a client rightly passes over an operator that is slow to connect.
func TestAStandbyAsksEveryOperatorAboutNotesThatOneCannotJudge(t *testing.T) {
	synctest.Test(t, asksEveryOperator)
}

func asksEveryOperator(t *testing.T) {
	s := newPipedStage(t)
	var asked atomic.Uint32
	s.play(func(operator int, _ codec.Value) codec.Value {
		asked.Or(1 << operator)
		return &wire.Page{Cursor: wire.Cursor{Session: 1, Next: 1, End: 1}, More: true}
	})
	if try.Value(s.connect(patient).HasReadyMail(t.Context(), client.GenerateKey())) || asked.Load() != 1<<len(s.network.Operators)-1 {
		t.Errorf("it found mail, or asked only the operators %b", asked.Load())
	}
}
