package client_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Only a committed record says that an id is refused.

func TestAnEarlierReleasesPrivateRefusalIsCommittedOrCorrected(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 30)
	phone, message := tr.device(wallet), client.Payment{To: p.To, Memo: []byte("hello")}
	expect(t, result(phone.Pay(ctx, "paid", p)), client.Saved)
	try.OK(t, phone.RefuseAlone("paid", p))
	expect(t, result(phone.Pay(ctx, "paid", p)), client.Saved)
	for id, p := range map[string]client.Payment{"unpaid": p, phone.NewID(p): p, "unsent": message} {
		try.OK(t, phone.RefuseAlone(id, p))
		expect(t, result(phone.Pay(ctx, id, p)), client.Refused)
		expect(t, result(tr.device(wallet).Pay(ctx, id, p)), client.Refused)
	}
	tr.awaitUSD(wallet, 70)
}

func TestAWalletsCancelClosesAnIDThatHasNoRecord(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t, withWeb), 1), t.Context()
	wallet := tr.paidWallet(300)
	d, phone, laptop, lamp := tr.newDevice(), tr.device(wallet), tr.device(wallet), usd(tr.desks[0], 7)
	drawn := laptop.NewID(lamp)
	expect(t, ended(phone.Cancel(ctx, drawn)), client.Saved)
	expect(t, result(laptop.Pay(ctx, drawn, lamp)), client.Refused, client.ErrCancelled)

	expect(t, ended(phone.Cancel(ctx, "by Go")), client.Refused, client.ErrNoOffer)
	d.ends(wallet, deviceCall{"call": "cancel", "id": "by TypeScript"}, "refused no_offer")
	fromOwn := lamp
	fromOwn.From = client.OwnBalance
	for _, id := range []string{"by Go", "by TypeScript"} {
		expect(t, made(laptop.Offer(ctx, id, hundredDollars)), client.Refused, client.ErrCancelled)
		expect(t, result(laptop.Pay(ctx, id, lamp)), client.Refused, client.ErrCancelled)
		expect(t, result(laptop.Pay(ctx, id, fromOwn)), client.Refused, client.ErrCancelled)
		d.ends(wallet, offerCall(id), "refused cancelled")
		d.ends(wallet, deviceCall{"call": "pay", "id": id, "to": lamp.To, "amount": 7}, "refused cancelled")
		expect(t, ended(phone.Cancel(ctx, id)), client.Refused, client.ErrNoOffer)
		d.ends(wallet, deviceCall{"call": "cancel", "id": id}, "refused no_offer")
	}
	tr.awaitUSD(wallet, 300)
}

func TestAWalletDoesNotDenyTheOfferOfATreasuryThatItDoesNotList(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t, withWeb), 1), t.Context()
	wallet, elsewhere := tr.paidWallet(300), hundredDollars
	elsewhere.Treasury = client.Hash{1}
	phone := tr.device(wallet)
	id := phone.NewOfferID(elsewhere)
	expect(t, ended(phone.Cancel(ctx, id)), client.Refused, client.ErrInvalid)
	tr.newDevice().ends(wallet, deviceCall{"call": "cancel", "id": id}, "does not trust")
}

func TestAWalletsOffersEndWhenItBecomesADesk(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	wallet, taker := tr.paidWallet(300), tr.dealer(tr.desks[0])
	phone := tr.device(wallet)
	var links []*client.OfferLink
	for _, id := range []string{"cancelled", "left open"} {
		links = append(links, try.Value(phone.Offer(ctx, id, hundredDollars)).Link)
	}
	try.OK(t, phone.Close())
	desk := tr.open(tr.client, wallet, client.WriterOptions{Account: tr.add(wallet), Credit: new(client.Policy)})
	try.OK(t, desk.Claim(ctx))
	if done := ended(desk.Cancel(ctx, "cancelled")); !done.Settled() { // refused, if its teller was quicker
		t.Fatal(done.Err)
	}
	expect(t, taken(taker.Take(ctx, "", client.Take{Offer: links[0], Amount: 8})), client.Refused)
	tr.awaitHoldings(wallet, desk, 0, 300)
	expect(t, taken(taker.Take(ctx, "", client.Take{Offer: links[1], Amount: 8})), client.Refused)
}

