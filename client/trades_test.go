package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// euros sells 800 EUR at 1.25 USD.
var euros = client.Offer{Asset: "EUR", Amount: 800, For: "USD", Want: 1000, Life: time.Hour}

// dealer gives a desk 1,000 EUR beside its dollars, and returns a writer of it.
func (tr *treasury) dealer(desk client.Key) *client.Writer {
	tr.t.Helper()
	tr.sendFrom(tr.bank, client.Payment{To: desk.Address(), Asset: "EUR", Amount: 1000})
	tr.receive(desk, 1)
	return tr.device(desk)
}

// quoted waits until a taker's teller lists one offer of the maker's that wants so much.
func (tr *treasury) quoted(taker *client.Writer, maker client.Key, want uint64) (link *client.OfferLink) {
	tr.t.Helper()
	tr.eventually("the offer", func() bool {
		links := try.Value(taker.Offers(tr.t.Context(), client.Hash{}, maker.Address()))
		if len(links) == 1 && links[0].Want == want {
			link = links[0]
		}
		return link != nil
	})
	return link
}

func holdings(b client.Balances) string {
	return fmt.Sprint(b.Of("EUR"), " EUR, ", b.Of("USD"), " USD")
}

// awaitHoldings waits until a key has so much. Any writer of it receives meanwhile.
func (tr *treasury) awaitHoldings(key client.Key, writer *client.Writer, eur, usd uint64) {
	tr.t.Helper()
	var got string
	want := fmt.Sprint(eur, " EUR, ", usd, " USD")
	defer func() {
		tr.t.Helper()
		if got != want {
			tr.t.Log("it has", got)
		}
	}()
	tr.eventually(want, func() bool {
		if writer != nil {
			try.OK(tr.t, writer.Receive(tr.t.Context()))
		}
		got = holdings(try.Value(tr.client.Balance(tr.t.Context(), key)).Balances)
		return got == want
	})
}

// tradesOf returns a statement's rows of trades by their ids, and requires that its rows explain every change.
func (tr *treasury) tradesOf(key client.Key) map[string][]string {
	tr.t.Helper()
	rows := map[string][]string{}
	for _, posting := range try.All(tr.client.Postings(tr.t.Context(), key, 0, 0)) {
		if len(posting.Adjusted) > 0 || posting.Incomplete {
			tr.t.Errorf("transition %d leaves %v unexplained", posting.Number, posting.Adjusted)
		}
		for _, m := range posting.Movements {
			if id := m.TradeID(key.Address()); id != "" {
				rows[id] = append(rows[id], fmt.Sprint(m.Kind.Sign()*int(m.Amount), " ", m.Asset))
			}
		}
	}
	return rows
}

func taken(t client.Traded, _ error) client.Result    { return t.Result }
func made(o client.Offered, _ error) client.Result    { return o.Result }
func ended(c client.Cancelled, _ error) client.Result { return c.Result }

