package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAWalletSpendsAllThatOneDeskOwesItPast64Bits(t *testing.T) {
	const tenCoins, payments = 10_000_000_000_000_000_000, 4
	tr, wallet, shop := newTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	desk := tr.desks[0]
	for range payments {
		tr.sendFrom(tr.bank, usd(desk, tenCoins))
		tr.receive(desk, 1)
		tr.pay(desk, usd(wallet, tenCoins))
		tr.receive(wallet, 1)
	}
	for i := range payments {
		tr.pay(wallet, usd(shop, tenCoins))
		tr.eventually("the payment is on its way", func() bool {
			tr.receive(desk, 0)
			return len(tr.inbox(shop, 0)) > 0
		})
		if note := tr.receive(shop, 1)[0]; note.Discarded != "" {
			t.Fatalf("payment %d was not credited: %s", i+1, note.Discarded)
		}
	}
	tr.expectBalance(wallet, 0)
}
