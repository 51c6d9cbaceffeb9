package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim"
)

// A node's loops share its archive, so most packs there are in no one loop's list.
func TestAnHeirDoesNotReadAllThatItsMatesHaveArchived(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	matesPack := pack.Open(nil, p.Net, 0).Name(pack.ID{1})
	heir.Archive.Files[matesPack] = make([]byte, 100)
	heir.Archive.OnRead = func(name string) { p.want(name != matesPack, "it leaves that pack alone") }
	move(n[0], heir)
	p.untilVoting(heir)
	p.Run(ages)
	p.untilOwing(false, heir)
	p.remembers(heir)
}
