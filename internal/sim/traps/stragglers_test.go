package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// withHeartbeats returns five operators of which the first owns a writer's chain.
func withHeartbeats(t *testing.T) (stage, []*sim.Node, *sim.Writer) {
	s, n := five(t)
	for _, node := range n {
		node.SetHardware(sim.Hardware{})
	}
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Run(moment)
	return s, n, w
}

func (s stage) head(n *sim.Node, w *sim.Writer) uint64 {
	s.t.Helper()
	return scene.Reply[*wire.History](s.Scene, w.Call(n, &wire.ReadChain{Partition: w.Address})).Head
}

func TestAnOwnerWithASlowDiskHoldsUpNoReader(t *testing.T) {
	s, n, w := withHeartbeats(t)
	n[0].StallDisk()
	s.Commit(n[0], w, w.Next(nil))
	s.want(s.head(n[1], w) == 2, "the others finish the tail")
}

func TestASlowOperatorHoldsUpNoPaymentOfADeadOwner(t *testing.T) {
	s, n, w := withHeartbeats(t)
	payee := s.Writer()
	payment := w.Next(nil, payee.Address)
	n[4].StallDisk()
	s.Hold(sim.Is[*wire.Append], sim.From(n[0]))
	s.Commit(n[0], w, payment)
	s.Run(2 * moment)
	n[0].Crash()
	for range 5 * time.Second / moment { // only a link that is in use has heartbeats
		for _, node := range n[1:4] {
			s.Offer(node, s.NewNote(w.Address, 0))
		}
		s.Run(moment)
	}
	s.waiting(n[1], payee, payment.Outputs...)
}

func TestCallsForASiblingThatHangsAreDeclined(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*sim.Node) }{
		"frozen":    {(*sim.Node).Pause, (*sim.Node).Resume},
		"slow disk": {(*sim.Node).StallDisk, (*sim.Node).ResumeDisk},
	} {
		t.Run(name, func(t *testing.T) {
			s, n, spare := pairs(t)
			for _, node := range s.All() {
				node.SetHardware(sim.Hardware{})
			}
			w := s.Writer()
			s.Save(spare[0], w.Address)
			s.Run(moment)
			s.Claim(spare[0], w)
			fault.begin(n[0])
			first := w.Call(spare[0], &wire.Claim{Claim: format.Claim{Counter: 2}})
			s.Run(wire.DoubtAfter / 2)
			s.want(len(first.Replies) == 1, "the call that finds it out is answered")
			s.fails(first, wire.InDoubt)
			s.Run(wire.DoubtAfter)
			s.fails(s.Offer(spare[0], s.NewNote(w.Address, 0)), wire.NotReady)
			fault.end(n[0])
			s.Run(time.Second)
			s.Save(spare[0], w.Address)
		})
	}
}

func TestALongPollAtASiblingIsNotTakenForAHang(t *testing.T) {
	s, _, spare := pairs(t)
	scene.Reply[*wire.Page](s.Scene, s.Writer().Call(spare[0], &wire.Fetch{Wait: true}))
}

func TestANodeThatIsCutOffLeavesNoForwardedWriteInDoubt(t *testing.T) {
	s, _, spare := pairs(t)
	w := s.Writer()
	s.Save(spare[0], w.Address)
	s.Isolate(spare[0])
	s.Run(time.Second)
	calls := []*sim.Call{s.Offer(spare[0], s.NewNote(w.Address, 0)), w.Submit(spare[0], w.Next(nil))}
	s.Run(time.Second)
	for _, call := range calls {
		s.want(len(call.Replies) == 1, "it is answered within a second")
		s.fails(call, wire.NotReady)
	}
}

func TestALateOwnerKeepsAChainThatNobodyReads(t *testing.T) {
	s, n, w := withHeartbeats(t)
	terms := s.Counts["Prepare"]
	n[0].StallDisk()
	s.Commit(n[0], w, w.Next(nil))
	for range 5 * time.Second / 2 / moment {
		for _, node := range n[1:] {
			s.Offer(node, s.NewNote(w.Address, 0))
		}
		s.Run(moment)
	}
	s.want(s.Counts["Prepare"] == terms, "no other term is opened")
}
