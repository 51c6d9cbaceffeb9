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
