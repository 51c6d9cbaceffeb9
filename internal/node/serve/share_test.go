package serve

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/front"
)

func TestATokenPaysForApprovalsAndForTheAccountsThatItShows(t *testing.T) {
	key := format.GenerateKey()
	net, err := format.NewNetwork("n", 1, []format.Operator{{Key: key.Address()}})
	if err != nil {
		t.Fatal(err)
	}
	narrow := &format.Account{Partitions: []format.Address{key.Address()}}
	amendment := format.Amendment{Proposal: *narrow.Propose(), Approvals: make([]format.Approval, 500)}
	if got := units(&wire.Submit{Transition: amendment.Transition(net)}); got < 500 {
		t.Errorf("500 approvals cost %d units", got)
	}
	proved := narrow.With(format.Roster{Version: 1}, format.Stretch{Headers: make([]format.Header, 1024)})
	for _, request := range []codec.Value{&wire.Close{Account: *proved}, &wire.ReadRoot{Account: *proved}} {
		if got, bytes := units(request), len(codec.Encode(request)); got < bytes/front.UnitBytes {
			t.Errorf("a %T of %d bytes costs %d units", request, bytes, got)
		}
	}
}
