package node_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestAClientOfAnotherVersionIsToldWhichSideToUpgrade(t *testing.T) {
	r := newRig(t, oneEach, alone)
	for version, advice := range map[uint8]string{1: "this program is too old", 2: "this program is too old", wire.ClientVersion + 1: "its operator must upgrade it"} {
		hello := r.hello(r.token(1000), nil)
		hello.Version = version
		r.refused(r.first(0).greet(nil, hello).next(), wire.Invalid, advice)
	}
}

func TestANodeOfAnotherVersionIsToldSo(t *testing.T) {
	r := newRig(t, oneEach, alone)
	for _, version := range []uint8{wire.PeerVersion - 1, wire.PeerVersion + 1} {
		hello := r.hello(nil, &wire.Peer{NodeID: wire.NodeID{Operator: 1}})
		hello.Version = version
		r.refused(r.first(0).greet(tlsKey(r.Keys[1]), hello).next(), wire.Invalid, "of the nodes' protocol")
	}
}