func TestAWalletBuysFromADeskThatIsOffline(t *testing.T) {
	a, ctx := newTreasury(newWorld(t), 1), t.Context()
	desk, wallet := a.desks[0], a.paidWallet(300)
	maker, phone := a.dealer(desk), a.device(wallet)
	offered := try.Value(maker.Offer(ctx, "q1", euros))
	try.OK(t, maker.Close())
	if link := a.quoted(phone, desk, 1000); offered.Tellers != 2 || *link != *offered.Link || link.Amount != 400 {
		t.Fatalf("the desk has made %+v, and the wallet sees %+v", offered.Link, link)
	}

	take := client.Take{Offer: try.Value(client.ParseOfferLink(offered.Link.String())), Amount: 101}
	first := try.Value(phone.Take(ctx, "t1", take))
	again := try.Value(a.device(wallet).Take(ctx, "t1", take))
	drawn := try.Value(phone.Take(ctx, phone.NewTakeID(take), take))
	if first.Got != 80 || again.Got != 80 || again.ID != first.ID || drawn.ID == first.ID {
		t.Errorf("got %+v, then %+v and %+v", first, again, drawn)
	}
	take.Amount++
	expect(t, taken(phone.Take(ctx, "t1", take)), client.Refused, client.ErrKeyReused)
	expect(t, result(phone.Pay(ctx, "t1", usd(desk, 101))), client.Refused, client.ErrKeyReused)
	expect(t, result(phone.Recall(ctx, "t1")), client.Refused, client.ErrInvalid)
	a.awaitFate(wallet, "t1", client.FateTraded)
	a.awaitHoldings(wallet, phone, 160, 100) // 80 EUR cost 100, and the rest stays

	maker = a.device(desk)
	expect(t, made(maker.Offer(ctx, "q1", euros)), client.Saved)
	expect(t, result(maker.Recall(ctx, "q1")), client.Refused, client.ErrInvalid)
	for range 2 {
		if done := try.Value(maker.Cancel(ctx, "q1")); done.Released != 640 || done.Asset != "EUR" {
			t.Errorf("the cancel comes to %+v", done)
		}
	}
	a.awaitHoldings(desk, nil, 840, 700+200)
	var fills []string
	for _, e := range try.All(maker.Events(maker.Trimmed())) {
		for _, n := range e.Received {
			if n.Kind == client.KindFill && n.Ref == offered.Ref && n.Payer(a.Network.Trusted...) == wallet.Address() && n.Trade.Amount == 80 {
				fills = append(fills, n.TradeID(desk.Address()))
			}
		}
	}
	if len(fills) != 2 || !slices.Contains(fills, first.ID) {
		t.Errorf("the desk's events have the fills %v", fills)
	}
	if got := fmt.Sprint(a.tradesOf(wallet)[first.ID], a.tradesOf(desk)[first.ID]); got != "[-100 USD 80 EUR] [100 USD]" {
		t.Errorf("the statements have %s", got)
	}
	for _, teller := range a.tellers {
		a.tradesOf(teller)
	}
}

