package cluster

import (
	"slices"
	"testing"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A sibling's empty claim takes a node out of the table while it still has the only copy.
func TestANodeHasRetiredOnlyOnItsOwnWord(t *testing.T) {
	network := try.Value(format.NewNetwork("test", 4, []format.Operator{{Key: format.GenerateKey().Address()}}))
	c := &Cluster{peers: peer.New(t.Context(), peer.Config{Network: network}), changed: pause.NewSignal(), members: map[uint32]placement.Member{}}
	c.planner.Table = placement.First(4, 1)
	g := &siblings{Cluster: c, known: map[uint32]string{}, emptied: map[uint32]bool{}}
	for index, emptied := range []bool{1: false, 2: true} {
		card := &memberCard{Member: placement.Member{Retiring: true}, Emptied: emptied}
		g.NotifyUpdate(&memberlist.Node{Name: nameOf(uint32(index)), Meta: codec.Encode(card)})
	}
	if retired := g.retired(); !slices.Equal(retired, []uint32{2}) {
		t.Errorf("these count as retired: %v", retired)
	}
	g.NotifyLeave(&memberlist.Node{Name: nameOf(1)})
	g.NotifyLeave(&memberlist.Node{Name: nameOf(2)})
	if g.known[1] == "" || g.known[2] != "" {
		t.Errorf("once both have died, these are known: %v", g.known)
	}
}
