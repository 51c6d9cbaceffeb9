package cluster

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/testnet/try"
)

// After a handover the old holder's nodes are gone, and only the seed leads to the new one.
func TestAnOperatorWithOneSeedIsAskedThereToo(t *testing.T) {
	network := try.Value(format.NewNetwork("test", 1, []format.Operator{{Key: format.GenerateKey().Address(), Seeds: []string{"seed:1"}}}))
	c := &Cluster{Config: Config{Network: network}, peers: peer.New(t.Context(), peer.Config{Network: network})}
	const last = 7
	f := foreign{homes: []uint32{last}}
	for addr, elsewhere := range map[string]bool{"gone:1": true, "seed:1": false, "": false} {
		c.peers.Learn(wire.NodeID{Index: last}, addr)
		asked := map[uint32]bool{}
		for range 1000 {
			asked[f.anyNode(nil, c.anySeed(0, last))] = true
		}
		if !asked[last] || asked[peer.Seed(0)] != elsewhere {
			t.Errorf("with its last node at %q, these are asked: %v", addr, asked)
		}
	}
}

func TestANodeWithNoLayoutStaysTheContactWhileItAnswers(t *testing.T) {
	f := foreign{unanswered: 1}
	f.noteGuess(7)
	for _, want := range []uint32{7, peer.Seed(1)} {
		f.turnTo(peer.Seed(1))
		if f.contact != want {
			t.Fatalf("the contact is %d, and not %d", f.contact, want)
		}
	}
}
