package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// pageEnd checks the page from a number, and returns its last one.
func (p past) pageEnd(n *sim.Node, from uint64) uint64 {
	p.t.Helper()
	page := scene.Reply[*wire.History](p.Scene, p.readChain(n, from))
	p.want(page.Stretch.Verify(p.Net, p.owner.Address) == nil && len(page.Changes) == len(page.Stretch.Headers), "the page is whole")
	for i, change := range page.Changes {
		p.want(slices.Equal(change, p.Oracle.Committed(p.owner.Address, from+uint64(i)).Change), "each change is in its place")
	}
	return page.Stretch.Certificate.Number
}

func TestAQuietChainsPastTakesFewRoundTrips(t *testing.T) {
	const old = 200
	p, n := withPast(t, sim.Config{})
	p.grow(p.owner, old)
	p.untilCold(p.owner, old)
	alone, pages := p.pageEnd(n[0], 1), 0
	for from := uint64(1); from <= old; pages++ {
		from = p.pageEnd(n[0], from) + 1
	}
	p.want(alone <= old/20, "the chain is in many blocks")
	p.want(pages <= 7, "a reader that goes on gets many blocks in a page")
	p.want(p.pageEnd(n[0], 1) == alone, "one that looks up a transition gets one block")
}

func TestAPageJoinsNoBlocksOnceTheArchiveHasMadeItLate(t *testing.T) {
	const old, delay, late = 40, 1900 * time.Millisecond, wire.DoubtAfter / 5
	p, n := withPast(t, sim.Config{})
	p.grow(p.owner, old)
	p.untilCold(p.owner, old)
	from := p.pageEnd(n[0], 1) + 1
	joined, alone := p.pageEnd(n[0], from), p.pageEnd(n[0], from)
	p.want(joined > alone, "a quick archive gives a reader that goes on several blocks")
	for range 200 {
		slowArchives(0, n[0])
		p.pageEnd(n[0], 1)
		slowArchives(delay, n[0])
		began := p.Now
		if end := p.pageEnd(n[0], from); p.Now-began > delay/2+late { // at most half of the delay comes after the read
			p.want(end == alone, "a late page has one block")
			return
		}
	}
	t.Fatal("no page was late")
}
