package client_test

import (
	"slices"
	"strings"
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

func TestKnownTypeScriptsHistoryLacksWhatWasSweptToAnUnopenedAccount(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t, withWeb), 1), client.GenerateKey()
	tr.payOwed(tr.desks[0], wallet, 100, client.Route{})
	tr.inbox(wallet, 1)
	tr.addTellers()
	tr.receive(tr.desks[0], 0)
	tr.eventually("the sweep", func() bool {
		return tr.tellerWriters[0].State().Balances.Of("USD").Add(tr.tellerWriters[1].State().Balances.Of("USD")).Equals64(100)
	})
	phone := tr.newDevice()
	tr.eventually("the balance", func() bool { return phone.call("balance", wallet, "", client.Payment{}).USD == 100 })
	phone.call("collect", wallet, "", client.Payment{})
	for _, entry := range phone.call("history", wallet, "", client.Payment{}).Entries {
		if !strings.HasPrefix(entry, "uncredited ") {
			t.Errorf("TypeScript reads %q, so the known issue may be gone", entry)
		}
	}
}
