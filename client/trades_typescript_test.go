package client_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A deviceCall is a request of testdata/device.mjs.
type deviceCall = map[string]any

func takeCall(id any, link *client.OfferLink, amount int) deviceCall {
	return withID(deviceCall{"call": "take", "link": link.String(), "amount": amount}, id)
}

// hundredDollars is what offerCall offers.
var hundredDollars = client.Offer{Asset: "USD", Amount: 100, For: "EUR", Want: 80, Life: time.Hour}

func offerCall(id any) deviceCall {
	return withID(deviceCall{"call": "offer", "asset": "USD", "amount": 100, "for": "EUR", "want": 80, "lifeMs": time.Hour.Milliseconds()}, id)
}

// withID has the call draw its id if this is nil.
func withID(call deviceCall, id any) deviceCall {
	if id != nil {
		call["id"] = id
	}
	return call
}

func changedCall(call deviceCall, name string, value any) deviceCall {
	call = maps.Clone(call)
	call[name] = value
	return call
}

// ends requires that a call's outcome, obstacle, rejection or entries have some text.
func (d *device) ends(key client.Key, call deviceCall, want string) deviceAnswer {
	d.t.Helper()
	answer := d.exchange(key, call)
	if got := fmt.Sprint(answer.Outcome, " ", answer.Obstacle, answer.Rejected, answer.Entries); !strings.Contains(got, want) {
		d.t.Errorf("%v comes to %q (%s), and not to %q", call, got, answer.Reason, want)
	}
	return answer
}

// deskQuoting returns a treasury whose desk offers euros, a wallet with 600 USD, and that offer.
func deskQuoting(t *testing.T) (tr *treasury, maker *client.Writer, wallet client.Key, link *client.OfferLink) {
	tr = newTreasury(newWorld(t, withWeb), 1)
	wallet, maker = tr.paidWallet(600), tr.dealer(tr.desks[0])
	try.Value(maker.Offer(t.Context(), "q1", euros))
	return tr, maker, wallet, tr.quoted(tr.device(wallet), tr.desks[0], 1000)
}

func TestAnIDTradesOnceFromGoAndTypeScript(t *testing.T) {
	tr, _, wallet, link := deskQuoting(t)
	d, phone, ctx := tr.newDevice(), tr.device(wallet), t.Context()
	d.ends(wallet, deviceCall{"call": "offers", "to": link.Maker}, "["+link.String()+"]")
	take := client.Take{Offer: link, Amount: 51}
	legs := []string{"received 600 USD"}
	same := func(byGo client.Traded, byScript deviceAnswer) {
		t.Helper()
		if byGo.Got != 40 || byScript.Got != 40 || byGo.ID != byScript.TradeID {
			t.Errorf("Go has %+v, and TypeScript %+v", byGo, byScript)
		}
		legs = append(legs, "gave 50 USD "+byGo.ID, "got 40 EUR "+byGo.ID)
	}
	for _, id := range []string{"by Go", phone.NewTakeID(take)} {
		first := try.Value(phone.Take(ctx, id, take))
		same(first, d.ends(wallet, takeCall(id, link, 51), "saved"))
		d.ends(wallet, takeCall(id, link, 52), "different payment")
	}
	for _, id := range []any{"by TypeScript", nil} {
		first := d.ends(wallet, takeCall(id, link, 51), "saved")
		same(try.Value(phone.Take(ctx, first.ID, take)), first)
		expect(t, taken(phone.Take(ctx, first.ID, client.Take{Offer: link, Amount: 52})), client.Refused, client.ErrKeyReused)
	}
	try.Value(phone.Pay(ctx, "a payment", usd(tr.desks[0], 1)))
	d.ends(wallet, takeCall("a payment", link, 51), "different payment")
	d.ends(wallet, deviceCall{"call": "pay", "id": "by Go", "to": link.Maker, "amount": 51}, "different payment")
	d.ends(wallet, deviceCall{"call": "recall", "id": "by Go"}, "a trade is final")

	// The advices wait, and then TypeScript's chain records them, which Go reads.
	want := fmt.Sprint(append(legs, "paid 1 USD"))
	d.ends(wallet, deviceCall{"call": "legs"}, want)
	d.ends(wallet, deviceCall{"call": "collect"}, "saved")
	d.ends(wallet, deviceCall{"call": "legs"}, want)
	tr.awaitHoldings(wallet, nil, 160, 600-4*50-1)
	trades := tr.tradesOf(wallet)
	for id, rows := range trades {
		if fmt.Sprint(rows) != "[-50 USD 40 EUR]" || len(trades) != 4 || !strings.Contains(want, id) {
			t.Errorf("Go's statement has %v", trades)
		}
	}
}

