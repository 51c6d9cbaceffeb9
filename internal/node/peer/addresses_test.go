package peer

import (
	"context"
	"errors"
	"net"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestMailReturnsToTheTwinThatStaysConnected(t *testing.T) {
	p, id := &Peers{book: addressBook{addresses: map[wire.NodeID]string{}}}, wire.NodeID{Index: 1}
	p.greet(id, "replacement:1")
	p.part(p.greet(id, "woken:1"))
	if addr := p.Address(id); addr != "replacement:1" {
		t.Fatalf("its mail goes to %s", addr)
	}
}

// After two nodes have swapped addresses, a sibling's old word would send each one's mail to the other, which has the same key.
func TestANodesOwnWordOnItsAddressOutweighsHearsay(t *testing.T) {
	p, id := &Peers{book: addressBook{addresses: map[wire.NodeID]string{}}}, wire.NodeID{Index: 1}
	caller := p.greet(id, "new:1")
	p.Learn(id, "old:1")
	if addr := p.Address(id); addr != "new:1" {
		t.Fatalf("while it is connected, its mail goes to %s", addr)
	}
	p.part(caller)
	p.Learn(id, "newer:1")
	if addr := p.Address(id); addr != "newer:1" {
		t.Fatalf("afterwards its mail goes to %s", addr)
	}
}

func TestATwinThatCannotBeReachedGetsNoTurnAtTheMail(t *testing.T) {
	network, err := format.NewNetwork("n", 1, []format.Operator{{Name: "only", Key: format.GenerateKey().Address()}})
	if err != nil {
		t.Fatal(err)
	}
	blocked := func(context.Context, int, string) (net.Conn, error) { return nil, errors.New("blocked") }
	p, id := New(t.Context(), Config{Network: network, Dial: blocked}), wire.NodeID{Index: 1}
	deaf := p.greet(id, "deaf:1")
	p.greet(id, "replacement:1")
	p.offerTurn(deaf)
	if addr := p.Address(id); addr != "replacement:1" {
		t.Fatalf("its mail goes to %s", addr)
	}
}

func TestAnOldHoldersAddressDoesNotOutlastItsConnections(t *testing.T) {
	p, id := &Peers{book: addressBook{addresses: map[wire.NodeID]string{}}}, wire.NodeID{Operator: 2, Index: 7}
	asSeed, byNumber := p.greet(id, "old:1"), p.greet(id, "old:1")
	p.forgetNodesOf(id.Operator)
	p.part(asSeed)
	p.part(byNumber)
	if addr := p.Address(id); addr != "" {
		t.Fatalf("the seat's mail goes to %s, and not to its seeds", addr)
	}
}
