package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// awayFrom returns a key whose home is not that of a desk.
func (tr *treasury) awayFrom(desk client.Key) client.Key {
	for {
		if key := client.GenerateKey(); tr.home(key).Address() != tr.home(desk).Address() {
			return key
		}
	}
}

func TestADeskBuysFromOneThatHasJustJoined(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	newcomer, taker := tr.awayFrom(tr.desks[1]), tr.dealer(tr.desks[1])
	try.OK(t, taker.Claim(ctx))
	maker := tr.open(tr.client, newcomer, client.WriterOptions{Account: tr.add(newcomer), Credit: new(client.Policy)})
	try.OK(t, maker.Claim(ctx))
	try.Value(tr.device(tr.desks[0]).Pay(ctx, "", usd(newcomer, 100)))
	tr.awaitHoldings(newcomer, maker, 0, 100)
	dollars := hundredDollars
	dollars.Taker = tr.desks[1].Address()
	link := try.Value(maker.Offer(ctx, "q1", dollars)).Link
	tr.quoted(tr.device(tr.desks[1]), newcomer, 80)
	for range 2 {
		if traded := try.Value(taker.Take(ctx, "t1", client.Take{Offer: link, Amount: 8})); traded.Got != 10 {
			t.Errorf("got %+v", traded)
		}
	}
}

func TestADesksTakeIsRepeatedAfterItsMakerHasBecomeAMember(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk := tr.desks[1]
	wallet := tr.awayFrom(desk)
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	take := client.Take{Offer: try.Value(tr.device(wallet).Offer(ctx, "o1", hundredDollars)).Link, Amount: 8}
	first := try.Value(tr.dealer(desk).Take(ctx, "t1", take))
	tr.add(wallet)
	later := tr.device(desk)
	try.OK(t, later.Claim(ctx))
	if again := try.Value(later.Take(ctx, "t1", take)); again.Got != 10 || again.ID != first.ID {
		t.Errorf("got %+v, and then %+v", first, again)
	}
}
