package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnExpiredOfferIsNotRepricedWhileItsReleaseWaits(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	desk, brief := tr.desks[0], euros
	maker := tr.dealer(desk)
	brief.Life = 300 * time.Millisecond
	until := try.Value(maker.Offer(ctx, "q1", brief)).Link.Until
	try.Value(maker.Offer(ctx, "q2", client.Offer{Asset: "EUR", Amount: 100, For: "USD", Want: 125, Life: time.Hour}))
	tr.awaitWaiting(desk, len(tr.tellers))
	tr.eventually("the expiry", func() bool { return time.Since(time.UnixMilli(int64(until))) > time.Second })
	longer := client.Quote{Offer: "q1", Life: time.Hour}
	if _, err := maker.Reprice(ctx, longer); !errors.Is(err, client.ErrNoOffer) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("an offer that the tellers have released is repriced: %v", err)
	}
	if over := try.Value(maker.Reprice(ctx, longer, client.Quote{Offer: "q2", Want: 130})); !slices.Equal(over, []string{"q1"}) {
		t.Errorf("these are said to have ended: %v", over)
	}
	tr.quoted(maker, desk, 130)
	if done := try.Value(maker.Cancel(ctx, "q1")); done.Released != 800 {
		t.Errorf("the cancel comes to %+v", done)
	}
}

func TestAWalletCannotCancelATakeOrAPayment(t *testing.T) {
	tr, _, wallet, link := deskQuoting(t)
	d, phone, ctx := tr.newDevice(), tr.device(wallet), t.Context()
	take, lamp := client.Take{Offer: link, Amount: 50}, usd(tr.desks[0], 7)
	ids := []string{"t1", phone.NewTakeID(take), "p1", phone.NewID(lamp)}
	for i := range 2 {
		try.Value(phone.Take(ctx, ids[i], take))
		try.Value(phone.Pay(ctx, ids[2+i], lamp))
	}
	for _, id := range ids {
		expect(t, ended(tr.device(wallet).Cancel(ctx, id)), client.Refused, client.ErrNoOffer)
		d.ends(wallet, deviceCall{"call": "cancel", "id": id}, "refused no_offer")
	}
	tr.awaitHoldings(wallet, phone, 80, 600-2*57)
}
