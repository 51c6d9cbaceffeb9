package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

// A quiet network closes no rounds of its own accord, and a write that is answered at once gives it no reason to.
func TestDeclinedWritesLeaveNothingInFlight(t *testing.T) {
	const windowful = 100 // of claims

	// Each sets the stage, and returns a call that is answered without a write.
	for name, prepare := range map[string]func(s stage, desk *sim.Writer) func(*sim.Node) *sim.Call{
		"a replaced key": func(s stage, desk *sim.Writer) func(*sim.Node) *sim.Call {
			owner := heir(s.Scene, desk, protect(s.Scene, desk), 1)
			s.Claim(s.N[0], owner)
			s.Commit(s.N[0], owner, owner.Next(nil))
			return func(n *sim.Node) *sim.Call { return desk.Call(n, &wire.Claim{Claim: desk.Claim}) }
		},
		"a fenced claim": func(s stage, desk *sim.Writer) func(*sim.Node) *sim.Call {
			s.Claim(s.N[0], desk)
			return func(n *sim.Node) *sim.Call { return desk.Call(n, &wire.Claim{}) }
		},
		"a transition that has committed": func(s stage, desk *sim.Writer) func(*sim.Node) *sim.Call {
			first := desk.Next(nil)
			s.Commit(s.N[0], desk, first)
			return func(n *sim.Node) *sim.Call { return desk.Submit(n, first) }
		},
		"new chains on a low disk": func(s stage, _ *sim.Writer) func(*sim.Node) *sim.Call {
			each(func(n *sim.Node) { n.SetSpace(lane.Low) }, s.N...)
			return func(n *sim.Node) *sim.Call { return s.Writer().Call(n, &wire.Claim{}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, nodes := five(t)
			call := prepare(s, s.Desks(1)[0])
			s.Run(ages)
			for _, n := range nodes {
				for range windowful {
					s.Await(call(n))
				}
			}
			s.Run(time.Second)
			if err := s.Restless(); err != nil {
				t.Fatal(err)
			}
			s.Run(2 * ages)
		})
	}
}
