package host_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
)

// After a handover, the links to the old holder's other nodes end at the new holder's seed.
func TestPagesFlowToANodeThatAlsoGetsAnotherNodesMail(t *testing.T) {
	keys := []format.Key{format.GenerateKey(), format.GenerateKey()}
	net, err := format.NewNetwork("n", 1, []format.Operator{{Name: "a", Key: keys[0].Address()}, {Name: "b", Key: keys[1].Address()}})
	if err != nil {
		t.Fatal(err)
	}
	newHost := func(operator uint8) *host.Host {
		return host.New(net, keys[operator], wire.NodeID{Operator: operator}, new(disk.Disk), rand.New(rand.NewPCG(uint64(operator), 0)))
	}
	server, seed, gone := newHost(0), newHost(1), wire.NodeID{Operator: 1, Index: 1}
	exchange := func() {
		for _, pair := range [][2]*host.Host{{server, seed}, {seed, server}} {
			from, to := pair[0], pair[1]
			from.Advance(from.Now + 10*time.Millisecond)
			from.RunBackground()
			for _, letter := range from.Close().Peers {
				to.Hear(from.Self, letter.Envelope)
			}
			from.Synced()
		}
	}
	server.ServePage(gone, "what the old holder asked for", func() int { return 64 << 20 })
	exchange()

	const pages = 20
	served := 0
	for page := range pages {
		server.ServePage(seed.Self, page, func() int {
			served++
			return host.RoundBudget
		})
	}
	for range 10 * pages {
		exchange()
	}
	if served != pages {
		t.Errorf("%d of %d pages were served", served, pages)
	}
}
