package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATakerPaysOnlyWhatItsWholeUnitsCost(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t, withWeb), 2), t.Context()
	maker, wallet := tr.dealer(tr.desks[0]), tr.paidWallet(200)
	dear := client.Offer{Asset: "EUR", Amount: 10, For: "USD", Want: 500, Life: time.Hour}
	try.Value(maker.Offer(ctx, "shares", dear))

	desk, phone := tr.device(tr.desks[1]), tr.device(wallet)
	for name, taker := range map[string]*client.Writer{"a desk": desk, "a wallet": phone} {
		take := client.Take{Offer: tr.quoted(taker, tr.desks[0], 500), Amount: 99}
		for range 2 {
			if traded := try.Value(taker.Take(ctx, "one", take)); traded.Paid != 50 || traded.Got != 1 {
				t.Errorf("%s paid %d, and got %d", name, traded.Paid, traded.Got)
			}
		}
	}
	tr.awaitHoldings(wallet, nil, 1, 150)
	tr.awaitHoldings(tr.desks[1], desk, 1, deposit-50)
	tr.awaitHoldings(tr.desks[0], maker, 990, deposit-200+100)
	tr.awaitFate(tr.desks[1], "one", client.FateTraded)
}
