package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestOneTokensReadsOfTheArchiveKeepNoOtherOut(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[0].Archive.Delay = time.Second
	lookup := &wire.Lookup{Mailbox: p.owner.Address, Note: p.notes[1].ID}
	greedy := p.Writer()
	var calls []*sim.Call
	for range 500 {
		calls = append(calls, greedy.Call(n[0], lookup))
	}
	p.Run(20 * time.Millisecond)
	scene.Reply[*wire.History](p.Scene, p.readChain(n[0], 1))
	for _, call := range calls {
		p.Await(call)
	}
	p.want(n[0].Core.Archive().Trouble == nil, "a wait for a place is not blamed on the archive")
}

func TestAFetchDoesNotWaitBehindAnotherTokensPages(t *testing.T) {
	const asked = 400
	s, n := five(t)
	greedy, other := s.Writer(), s.Writer()
	for range 4 {
		s.saved(s.Offer(n[0], s.NewNote(greedy.Address, format.MaxSealed)))
	}
	s.Save(n[0], other.Address)
	s.Save(n[0], other.Address)
	rest := func(w *sim.Writer) *wire.Fetch { // of a pass, which waits for no barrier
		return &wire.Fetch{Cursor: scene.Reply[*wire.Page](s.Scene, w.Call(n[0], &wire.Fetch{MaxBytes: 1})).Cursor}
	}
	large, small := rest(greedy), rest(other)
	served := 0
	for range asked { // each on a connection of its own
		s.NewClient(greedy.Key).Call(n[0], large).OnReply = func(codec.Value) { served++ }
	}
	scene.Reply[*wire.Page](s.Scene, other.Call(n[0], small))
	if served > asked/2 {
		t.Errorf("%d of another token's %d pages came first", served, asked)
	}
}
