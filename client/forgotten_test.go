package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARecoveredDeskPaysNoBankAsAWalletForWantOfAList(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	key := try.Value(tr.client.Recover(t.Context(), tr.protect(tr.desks[0])))
	writer := tr.open(tr.client, key, client.WriterOptions{})
	expect(t, result(writer.Pay(t.Context(), "too early", usd(tr.bank, 100))), client.Refused)
	try.Value(writer.Pay(t.Context(), "wages", usd(client.GenerateKey(), 7)))
	tr.list(key, tr.bank)
	tr.pay(key, usd(tr.bank, 100))
	if got := tr.inbox(tr.bank, 1)[0]; got.Kind != client.KindTransfer || got.Amount != 100 {
		t.Errorf("the bank got %+v, and no payout", got)
	}
}
