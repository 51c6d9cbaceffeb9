package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestAFewRootsCatchUpWithManyLargeTransitions(t *testing.T) {
	s, n := five(t)
	desk, _ := s.twoDesks()
	desk.NoteSize = 200 << 10
	stalled := s.Hold(sim.Is[*wire.Propose])
	const count = 40
	for range count {
		s.Commit(n[0], desk, desk.Next(nil, s.Writer().Address, s.Writer().Address))
	}
	stalled.Release()
	proposed := map[uint64]bool{}
	s.Hold(sim.Is[*wire.Propose], func(p sim.Packet) bool {
		proposed[p.Body.(*wire.Propose).Cut.Number(0)] = true
		return false
	})
	s.rootReaches(n[0], desk, 2+count)
	s.want(len(proposed) <= 3, "it takes a few folds")
}

func TestAFoldWaitsForTheHeadersOfASlowSibling(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Nodes: 2}), t}
	desks := s.Desks(8) // some are not on their account's node
	s.Weather.Link.Least = 80 * time.Millisecond
	type question struct {
		by *sim.Node
		wire.AskHeaders
	}
	asked := map[question]int{}
	s.Hold(sim.Is[*wire.AskHeaders], func(p sim.Packet) bool {
		if m := p.Body.(*wire.AskHeaders); m.From > 0 {
			asked[question{p.From, *m}]++
		}
		return false
	})
	for _, desk := range desks {
		s.Commit(s.N[0], desk, desk.Next(nil))
	}
	s.rootReaches(s.N[0], desks[0], uint64(len(desks)))
	s.want(len(asked) > 0, "siblings were asked")
	for _, times := range asked {
		s.want(times == 1, "no proposer asks twice")
	}
}