func TestADesksCancelClosesAnUnknownIDInEveryFolder(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	maker := tr.dealer(tr.desks[0])
	for range 2 {
		for range 2 {
			expect(t, ended(maker.Cancel(ctx, "q1")), client.Refused, client.ErrNoOffer)
			expect(t, made(maker.Offer(ctx, "q1", euros)), client.Refused, client.ErrCancelled)
		}
		maker = tr.device(tr.desks[0])
	}
	tr.awaitHoldings(tr.desks[0], nil, 1000, deposit)
}

func TestADesksCancelWaitsBehindItsOffer(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	maker := tr.dealer(tr.desks[0])
	try.OK(t, maker.Claim(ctx))
	tr.Freeze(0, 1, 2)
	offered, cancelled := make(chan client.Result, 1), make(chan client.Cancelled, 1)
	go func() { offered <- made(maker.Offer(ctx, "q1", euros)) }()
	tr.eventually("the offer to be queued", func() bool { return maker.IsOpen("q1") })
	go func() {
		done, _ := maker.Cancel(ctx, "q1")
		cancelled <- done
	}()
	tr.Thaw(0, 1, 2)
	expect(t, <-offered, client.Saved)
	if done := <-cancelled; done.Released != euros.Amount {
		t.Fatalf("the cancel comes to %+v", done)
	}
}

func TestADesksRepricingWaitsBehindItsOffer(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	maker := tr.dealer(tr.desks[0])
	try.OK(t, maker.Claim(ctx))
	tr.Freeze(0, 1, 2)
	var calls errgroup.Group
	calls.Go(func() error { return made(maker.Offer(ctx, "q1", euros)).Err })
	tr.eventually("the offer to be queued", func() bool { return maker.IsOpen("q1") })
	calls.Go(func() error {
		_, err := maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 2000})
		return err
	})
	tr.Thaw(0, 1, 2)
	try.OK(t, calls.Wait())
}

func TestACutOffDeskRefusesNoChangeFromItsOwnBooks(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	try.OK(t, tr.dealer(tr.desks[0]).Close())
	first := tr.open(tr.connect(client.Options{Timeout: 2 * time.Second}), tr.desks[0], client.WriterOptions{})
	tr.eventually("the claim", func() bool { return first.Claim(ctx) == nil })
	tr.Stop(0, 1, 2, 3, 4) // so it cannot know what a standby has offered since
	if _, err := first.Reprice(ctx, client.Quote{Offer: "q1", Want: 2000}); !errors.Is(err, client.ErrInDoubt) {
		t.Errorf("the repricing ends with %v", err)
	}
	expect(t, ended(first.Cancel(ctx, "q1")), client.InDoubt)
}

func TestANewKeyDeniesNoOfferThatItsTellersStillSell(t *testing.T) {
	tr, disks := lowMarket(t, 1)
	ctx, recovery := t.Context(), tr.protect(tr.desks[0])
	link := try.Value(tr.dealer(tr.desks[0]).Offer(ctx, "for a cent", euros)).Link
	disks.Fill(ctx, tr.client)
	brief := tr.connect(client.Options{Timeout: 3 * time.Second})
	var key client.Key
	tr.eventually("the new key", func() bool {
		var err error
		key, err = brief.Recover(ctx, recovery)
		return errors.Is(err, client.ErrOffersMayStand)
	})
	desk := tr.open(brief, key, client.WriterOptions{Credit: new(client.Policy)})
	expect(t, ended(desk.Cancel(ctx, link.String())), client.InDoubt)
	tr.makeRoom(disks)
	tr.eventually("an outcome", func() bool { return ended(desk.Cancel(ctx, link.String())).Settled() })
	tr.awaitHoldings(key, tr.open(tr.client, key, client.WriterOptions{}), 1000, deposit)
}
