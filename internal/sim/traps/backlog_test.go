package traps

import (
	"io"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestAWideAccountsBacklogIsFoldedWithoutReadingIt(t *testing.T) {
	const trading, each = 24, 160
	s := stage{scene.New(t, sim.Config{Operators: 1, Nodes: 2, Trace: io.Discard}), t}
	n, desks := s.N, s.Desks(format.MaxPartitions)
	home := s.Net.ShardOf(desks[0].Account.ID(s.Net))
	desks = slices.DeleteFunc(desks, func(desk *sim.Writer) bool { return s.Net.ShardOf(desk.Address) == home })[:trading]
	outage := s.Hold(sim.Is[*wire.AskHeaders])
	for i, desk := range desks {
		paid := s.Fetch(n[0], desk.Client) // so each desk's whole chain rests on the end of the one before
		for range each - 1 {
			s.Commit(n[0], desk, desk.Next(paid))
			paid = nil
		}
		s.Commit(n[0], desk, desk.Next(nil, desks[(i+1)%trading].Address))
		s.Run(moment)
	}
	outage.Stop()

	read := 0
	s.Hold(sim.Is[*wire.Headers], func(p sim.Packet) bool {
		read += len(p.Body.(*wire.Headers).Stretch.Headers)
		return false
	})
	s.Run(ages)
	s.want(s.Root(n[0], desks[0]).Height() == trading*each, "the root has caught up")
	s.want(read > 0 && read*8*format.MaxPartitions <= 16<<20, "the marks that were read for that fit in one fold's budget")
}
