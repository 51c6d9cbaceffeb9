package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskThatCanGiveNoOrderGetsWhatItWasPaidAsAWallet(t *testing.T) {
	for _, why := range []string{"recovered", "no tellers in its network file"} {
		t.Run(why, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 2)
			key, c := tr.paidWallet(333), tr.client
			tr.awaitUSD(key, 333) // which opens its account
			joining := tr.open(c, key, client.WriterOptions{Account: tr.add(key)})
			expect(t, result(joining.Pay(t.Context(), "", usd(tr.desks[0], 0))), client.Saved)
			try.OK(t, joining.Close())
			if why == "recovered" {
				key = try.Value(c.Recover(t.Context(), tr.protect(key)))
			} else {
				plain := try.Value(format.NewNetwork(tr.Network.Name, int(tr.Network.Shards), tr.Network.Operators))
				c = try.Value(client.New(plain, tr.Token, patient))
				t.Cleanup(c.Close)
			}
			desk := tr.open(c, key, client.WriterOptions{Credit: new(client.Policy)})
			tr.eventually("the desk has its funding", func() bool {
				try.OK(t, desk.Receive(t.Context()))
				return desk.State().Balances.Of("USD").Equals64(333)
			})
		})
	}
}
