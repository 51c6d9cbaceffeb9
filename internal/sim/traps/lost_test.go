package traps

import (
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestBrokenConnectionsToLivePeersAreNotCalledNoMajority(t *testing.T) {
	s, n := slowPeers(t)
	s.Offer(n[0], s.NewNote(s.Writer().Address, 0)) // which occupies them
	s.Run(2 * moment)
	call := s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	for range 2 * wire.DeclineAfter / time.Millisecond {
		for _, peer := range n[1:] {
			n[0].Steer(func(core *protocol.Core) { core.Lose(peer.ID) })
		}
		s.Run(time.Millisecond)
	}
	s.fails(call, wire.NotReady)
}

func TestPeersThatHadNoTimeToAnswerAreNotCalledNoMajority(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.Weather.Link.Least = 150 * time.Millisecond
	fetch := s.Writer().Call(n[0], &wire.Fetch{})
	s.Run(160 * time.Millisecond)
	for replica := range n[0].Core.Shards {
		n[0].Outrank(replica.ID, replica.Mine()+1<<32) // as when the shard moves to another node
	}
	s.fails(fetch, wire.NotReady)
}

// farCrowd is a crowd whose operators stand 20 ms apart in a line, and whose work is free.
func farCrowd(t *testing.T) *crowd {
	return newCrowd(t, func(operator int) sim.Hardware {
		return sim.Hardware{Place: time.Duration(operator) * 20 * time.Millisecond}
	})
}

func TestANodeThatMissedSomeOfABusyLaneIsSoonLevel(t *testing.T) {
	c := farCrowd(t)
	c.Weather.Fsync.Least = 10 * time.Millisecond
	c.nodes, c.to = c.N[:1], c.to[:1]
	c.offer(1000, 300*time.Millisecond)
	c.Cut(c.N[0], c.N[4])
	c.offer(1000, 50*time.Millisecond)
	c.Heal()
	c.offer(1000, 1500*time.Millisecond)
	before := c.Counts["Runs"]
	c.offer(1000, time.Second)
	if pages := c.Counts["Runs"] - before; pages > 0 {
		t.Errorf("it is still fetching: %d pages in a second", pages)
	}
}

func TestANodeThatMissedALittleOfEveryLaneNeedsFewRoundTrips(t *testing.T) {
	const shards, roundTrip = 512, 100 * time.Millisecond
	s := stage{scene.New(t, sim.Config{Shards: shards, Trace: io.Discard}), t}
	s.Trace = nil
	oneForEach := func() {
		notes := make([]format.Note, shards)
		for i := range notes {
			notes[i] = s.NewNote(s.NewKey().Address(), 0)
		}
		for _, n := range s.N[:4] {
			s.saved(s.Offer(n, notes...))
		}
	}
	s.N[4].Crash()
	oneForEach()
	s.Weather.Link.Least = roundTrip / 2
	s.N[4].Start()
	began := s.Now
	s.Run(time.Second + 2*roundTrip) // in which it compares every shard
	s.Until("it is level", func() bool { return s.N[4].Core.Health().Lag == 0 })
	if trips := (s.Now - began) / roundTrip; trips > 15 {
		t.Errorf("it took %d round trips", trips)
	}
}

func TestAWokenNodeLeavesAChainToItsNewOwner(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	s.Commit(n[1], desk, desk.Next(nil))
	n[4].Pause()
	stale := desk.Submit(n[4], desk.Next(nil))
	s.Run(3 * time.Second)
	terms := s.Counts["Prepare"]
	n[4].Resume()
	s.fails(stale, wire.NotReady)
	s.Run(time.Second)
	s.want(s.Counts["Prepare"] == terms, "it opens no term")
	s.Save(n[4], desk.Address)
}

func TestAReplicaThatIsBehindTakesNoChainFromALiveOwner(t *testing.T) {
	s, n := five(t)
	desk := s.Writer()
	slowPages, missed := s.noRepair(), s.Hold(sim.To(n[4]), sim.Is[*wire.Commit])
	s.Commit(n[0], desk, desk.Next(nil)) // which stays in its tail
	s.Run(moment)
	s.Cut(n[0], n[4])
	s.Commit(n[0], desk, desk.Next(nil))
	s.Run(moment)
	s.Heal()
	missed.Stop()
	terms := s.Counts["Prepare"]
	for range 5 * time.Second / moment {
		s.Commit(n[0], desk, desk.Next(nil))
		s.Run(moment)
	}
	s.want(s.Counts["Prepare"] == terms, "it opens no term")
	slowPages.Stop()
	s.Converge()
}

func TestANodeDoesNotBlameItsPeersForItsOwnFreeze(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.Weather.Link.Least = 50 * time.Millisecond
	call := s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	s.Run(moment)
	n[0].Pause()
	s.Run(ages)
	n[0].Resume()
	s.fails(call, wire.NotReady)
}

func TestANodeDoesNotBlameItsPeersForItsOwnDisk(t *testing.T) {
	s, n := five(t)
	s.Save(n[0], s.Writer().Address)
	n[0].StallDisk() // so no probe leaves
	s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	s.Run(2 * moment)
	s.fails(s.Offer(n[0], s.NewNote(s.Writer().Address, 0)), wire.NotReady)
}
