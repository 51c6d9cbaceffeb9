package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARepeatThatJoinsAnEarlierReleasesUncommittedPaymentHasNoRef(t *testing.T) {
	tr, options := newBareTreasury(newWorld(t), 2), client.WriterOptions{State: t.TempDir()}
	desk, shop := tr.desks[0], tr.desks[1]
	killed := tr.open(tr.client, desk, options)
	try.OK(t, killed.Claim(t.Context()))
	x := tr.extendAsEarlier(desk, func(x *format.Transition, change *ledger.Change) {
		tr.addEarlierOutput(x, change, desk, seal.OutputKey{}, shop, 7, client.Route{})
	})
	paid := client.Outgoing{ID: "late", NoteID: x.Outputs[0].ID, Payment: usd(shop, 7)}
	try.OK(t, killed.LeaveUncommitted(x, paid), killed.Close())

	repeat := try.Value(tr.open(tr.client, desk, options).Pay(t.Context(), paid.ID, paid.Payment))
	if repeat.NoteID != paid.NoteID || repeat.Ref != (client.Ref{}) {
		t.Errorf("the repeat has the note %v and the ref %v", repeat.NoteID, repeat.Ref)
	}
}
