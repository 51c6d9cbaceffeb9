package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletRecallsWhatADeskPassedOnAfterTheUpgrade(t *testing.T) {
	t.Run("Go", func(t *testing.T) { recallPassedOn(t, false) })
	t.Run("TypeScript", func(t *testing.T) { recallPassedOn(t, true) })
}

func recallPassedOn(t *testing.T, byDevice bool) {
	tr, lost := newBareTreasury(newWorld(t, withWeb), 1), client.GenerateKey()
	desk := tr.desks[0]
	wallet := tr.earlierWallet(desk)
	x := tr.extendAsEarlier(wallet, func(x *format.Transition, change *ledger.Change) {
		tr.addEarlierOutput(x, change, wallet, wallet.Seed(), desk, 40, client.Route{PassTo: new(lost.Address())})
		change.Payouts = []ledger.Payout{{Key: client.DigestOfID(tr.Network, "gift"), Note: x.Outputs[0].ID}}
	})
	leg := client.Leg{Part: client.Part{Via: desk.Address(), Amount: 40, NoteID: x.Outputs[0].ID}, To: lost.Address(), Number: x.Number, Saved: true}
	awaitFate := func(want client.Fate) {
		tr.eventually("the gift is "+string(want), func() bool {
			legs := []client.Leg{leg}
			try.OK(t, tr.client.Trace(t.Context(), wallet, 0, legs))
			return legs[0].Fate == want
		})
	}
	tr.inbox(desk, 1)
	tr.addTellers(func(r *client.Roster) { r.Tellers.ClaimSeconds = 1 })
	tr.expectAccount(wallet, 60, desk)
	awaitFate(client.Unclaimed)

	if _, err := tr.device(wallet).Recall(t.Context(), "gift"); err == nil || !strings.Contains(err.Error(), "state folder that paid") {
		t.Errorf("another folder's recall gave %v", err)
	}
	recall := func() client.Result {
		phone := tr.device(wallet)
		try.OK(t, phone.ShowLegs("gift", leg))
		return result(phone.Recall(t.Context(), "gift"))
	}
	time.Sleep(time.Second) // the period for claiming
	if byDevice {
		got := tr.newDevice().call("recallPart", wallet, fmt.Sprint(leg.Via, " ", leg.NoteID), usd(lost, 40))
		if got.Fates[0] != client.Unclaimed {
			t.Errorf("TypeScript called it %s", got.Fates[0])
		}
		tr.expectAccount(wallet, 100)
	}
	for range 2 {
		expect(t, recall(), client.Saved)
		tr.expectAccount(wallet, 100)
		awaitFate(client.Returned)
	}
}