func TestADeskTakesTypeScriptsOfferUntilThatIsCancelled(t *testing.T) {
	tr, desk, wallet, _ := deskQuoting(t)
	d, phone, ctx := tr.newDevice(), tr.device(wallet), t.Context()
	link := try.Value(client.ParseOfferLink(d.ends(wallet, offerCall("o1"), "saved").Link))
	if again := try.Value(phone.Offer(ctx, "o1", hundredDollars)); again.Ref != link.Ref {
		t.Errorf("Go's repeat makes %+v", again)
	}
	d.ends(wallet, changedCall(offerCall("o1"), "lifeMs", 5000), "different payment")
	traded := try.Value(desk.Take(ctx, "", client.Take{Offer: link, Amount: 20}))
	for _, want := range []uint64{75, 0} {
		if got := d.ends(wallet, deviceCall{"call": "cancel", "id": "o1"}, "saved").Got; got != want {
			t.Errorf("%d USD are released, and not %d", got, want)
		}
	}
	want := "[received 600 USD offered 100 USD got 20 EUR " + traded.ID + " released 75 USD]"
	d.ends(wallet, deviceCall{"call": "legs"}, want)
	try.OK(t, phone.Receive(ctx))
	d.ends(wallet, deviceCall{"call": "legs"}, want)

	early := phone.NewOfferID(hundredDollars)
	d.ends(wallet, deviceCall{"call": "cancel", "id": early}, "saved")
	d.ends(wallet, offerCall(early), "refused cancelled")
	named := changedCall(changedCall(offerCall("o2"), "taker", tr.desks[0].Address()), "whole", true)
	link = try.Value(client.ParseOfferLink(d.ends(wallet, named, "saved").Link))
	expect(t, taken(desk.Take(ctx, "", client.Take{Offer: link, Amount: 20})), client.Refused, client.ErrOnlyWhole)
	expect(t, made(phone.Offer(ctx, "o2", client.Offer{Asset: "USD", Amount: 100, For: "EUR", Want: 80, Life: time.Hour, Taker: link.Taker, Whole: true})), client.Saved)
	d.ends(wallet, deviceCall{"call": "cancel", "id": link.String()}, "saved")
	d.ends(wallet, deviceCall{"call": "offers", "to": wallet.Address()}, "[]")
	d.ends(wallet, deviceCall{"call": "collect"}, "saved")
	tr.awaitHoldings(wallet, nil, 20, 575)
	tr.tradesOf(wallet)
}

func TestAWrongDealInTypeScriptMovesNothing(t *testing.T) {
	tr, _, wallet, link := deskQuoting(t)
	d := tr.newDevice()
	with := func(change func(*client.OfferLink)) deviceCall {
		changed := *link
		change(&changed)
		return takeCall(nil, &changed, 5)
	}
	take, offer := takeCall(nil, link, 5), offerCall(nil)
	for _, c := range []struct {
		call deviceCall
		want string
	}{
		{changedCall(take, "link", link.String()[:100]), "not the link of an offer"},
		{takeCall(nil, link, 0), "an amount above 0"},
		{takeCall(nil, link, -5), "an amount above 0"},
		{takeCall(nil, link, 1), "1 USD buys less than 1 EUR"},
		{takeCall(nil, link, 1001), "refused overdraft"},
		{takeCall(nil, link, 502), "refused over_offer"},
		{takeCall("padded ", link, 5), "a space at its start or end"},
		{changedCall(take, "least", 5), "refused below_least"},
		{with(func(l *client.OfferLink) { l.Treasury[0]++ }), "does not list the tellers"},
		{with(func(l *client.OfferLink) { l.Want /= 2 }), "refused below_least"},
		{with(func(l *client.OfferLink) { l.Asset = "GBP" }), "refused other_assets"},
		{with(func(l *client.OfferLink) { l.Ref[9]++ }), "refused no_offer"},
		{with(func(l *client.OfferLink) { l.Maker = wallet.Address() }), "cannot trade with itself"},
		{changedCall(offer, "amount", 0), "an amount above 0"},
		{changedCall(offer, "want", "18446744073709551616"), "64 bits"},
		{changedCall(offer, "amount", 601), "refused overdraft"},
		{changedCall(offer, "for", "USD"), "both are USD"},
		{changedCall(offer, "for", "U SD"), "an asset's name"},
		{changedCall(offer, "lifeMs", client.MaxOfferLife.Milliseconds()+1), "to 7 days"},
		{changedCall(offer, "taker", client.GenerateKey().Address()), "refused other_taker"},
		{deviceCall{"call": "cancel", "id": "never made"}, "refused no_offer"},
		{deviceCall{"call": "cancel", "id": link.String()}, "only its maker"},
	} {
		d.ends(wallet, c.call, c.want)
	}
	d.ends(tr.desks[0], offerCall("a desk's"), "a desk's key")
	tr.awaitHoldings(wallet, nil, 0, 600)

	for range 50 {
		d.ends(wallet, deviceCall{"call": "offers", "to": link.Maker}, link.String())
	}
	if waiting := try.All(tr.client.Inbox(t.Context(), wallet)); len(waiting) > 16 {
		t.Errorf("%d notes wait after the looks", len(waiting))
	}
}

func TestTypeScriptSettlesDealsThatAnotherWalletLeftInDoubt(t *testing.T) {
	tr, _, wallet, link := deskQuoting(t)
	d := tr.newDevice()
	open := d.ends(wallet, offerCall("open"), "saved").Link
	steps := []deviceCall{
		takeCall("wanted", link, 50), takeCall("stale", link, 100), takeCall(nil, link, 200), offerCall("stopped"),
		{"call": "cancel", "id": "stopped"}, {"call": "cancel", "id": open},
	}
	d.ends(wallet, deviceCall{"call": "offline", "steps": steps}, "[in_doubt in_doubt refused in_doubt in_doubt in_doubt]")
	d.ends(wallet, deviceCall{"call": "settle", "id": "stale"}, "[open saved stale refused expired stopped refused cancelled wanted saved]")
	expect(t, taken(tr.device(wallet).Take(t.Context(), "stale", client.Take{Offer: link, Amount: 100})), client.Refused)
	tr.awaitHoldings(wallet, nil, 40, 550)
}
