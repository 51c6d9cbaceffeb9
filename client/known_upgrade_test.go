package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each of these passes while its bug of docs/known-issues.md is there.

// No total is final unless every member vouches.
func TestKnownNobodyVouchesForAnUnpaidDeskThatWasListedBeforeTellers(t *testing.T) {
	tr, listed := newBareTreasury(newWorld(t), 3), client.GenerateKey()
	elder := client.GenerateKey()
	tr.account = tr.amend(func(r *client.Roster) { r.Joined = append(r.Joined, elder.Address(), listed.Address()) }, tr.desks...)
	tr.joinAsElder(elder, tr.account)
	tr.addTellers()
	root := &client.Root{Account: tr.account.ID(tr.Network), Leaves: []client.Leaf{{Partition: listed.Address()}}}
	if slices.Contains(try.Value(tr.client.Unjoined(t.Context(), tr.account, root)), listed.Address()) {
		t.Error("the known issue may be gone")
	}
}

func TestKnownAnEarlierPaymentThatAWalletHasIsCalledConsumed(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	paid := tr.payOwed(desk, wallet, 7, client.Route{}).route.Returns
	tr.inbox(wallet, 1)
	tr.addTellers()
	tr.expectAccount(wallet, 7, desk)
	tr.receive(wallet, 0)
	legs := []client.Leg{{Part: client.Part{Via: wallet.Address(), Amount: 7, NoteID: paid.Note}, To: wallet.Address(), Number: paid.Number, Saved: true}}
	tr.eventually("the fate", func() bool {
		try.OK(t, tr.client.Trace(t.Context(), desk, 0, legs))
		return legs[0].Fate != client.Waiting
	})
	if legs[0].Fate != client.Consumed {
		t.Errorf("its fate is %s, so the known issue may be gone", legs[0].Fate)
	}
}
