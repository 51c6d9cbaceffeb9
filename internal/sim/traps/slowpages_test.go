package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// Four replicas hold a transition, and never hear that it is committed. They ask around, or open terms of their own.
func TestAReplicaIsNotSentTheTransitionThatItHolds(t *testing.T) {
	for name, lost := range map[string]func(sim.Packet) bool{"the certificate is lost": sim.Is[*wire.Commit], "the votes are lost": sim.Is[*wire.Vote]} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			w := s.Writer()
			s.Claim(n[0], w)
			s.Converge()
			rule, next := s.Hold(lost), w.Next(nil, s.Writer().Address)
			w.Submit(n[0], next)
			w.Submit(n[0], next) // a repeat goes to the spares too
			s.stored(next, n...)
			pages, copies := 0, 0
			s.watch(func(p sim.Packet) {
				if page, ok := p.Body.(*wire.ChainState); ok {
					pages++
					copies += len(page.Entries) + len(page.Uncommitted)
				}
			})
			s.Run(ages)
			rule.Stop()
			s.Converge()
			for _, node := range n {
				s.want(node.Durable.Chain(w.Address).Committed == 1, node.String()+" commits it")
			}
			s.want(pages > 0 && copies == 0, "the pages hold no copy of it")
		})
	}
}
