package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// A frozen node keeps its connections, so only its silence shows that its work is for the others to finish.

// freezes pauses a node, and wants what follows done within half a second.
func (s stage) freezes(n *sim.Node, then func()) {
	s.t.Helper()
	n.Pause()
	began := s.Now
	then()
	s.want(s.Now-began < 500*time.Millisecond, "nobody waits out the frozen node")
}

func TestAFetchDoesNotWaitOutAFrozenOwner(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	note := s.Save(n[1], w.Address)
	s.Hold(sim.Is[*wire.Commit], sim.From(n[0]))
	s.Commit(n[0], w, w.Next(nil))
	s.freezes(n[0], func() { s.waiting(n[1], w, note) })
}

func TestOutputsDoNotWaitOutAFrozenOwner(t *testing.T) {
	for owner := range 5 { // so that it has each place among the stand-ins
		s, n := five(t)
		w, payee, other := s.Writer(), s.Writer(), n[(owner+1)%5]
		s.Hold(sim.Is[*wire.Append], sim.From(n[owner]))
		s.Hold(sim.Is[*wire.AskRuns], sim.To(n[owner]))
		paid := w.Next(nil, payee.Address)
		s.Commit(n[owner], w, paid)
		s.Run(100 * time.Millisecond)
		s.want(other.Durable.Chain(w.Address).Committed == 1, "the others know of the commit")
		s.freezes(n[owner], func() {
			for len(s.Fetch(other, payee.Client)) == 0 {
				s.Run(10 * time.Millisecond)
			}
		})
		s.Run(ages)
		s.want(len(s.Fetch(other, payee.Client)) == 1, "one stand-in has sent it")
	}
}