func TestAWrongTakeOrOfferMovesNothing(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk, wallet := tr.desks[0], tr.paidWallet(600)
	maker, phone, other := tr.dealer(desk), tr.device(wallet), tr.device(tr.desks[1])
	try.Value(maker.Offer(ctx, "q1", euros))
	link := tr.quoted(phone, desk, 1000)
	tr.quoted(other, desk, 1000)
	with := func(change func(*client.OfferLink)) *client.OfferLink {
		changed := *link
		change(&changed)
		return &changed
	}
	for name, c := range map[string]struct {
		take client.Take
		want error
	}{
		"no link":          {client.Take{Amount: 5}, client.ErrInvalid},
		"nothing":          {client.Take{Offer: link}, client.ErrInvalid},
		"too little":       {client.Take{Offer: link, Amount: 1}, client.ErrInvalid},
		"another treasury": {client.Take{Offer: with(func(l *client.OfferLink) { l.Treasury[0]++ }), Amount: 5}, client.ErrInvalid},
		"over the balance": {client.Take{Offer: link, Amount: 1001}, client.ErrOverdraft},
		"over the share":   {client.Take{Offer: link, Amount: 502}, client.ErrOverOffer},
		"a high least":     {client.Take{Offer: link, Amount: 5, Least: 5}, client.ErrBelowLeast},
		"a forged price":   {client.Take{Offer: with(func(l *client.OfferLink) { l.Want /= 2 }), Amount: 5}, client.ErrBelowLeast},
		"another asset":    {client.Take{Offer: with(func(l *client.OfferLink) { l.Asset = "GBP" }), Amount: 5}, client.ErrOtherAssets},
		"an unknown offer": {client.Take{Offer: with(func(l *client.OfferLink) { l.Ref[9]++ }), Amount: 5}, client.ErrNoOffer},
	} {
		t.Log(name)
		for range 2 {
			expect(t, taken(phone.Take(ctx, name, c.take)), client.Refused, c.want)
		}
		expect(t, taken(other.Take(ctx, name, c.take)), client.Refused, c.want)
	}
	expect(t, taken(maker.Take(ctx, "own", client.Take{Offer: link, Amount: 5})), client.Refused, client.ErrInvalid)
	for _, change := range []func(*client.Offer){
		func(o *client.Offer) { o.Amount = 0 }, func(o *client.Offer) { o.Want = 0 }, func(o *client.Offer) { o.For = o.Asset }, func(o *client.Offer) { o.For = "U SD" },
		func(o *client.Offer) { o.Life = 0 }, func(o *client.Offer) { o.Life = client.MaxOfferLife + 1 }, func(o *client.Offer) { o.Whole = true },
	} {
		wrong := euros
		change(&wrong)
		expect(t, made(maker.Offer(ctx, "wrong", wrong)), client.Refused, client.ErrInvalid)
	}
	expect(t, made(maker.Offer(ctx, "again", euros)), client.Refused, client.ErrOverdraft)
	expect(t, made(phone.Offer(ctx, "again", euros)), client.Refused, client.ErrOverdraft)
	longer := euros
	longer.Life *= 2
	expect(t, made(maker.Offer(ctx, "q1", longer)), client.Refused, client.ErrKeyReused)
	expect(t, ended(maker.Cancel(ctx, "q2")), client.Refused, client.ErrNoOffer)
	expect(t, ended(phone.Cancel(ctx, "q2")), client.Refused, client.ErrNoOffer)
	expect(t, ended(phone.Cancel(ctx, link.String())), client.Refused, client.ErrInvalid)
	if _, err := phone.Reprice(ctx, client.Quote{Offer: "q1", Want: 5}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a wallet reprices: %v", err)
	}
	tr.awaitHoldings(wallet, nil, 0, 600)
	tr.awaitHoldings(tr.desks[1], other, 0, deposit)
	if done := try.Value(maker.Cancel(ctx, link.String())); done.Released != 800 {
		t.Errorf("the cancel comes to %+v", done)
	}
}

func TestADeskRepricesAndItsOfferExpiresWithoutIt(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk, wallet := tr.desks[0], tr.paidWallet(300)
	maker, phone, other := tr.dealer(desk), tr.device(wallet), tr.device(tr.desks[1])
	old := try.Value(maker.Offer(ctx, "q1", euros)).Link
	if over := try.Value(maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 1600}, client.Quote{Offer: "q2", Want: 5})); !slices.Equal(over, []string{"q2"}) {
		t.Errorf("these are said to have ended: %v", over)
	}
	link := tr.quoted(phone, desk, 1600)
	tr.quoted(other, desk, 1600)
	tr.quoted(maker, desk, 1600)
	expect(t, taken(phone.Take(ctx, "", client.Take{Offer: old, Amount: 100})), client.Refused, client.ErrBelowLeast)
	for _, taker := range []*client.Writer{phone, other, other} { // the desk's second is a repeat
		if traded := try.Value(taker.Take(ctx, "t1", client.Take{Offer: link, Amount: 100})); traded.Got != 50 {
			t.Errorf("got %+v", traded)
		}
	}
	if traded := try.Value(tr.device(tr.desks[1]).Take(ctx, "t1", client.Take{Offer: link, Amount: 100})); traded.Got != 50 {
		t.Errorf("a new state folder gets %+v", traded)
	}
	try.Value(maker.Reprice(ctx, client.Quote{Offer: link.String(), Life: 300 * time.Millisecond}))
	tr.awaitHoldings(desk, maker, 900, 700+200)
	tr.awaitHoldings(tr.desks[1], nil, 50, deposit-100)
	if _, err := maker.Reprice(ctx, client.Quote{Offer: "q1", Want: 5}); !errors.Is(err, client.ErrNoOffer) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("an offer that has expired is repriced: %v", err)
	}
	for _, member := range slices.Concat(tr.desks, tr.tellers) {
		tr.tradesOf(member)
	}
}

