package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
)

// writable is one look, as by 'status' or a scrape of the metrics.
func (s stage) writable(n *sim.Node) bool {
	shards := -1
	n.Steer(func(core *protocol.Core) { shards = core.Writable().Len() })
	s.Until("the look", func() bool { return shards >= 0 })
	return shards > 0
}

func TestAnIdleNodeKnowsWhetherItReachesAMajority(t *testing.T) {
	s, n := five(t)
	for _, node := range n {
		s.Run(time.Minute) // a look probes, which must not help the next one
		s.want(s.writable(node), "an idle node reaches a majority")
	}

	s.Isolate(n[0])
	s.Run(5 * time.Second)
	s.want(!s.writable(n[0]), "it has noticed the cut")
	s.want(s.writable(n[1]), "the others still reach a majority")

	s.Run(time.Minute)
	s.Heal()
	s.Run(5 * time.Second)
	s.want(s.writable(n[0]), "it has noticed that the cut is mended")
}

func TestANodeThatStartedCutOffComparesOnceItIsNot(t *testing.T) {
	s, n := five(t)
	s.Isolate(n[4])
	n[4].Crash()
	note := s.Save(n[0], s.Writer().Address)
	n[4].Start()
	s.Run(ages)
	s.want(!n[4].Core.HasAll(), "it does not know what it has missed")

	slowPages := s.Hold(sim.Is[*wire.AskRuns])
	s.Heal()
	s.Run(5 * time.Second)
	s.want(s.writable(n[4]) && !n[4].Core.HasAll(), "it has a majority, and still lacks the note")
	slowPages.Release()
	s.Until("it has all", n[4].Core.HasAll)
	s.Run(moment)
	s.want(n[4].Durable.Holds(note.ID), "it is level")
}

func TestANodeThatWasCutOffCountsOnlyWithWhatItMissed(t *testing.T) {
	cuts := map[string]func(s stage, node, peer *sim.Node){
		"both ways": func(s stage, node, _ *sim.Node) { s.Isolate(node) },
		"inbound":   func(s stage, node, peer *sim.Node) { s.Cut(peer, node) },
		"outbound":  func(s stage, node, peer *sim.Node) { s.Cut(node, peer) },
	}
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.Run(time.Second)
			for _, peer := range n[:4] {
				cut(s, n[4], peer)
			}
			s.Run(ages)
			note := s.Save(n[0], s.NewKey().Address())
			s.Run(ages)
			slowPages := s.Hold(sim.Is[*wire.AskRuns])
			s.Heal()
			s.want(!s.RunUntil(5*time.Second, func() bool { return !n[4].Core.Voting() }), "it votes, and welcomes clients, all along")
			s.want(s.writable(n[4]) && !n[4].Durable.Holds(note.ID), "it has a majority, and still lacks the note")
			s.want(!n[4].Core.HasAll() && s.shaky(n[4]), "nobody counts on it yet")
			slowPages.Release()
			s.Until("it has all", n[4].Core.HasAll)
			s.Run(moment)
			s.want(n[4].Durable.Holds(note.ID) && !s.shaky(n[4]), "it counts again, with the note")
		})
	}
}

func (s stage) shaky(n *sim.Node) (shaky bool) {
	n.Steer(func(core *protocol.Core) { shaky = core.Stance().Shaky.Len() > 0 })
	return shaky
}

func TestAComparisonIsRepeatedIfTheNodeWasAwayDuringIt(t *testing.T) {
	for name, paused := range map[string]bool{"cut off": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			owner := s.NewKey().Address()
			n[4].Crash()
			first := s.Save(n[0], owner)
			s.Run(ages)
			firstPages := s.Hold(sim.Is[*wire.Runs], sim.To(n[4]))
			n[4].Start()
			s.Run(500 * time.Millisecond)
			laterPages := s.Hold(sim.Is[*wire.AskRuns], sim.From(n[4]))
			s.Isolate(n[4])
			if paused {
				n[4].Pause()
			}
			s.Run(ages)
			second := s.Save(n[1], owner)
			s.Run(ages)
			s.Heal()
			firstPages.Release()
			if paused {
				n[4].Resume()
			}
			s.Run(5 * time.Second)
			s.want(n[4].Durable.Holds(first.ID) && !n[4].Durable.Holds(second.ID), "it has only what was listed at its start")
			s.want(!n[4].Core.HasAll(), "nobody counts on it yet")
			laterPages.Release()
			s.Until("it has all", n[4].Core.HasAll)
		})
	}
}
