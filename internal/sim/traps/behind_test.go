package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A node that took on every shard's page at once would spend its loop on looking them over, and never catch up.
func TestAWipedNodeWaitsForOnlySoManyChainsAtOnce(t *testing.T) {
	try.Long(t)
	const chains = 6000
	s := stage{scene.New(t, sim.Config{Shards: 512}), t}
	s.Trace = nil // it would take longer than the test
	for range chains {
		w := s.Writer()
		s.Commit(s.N[0], w, w.Next(nil))
	}
	s.Run(ages)
	wiped, listed := s.N[4], map[format.Address]bool{}
	s.watch(func(p sim.Packet) {
		if page, ok := p.Body.(*wire.Feed); ok && p.From == s.N[0] && p.To == wiped {
			for _, c := range page.Chains {
				listed[c.Tail.Partition] = true
			}
		}
	})
	slowChains := s.Hold(sim.Is[*wire.AskChain])
	wiped.Wipe()
	wiped.Start()
	s.Run(wire.DoubtAfter - moment)
	s.want(len(listed) > 0 && len(listed) < chains/2, "it asks for no more pages while it waits for many chains")
	slowChains.Release()
	s.untilVoting(wiped)
}

func TestALaggingNodeServesAgainThoughAPeerSendsItNoPages(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	n[4].Crash()
	for range 1000 {
		s.Save(n[0], s.NewKey().Address())
	}
	s.Hold(func(p sim.Packet) bool { return sim.Is[*wire.Runs](p) && p.From == n[0] })
	slowPages := s.Hold(sim.Is[*wire.Runs])
	n[4].Start()
	s.Save(n[0], owner.Address)
	s.Run(time.Second)
	slowPages.Release()
	s.Until("it is level", n[4].Core.Level)
	s.Save(n[4], owner.Address)
}

func TestNotesForABusySiblingAreDeclinedWithoutTroublingIt(t *testing.T) {
	s, n, spare := pairs(t)
	to, forwarded := s.NewKey().Address(), 0
	s.Save(spare[0], to)
	for _, peer := range n[1:] {
		peer.StallDisk()
	}
	busy := func() bool {
		call := s.Offer(spare[0], s.NewNote(to, 64<<10))
		s.Run(5 * time.Millisecond)
		if len(call.Replies) == 0 {
			return false
		}
		problem, declined := call.Replies[0].(*wire.Problem)
		return declined && problem.Reason == wire.Overloaded
	}
	for i := 0; !busy(); i++ {
		s.want(i < 100, "the sibling says that it is busy")
	}
	s.watch(func(p sim.Packet) {
		if sim.Is[*wire.Forward](p) {
			forwarded++
		}
	})
	s.want(busy() && forwarded == 0, "the next note is declined on the spot")
}
