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

func TestAPassedOnPaymentStaysWithAWalletThatHasNotUpgraded(t *testing.T) {
	t.Run("Go", func(t *testing.T) { recallPassedOn(t, false) })
	t.Run("TypeScript", func(t *testing.T) { recallPassedOn(t, true) })
}

func recallPassedOn(t *testing.T, byDevice bool) {
	tr, payee := newBareTreasury(newWorld(t, withWeb), 1), client.GenerateKey() // to a teller, such a wallet looks unused
	desk := tr.desks[0]
	wallet := tr.earlierWallet(desk)
	x := tr.extendAsEarlier(wallet, func(x *format.Transition, change *ledger.Change) {
		tr.addEarlierOutput(x, change, wallet, wallet.Seed(), desk, 40, client.Route{PassTo: new(payee.Address())})
		change.Payouts = []ledger.Payout{{Key: client.DigestOfID(tr.Network, "gift"), Note: x.Outputs[0].ID}}
	})
	leg := client.Leg{Part: client.Part{Via: desk.Address(), Amount: 40, NoteID: x.Outputs[0].ID}, To: payee.Address(), Number: x.Number, Saved: true}
	tr.inbox(desk, 1)
	tr.addTellers(func(r *client.Roster) { r.Tellers.ClaimSeconds = 1 })
	tr.expectAccount(wallet, 60, desk)
	tr.eventually("the gift is credited", func() bool {
		return tr.tellerWriters[0].State().Balances.Of("USD").Add(tr.tellerWriters[1].State().Balances.Of("USD")).Equals64(100)
	})
	time.Sleep(time.Second) // the period for claiming

	var fate client.Fate
	if byDevice {
		got := tr.newDevice().ask("recallPart", wallet, fmt.Sprint(leg.Via, " ", leg.NoteID), usd(payee, 40))
		if !strings.Contains(got.Rejected, "only a payment from an account") {
			t.Fatalf("the recall gave %+v", got)
		}
		fate = got.Fates[0]
	} else {
		phone, legs := tr.device(wallet), []client.Leg{leg}
		try.OK(t, phone.ShowLegs("gift", leg))
		expect(t, result(phone.Recall(t.Context(), "gift")), client.Refused, client.ErrClaimed)
		try.OK(t, tr.client.Trace(t.Context(), wallet, 0, legs))
		fate = legs[0].Fate
	}
	if fate != client.Arrived {
		t.Errorf("its fate is %s", fate)
	}
	tr.awaitUSD(payee, 40)
}
