package node_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestAnOldClientSendsAndReadsButWritesNoChain(t *testing.T) {
	r := newRig(t, oneEach)
	key, hello := format.GenerateKey(), r.hello(r.token(1000), nil)
	hello.Version = 1
	old := r.first(0).greet(nil, hello)
	old.challenge = as[*wire.Welcome](r, old.next()).Challenge

	as[*wire.Receipts](r, old.send(r.note(key, 8)))
	if page := as[*wire.Page](r, old.insist(old.login(key), &wire.Fetch{})); len(page.Runs) != 1 {
		t.Fatalf("fetched %d runs, not 1", len(page.Runs))
	}
	r.refused(old.call(old.login(key), &wire.Claim{Claim: firstClaim}), wire.Denied, "must be upgraded")
	r.first(0).open().claim(key) // as if the old client had claimed before the node's upgrade
	r.refused(old.submit(key, r.transition(key, key)), wire.Denied, "must be upgraded")
}

func TestANodeOfAnotherVersionIsToldSo(t *testing.T) {
	r := newRig(t, oneEach, alone)
	for _, version := range []uint8{wire.PeerVersion - 1, wire.PeerVersion + 1} {
		hello := r.hello(nil, &wire.Peer{NodeID: wire.NodeID{Operator: 1}})
		hello.Version = version
		r.refused(r.first(0).greet(tlsKey(r.Keys[1]), hello).next(), wire.Invalid, "of the nodes' protocol")
	}
}
