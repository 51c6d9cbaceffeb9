package traps

import (
	"maps"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func TestACrampedNodeFetchesTheHistoryThatItMissed(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[4].Archive.Cramped = true
	n[4].Crash()
	p.grow(p.owner, 6)
	p.Run(ages)
	n[4].Start()
	p.untilVoting(n[4])
	p.Run(ages)
	p.want(p.Counts["base for dropped history"] > 0, "it has skipped")
	p.want(n[4].Core.Archive().Owed == 0, "it has its history back")
	p.remembers(n[4])
}

func TestAnHeirAdoptsNoPackThatWasCopiedInPart(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	heir.Archive.Files = maps.Clone(n[0].Archive.Files)
	for name, data := range heir.Archive.Files {
		if strings.HasSuffix(name, ".pack") {
			heir.Archive.Files[name] = data[:len(data)/2]
		}
	}
	move(n[0], heir)
	p.untilVoting(heir)
	archivesDown(true, n...)
	p.remembers(heir)
}

func TestASlowChainDoesNotKeepTheOthersFromBeingMended(t *testing.T) {
	const chains = 40 // more than are fetched at once
	p, n := withPast(t, sim.Config{})
	for range chains - 1 {
		w := p.Writer()
		for range 4 {
			p.Commit(n[0], w, w.Next(nil))
		}
	}
	p.Run(ages)
	asked := map[format.Address]bool{}
	var slow format.Address
	p.Hold(sim.From(n[0]), sim.Is[*wire.AskPast], func(packet sim.Packet) bool {
		name := packet.Message.Body.(*wire.AskPast).Partition
		if len(asked) == 0 {
			slow = name
		}
		asked[name] = true
		return name == slow
	})
	others := p.Hold(sim.From(n[0]), sim.Is[*wire.AskPast])
	n[0].Archive.Files = sim.Files{}
	p.Until("it asks for its history", func() bool { return len(asked) > 0 })
	p.Run(2 * hotWindow)
	owed := n[0].Core.Archive().Owed
	p.want(len(asked) < owed, "some chains wait for a place, and a pass is due")
	others.Release()
	p.Run(hotWindow)
	p.want(len(asked) == owed, "they are asked for while the slow one is still out")
}
