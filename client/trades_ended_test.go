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

func TestAWalletOfTwoTreasuriesTradesInTheOneThatIsNamed(t *testing.T) {
	w, wallet, ctx := newWorld(t), client.GenerateKey(), t.Context()
	first, second := found(w, 1, 1), found(w, 1, 1)
	ids := []client.Hash{first.account.ID(w.Network), second.account.ID(w.Network)}
	w.Network.Trusted = ids
	w.pay(first.desks[0], usd(wallet, 500))
	w.pay(second.desks[0], usd(wallet, 300))
	w.awaitUSD(wallet, 800)
	phone, maker, dollars := second.device(wallet), second.dealer(second.desks[0]), hundredDollars
	link := try.Value(maker.Offer(ctx, "q1", euros)).Link
	w.eventually("the offer", func() bool { return len(try.Value(phone.Offers(ctx, ids[1], link.Maker))) == 1 })
	edited := *link
	edited.Treasury = ids[0]
	expect(t, taken(phone.Take(ctx, "t0", client.Take{Offer: &edited, Amount: 50})), client.Refused, client.ErrNoOffer)
	try.Value(phone.Take(ctx, "t1", client.Take{Offer: link, Amount: 50}))
	expect(t, taken(phone.Take(ctx, "t1", client.Take{Offer: &edited, Amount: 50})), client.Refused, client.ErrKeyReused)

	dollars.Treasury = ids[1]
	own := try.Value(phone.Offer(ctx, "o1", dollars)).Link
	expect(t, made(phone.Offer(ctx, "o1", hundredDollars)), client.Refused, client.ErrKeyReused)
	expect(t, taken(first.dealer(first.desks[0]).Take(ctx, "t1", client.Take{Offer: own, Amount: 8})), client.Refused, client.ErrInvalid)
	if done := try.Value(second.device(wallet).Cancel(ctx, "o1")); done.Released != 100 || done.Treasury != ids[1] {
		t.Errorf("the cancel comes to %+v", done)
	}
	w.expectBalance(first.tellers[0], 500)
	w.expectBalance(second.tellers[0], 250)
}
