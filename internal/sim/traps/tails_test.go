package traps

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// On a slow link, sending such a tail again takes longer than its writer waits, so no term would ever finish it.
func TestANewTermSendsALargeTailOnlyToThoseWhoLackIt(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	w.NoteSize = 32 << 10
	large := w.Next(nil, slices.Repeat([]format.Address{s.Writer().Address}, 16)...)
	s.Hold(sim.Is[*wire.Vote], sim.To(n[0]))
	s.Hold(sim.Is[*wire.Accept], sim.From(n[0]), sim.To(n[3]))
	w.Submit(n[0], large)
	s.stored(large, n[1], n[2])
	each(crash, n[0], n[4]) // so the majority needs the one that lacks it
	copies := 0
	s.watch(func(p sim.Packet) {
		if m, ok := p.Body.(*wire.Accept); ok {
			copies += len(m.Entries)
		}
	})
	s.Commit(n[1], w, large)
	if copies > 0 {
		t.Errorf("the tail was sent again %d times", copies)
	}
}
