package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

func TestLowDisksKeepARationForEachTokensControlWrites(t *testing.T) {
	for _, space := range []lane.Space{lane.Low, lane.Critical} {
		s, n := five(t)
		greedy, other := s.Writer(), s.Writer()
		each(func(n *sim.Node) { n.SetSpace(space) }, n...)
		write := func(w *sim.Writer, control bool, changeBytes int, payees ...format.Address) (saved bool) {
			next := s.twin(w).Next(nil, payees...)
			next.Change = make([]byte, changeBytes)
			next.Sign(s.Net, w.Key)
			_, saved = s.Await(w.Call(n[0], &wire.Submit{Claim: format.Claim{Counter: 1}, Transition: next, Control: control})).(*format.Stretch)
			if saved {
				w.Last = next.Header
			}
			return saved
		}
		const tries, changeBytes = 100, 4 << 10
		s.want(!write(greedy, false, 8), "a control write is marked")
		s.want(!write(greedy, true, changeBytes+1), "a control write is small")
		s.want(!write(greedy, true, 8, other.Address), "a control write moves no note")
		taken := 0
		for taken < tries && write(greedy, true, changeBytes) {
			taken++
		}
		s.want(taken > 0 && taken*changeBytes <= 256<<10, "a token writes only up to its ration")
		s.want(write(other, true, 8), "another token has its own")
		each(func(n *sim.Node) { n.SetSpace(lane.Exhausted) }, n...)
		s.want(!write(other, true, 8), "the last of the reserve is for consuming")
	}
}