func TestADeskTakesAWalletsOfferUntilThatEnds(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk, wallet, neighbour := tr.desks[1], tr.paidWallet(300), tr.paidWallet(10)
	taker, phone := tr.dealer(desk), tr.device(wallet)
	dollars := client.Offer{Asset: "USD", Amount: 100, For: "EUR", Want: 80, Life: time.Hour}
	link := try.Value(phone.Offer(ctx, "o1", dollars)).Link
	expect(t, made(tr.device(wallet).Offer(ctx, "o1", dollars)), client.Saved)
	tr.quoted(phone, wallet, 80)
	traded := try.Value(taker.Take(ctx, "", client.Take{Offer: tr.quoted(taker, wallet, 80), Amount: 20}))
	if links := try.Value(tr.device(neighbour).Offers(ctx, client.Hash{}, wallet.Address())); len(links) > 0 {
		t.Errorf("another wallet sees %v", links)
	}
	if done := try.Value(tr.device(wallet).Cancel(ctx, "o1")); done.Released != 75 {
		t.Errorf("the cancel comes to %+v", done)
	}
	expect(t, ended(phone.Cancel(ctx, link.String())), client.Saved)
	expect(t, taken(taker.Take(ctx, "", client.Take{Offer: link, Amount: 20})), client.Refused, client.ErrNoOffer)

	early := phone.NewOfferID(dollars)
	expect(t, ended(phone.Cancel(ctx, early)), client.Saved)
	expect(t, made(phone.Offer(ctx, early, dollars)), client.Refused, client.ErrCancelled)

	dollars.Amount, dollars.Whole, dollars.Taker = 10, true, desk.Address()
	for range client.MaxWalletOffers {
		link = try.Value(phone.Offer(ctx, "", dollars)).Link
	}
	expect(t, made(phone.Offer(ctx, "", dollars)), client.Refused, client.ErrManyOffers)
	expect(t, taken(taker.Take(ctx, "", client.Take{Offer: link, Amount: 40})), client.Refused, client.ErrOnlyWhole)
	try.OK(t, tr.client.SetControls(ctx, tr.home(wallet), wallet.Address(), client.Controls{Frozen: true}))
	expect(t, taken(taker.Take(ctx, "", client.Take{Offer: link, Amount: 80})), client.Refused, client.ErrNoOffer)
	expect(t, made(phone.Offer(ctx, "", dollars)), client.Refused, slip.Frozen)
	tr.awaitHoldings(wallet, phone, 20, 275)
	tr.awaitHoldings(desk, taker, 980, deposit+25)
	if got := fmt.Sprint(tr.tradesOf(desk)[traded.ID], tr.tradesOf(wallet)[traded.ID]); got != "[-20 EUR 25 USD] [20 EUR]" {
		t.Errorf("the statements have %s", got)
	}
}

func TestACancelRacesWithTakesWhileTellersFailOver(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk := tr.desks[0]
	takers := []client.Key{tr.paidWallet(200), tr.paidWallet(200), tr.paidWallet(200), tr.desks[1]}
	maker := tr.dealer(desk)
	link := try.Value(maker.Offer(ctx, "q1", euros)).Link
	var group sync.WaitGroup
	filled, begun := make([]uint64, len(takers)), make(chan struct{}, 100)
	for i, key := range takers {
		writer := tr.device(key)
		tr.quoted(writer, desk, 1000)
		group.Go(func() {
			for n := 0; n < 20; {
				traded, _ := writer.Take(ctx, fmt.Sprint(n), client.Take{Offer: link, Amount: 5})
				if traded.Outcome != client.InDoubt {
					filled[i], n = filled[i]+traded.Got/4, n+1
					begun <- struct{}{}
				}
			}
		})
	}
	for range 2 {
		for i, teller := range tr.tellers {
			for range 5 {
				<-begun
			}
			tr.tellerWriters[i].Crash()
			tr.tellerWriters[i] = tr.runTeller(teller, client.WriterOptions{})
		}
	}
	released := try.Value(maker.Cancel(ctx, "q1")).Released
	group.Wait()
	var all uint64
	for i, key := range takers {
		tr.awaitHoldings(key, nil, 4*filled[i], []uint64{200, 200, 200, deposit}[i]-5*filled[i])
		all += filled[i]
	}
	if all < 20 || released != 800-4*all {
		t.Errorf("%d takes were filled, and %d EUR released", all, released)
	}
	tr.awaitHoldings(desk, nil, 1000-4*all, 400+5*all)
}

