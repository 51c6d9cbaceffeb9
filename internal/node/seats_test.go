package node_test

import (
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/access"
)

// ownNetwork keeps a node from sharing what it learns with the others in the process.
func ownNetwork(c *node.Config) { c.Network = c.Network.AsFounded() }

// successor returns a node at a new address, to which operators 0 to 2 have handed a seat. It has not been started.
func (r *rig) successor(seat int) *machine {
	m := r.add(seat)
	alone(&m.Config)
	m.Key, m.Index = format.GenerateKey(), 0
	h := format.Handover{Generation: 1, Seat: uint8(seat), Holder: format.Operator{Name: "successor", Key: m.Key.Address(), Seeds: []string{m.Listen}}}
	for _, signer := range r.Keys[:3] {
		h.Sign(m.Network, signer)
	}
	r.ok(m.Network.Adopt(h))
	return m
}

// dismiss stops the nodes of a seat's old holder, which may have stopped by themselves, and takes them out of the rig.
func (r *rig) dismiss(seat, nodes int) {
	for _, old := range r.Nodes[seat][:nodes] {
		old.Stop()
		if err := old.Err(); err != nil && !strings.Contains(err.Error(), "has been replaced") {
			r.Errorf("the old holder ended with: %v", err)
		}
	}
	r.Nodes[seat] = r.Nodes[seat][nodes:]
}

func TestANodeThatWasDownThroughAHandoverVotesWithTheNewHolder(t *testing.T) {
	r := newRig(t, []int{1, 1, 1, 1, 3}, ownNetwork)
	p := r.newPost()
	r.Stop(3)
	next := r.successor(4)
	if err := node.Init(next.Config, 1); err == nil {
		t.Fatal("a later holder made a first disk")
	}
	p.during(func() {
		next.Start()
		next.awaitLog("msg=voting")
	})
	r.dismiss(4, 3)

	r.Stop(0, 1, 2)
	ownNetwork(&r.first(0).Config) // so that only its data folder can tell it
	r.Stop(4)
	r.Restart(0)
	r.await("operator 0 recalls the handover", func() bool { return r.first(0).Network.Generation() == 1 })
	r.Restart(3, 4)
	p.send()
	p.expectAll(0, 3, 4)
}

func TestANodeThatWasReplacedWhileDownIsToldAndStops(t *testing.T) {
	r := newRig(t, oneEach, ownNetwork)
	old := r.first(4)
	r.Stop(4)
	next := r.successor(4)
	next.Start()
	next.awaitLog("msg=voting")
	old.Start()
	old.awaitLog("a peer turns this node away")
	r.await("the old holder ends", func() bool { return !old.Running() })
	if old.Err() == nil || !strings.Contains(old.Err().Error(), `gave seat 4 to "successor"`) {
		t.Errorf("it ended with: %v", old.Err())
	}
	r.dismiss(4, 1)
}

func TestAReplacedKeyIsShutOut(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	old, m := r.Keys[4], r.first(0)
	revokeAt := func(at *machine, token format.Token) {
		r.await("all have saved the revocation", func() bool {
			spread, err := at.admin().Revoke(t.Context(), access.Sign(r.net, at.Key, access.NameOf(&token)))
			return err == nil && len(spread.Unconfirmed) == 0
		})
	}
	issuer, holder, expires := format.GenerateKey(), format.GenerateKey().Address(), format.ExpiryAt(time.Now().Add(time.Hour))
	signUp := func(operator format.Key, net *format.Network) format.Token {
		delegation := format.Delegate(net, operator, issuer.Address(), 9, expires)
		return delegation.Issue(net, issuer, holder, expires)
	}
	revokeAt(r.first(4), signUp(old, r.net))
	lapsing := format.IssueToken(r.net, old, 9)
	customer, peer, elder := m.openWith(&lapsing), m.pose(wire.NodeID{Operator: 4, Index: 7}), m.open()

	next := r.successor(4)
	next.Start()
	r.refused(customer.next(), wire.Denied, "has been replaced")
	peer.awaitEnd()
	r.refused(m.pose(wire.NodeID{Operator: 4}).next(), wire.Denied, "operator's key")
	r.refused(m.greet(nil, r.hello(&lapsing, nil)).next(), wire.Denied, "has been replaced")
	as[*wire.Pong](r, elder.call(nil, &wire.Ping{})) // a client that has not asked is told nothing new
	r.dismiss(4, 1)

	fresh := format.IssueToken(next.Network, next.Key, 9)
	m.openWith(&fresh)
	revokeAt(next, fresh)
	r.refused(m.greet(nil, r.hello(&fresh, nil)).next(), wire.Denied, "revoked")
	renewed := signUp(next.Key, next.Network)
	for _, at := range []*machine{m, next} { // the successor's list is whole, since its peers confirmed the same
		r.refused(at.greet(nil, r.hello(&renewed, nil)).next(), wire.Denied, "revoked")
	}
	if _, err := client.New(next.Network, lapsing, client.Options{}); err == nil {
		t.Error("a client took a lapsed token")
	}
}
