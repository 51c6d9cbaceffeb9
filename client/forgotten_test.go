package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARecoveredDeskOwesItsBankNothingForWantOfAList(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	key := try.Value(tr.client.Recover(t.Context(), tr.protect(tr.desks[0])))
	writer := tr.open(tr.client, key, client.WriterOptions{})
	expect(t, result(writer.Pay(t.Context(), "too early", usd(tr.bank, 100))), client.Refused)
	try.Value(writer.Pay(t.Context(), "wages", usd(client.GenerateKey(), 7)))
	tr.list(key, tr.bank)
	tr.pay(key, usd(tr.bank, 100))
	tr.expectOwed(key, 7)
}
