package traps

import (
	"maps"
	"strings"
	"testing"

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
