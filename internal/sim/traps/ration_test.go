package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

// control reports whether a transition is saved that may be marked as a control write.
func (s stage) control(n *sim.Node, w *sim.Writer, control bool, changeBytes int, payees ...format.Address) (saved bool) {
	next := s.twin(w).Next(nil, payees...)
	next.Change = make([]byte, changeBytes)
	next.Sign(s.Net, w.Key)
	_, saved = s.Await(w.Call(n, &wire.Submit{Claim: format.Claim{Counter: 1}, Transition: next, Control: control})).(*format.Stretch)
	if saved {
		w.Last = next.Header
	}
	return saved
}

func TestLowDisksKeepARationForEachTokensControlWrites(t *testing.T) {
	for _, space := range []lane.Space{lane.Low, lane.Critical} {
		s, n := five(t)
		greedy, other := s.Writer(), s.Writer()
		each(func(n *sim.Node) { n.SetSpace(space) }, n...)
		write := func(w *sim.Writer, control bool, changeBytes int, payees ...format.Address) (saved bool) {
			return s.control(n[0], w, control, changeBytes, payees...)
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

func TestADesksControlWritesGoOnWithinItsAllowance(t *testing.T) {
	for _, space := range []lane.Space{lane.Low, lane.Exhausted} {
		s, n := five(t)
		desk := s.Desks(1)[0]
		s.want(s.control(n[0], desk, false, 8), "the desk joins")
		each(func(n *sim.Node) { n.SetSpace(space) }, n...)
		const tries, changeBytes = 12, 512 << 10
		s.want(!s.control(n[0], desk, false, 8), "a control write is marked")
		taken := 0
		for taken < tries && s.control(n[0], desk, true, changeBytes) {
			taken++
		}
		s.want(taken > 0, "a desk's large control writes are taken at every level")
		s.want(taken*changeBytes <= 4<<20, "they end with the allowance")
	}
}

func TestARevocationNeedsNoRoom(t *testing.T) {
	s, n := five(t)
	each(func(n *sim.Node) { n.SetSpace(lane.Exhausted) }, n...)
	s.Run(moment)
	s.want(s.revoke(n[0]).spread.Safe, "it is confirmed on full disks")
}

func TestOnLowDisksOnlyAMarkedClaimBeginsAChain(t *testing.T) {
	s, n := five(t)
	claim := func(space lane.Space, control bool) (granted bool) {
		each(func(n *sim.Node) { n.SetSpace(space) }, n...)
		_, granted = s.Await(s.Writer().Call(n[0], &wire.Claim{Claim: format.Claim{Counter: 1}, Control: control})).(*wire.Claimed)
		return granted
	}
	s.want(!claim(lane.Low, false), "a control write is marked")
	s.want(claim(lane.Low, true) && claim(lane.Critical, true), "a desk can begin to join")
	s.want(!claim(lane.Exhausted, true), "the last of the reserve is for consuming")
}