func TestAnHeirGetsTheMoneyOfALeaversOffers(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 4), t.Context()
	heir, leaver, abandoned, wallet := tr.desks[0], tr.desks[1], tr.desks[2], tr.paidWallet(100)
	phone := tr.device(wallet)
	for _, desk := range []client.Key{leaver, abandoned} {
		maker := tr.dealer(desk)
		try.Value(maker.Offer(ctx, "q1", euros))
		try.OK(t, maker.Close())
	}
	try.Value(phone.Take(ctx, "", client.Take{Offer: tr.quoted(phone, leaver, 1000), Amount: 50}))
	link := tr.quoted(phone, abandoned, 1000)
	tr.succeed(leaver, heir)
	tr.awaitHoldings(heir, tr.device(heir), 960, 2*deposit-100+50)
	tr.abandon(abandoned)
	tr.eventually("the suspense", func() bool {
		return len(try.Value(tr.tellerWriters[slices.Index(tr.account.Tellers.Addresses, tr.home(wallet).Address())].SuspenseEntries())) == 1
	})
	expect(t, taken(phone.Take(ctx, "", client.Take{Offer: link, Amount: 50})), client.Refused, client.ErrNoOffer)
}

func TestADeskWithMoneyInOffersCannotJustLeave(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	try.Value(tr.device(tr.desks[0]).Offer(t.Context(), "all", client.Offer{Asset: "USD", Amount: deposit, For: "EUR", Want: 1, Life: time.Hour}))
	tr.expectStranded(tr.desks[0], "offers")
}

func TestALookerClearsItsMailbox(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet := tr.paidWallet(1)
	phone := tr.device(wallet)
	for range 100 {
		try.Value(phone.Offers(t.Context(), client.Hash{}, tr.desks[0].Address()))
	}
	if waiting := try.All(tr.client.Inbox(t.Context(), wallet)); len(waiting) > 50 {
		t.Errorf("%d notes wait", len(waiting))
	}
}

func TestARecoveredDeskGetsBackWhatAThiefHasOffered(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk := tr.desks[0]
	recovery := tr.protect(desk)
	try.Value(tr.dealer(desk).Offer(ctx, "for a cent", client.Offer{Asset: "EUR", Amount: 1000, For: "USD", Want: 1, Life: time.Hour}))
	key := try.Value(tr.client.Recover(ctx, recovery))
	writer := tr.open(tr.client, key, client.WriterOptions{Credit: new(client.Policy)})
	tr.awaitHoldings(key, writer, 1000, deposit)
	try.Value(tr.dealer(tr.desks[1]).Offer(ctx, "q1", euros))
	try.Value(writer.Take(ctx, "t1", client.Take{Offer: tr.quoted(writer, tr.desks[1], 1000), Amount: 5}))
}

func TestTheCloseCountsWhatIsOffered(t *testing.T) {
	a := newAudited(t, 2)
	dollars := client.Offer{Asset: "USD", Amount: 30, For: "EUR", Want: 24, Life: time.Hour}
	try.Value(a.device(a.paidWallet(100)).Offer(t.Context(), "", dollars))
	try.Value(a.device(a.desks[1]).Offer(t.Context(), "", dollars))
	a.closesWith(2*deposit-130, 130)
}
