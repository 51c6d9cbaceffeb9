package peer

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestMailReturnsToTheTwinThatStaysConnected(t *testing.T) {
	p, id := &Peers{book: addressBook{addresses: map[wire.NodeID]string{}}}, wire.NodeID{Index: 1}
	p.greet(id, "replacement:1")
	wokenEnds := p.greet(id, "woken:1")
	wokenEnds()
	if addr := p.Address(id); addr != "replacement:1" {
		t.Fatalf("its mail goes to %s", addr)
	}
}
