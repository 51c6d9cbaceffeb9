package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerThatHasLostItsFillsPaysEachLegOnce(t *testing.T) {
	for name, takersNode := range map[string]uint32{"both desks' legs survive": spared, "only the maker's leg survives": restored} {
		t.Run(name, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, spared, takersNode, restored), t.Context()
			desk, colleague, home, wallet := a.desks[0], a.desks[1], a.tellers[0], a.keyOn(spared)
			a.pay(desk, usd(wallet, 300))
			a.awaitUSD(wallet, 300)
			maker, phone := a.dealer(desk), a.device(wallet)
			try.Value(maker.Offer(ctx, "q1", euros))
			take := client.Take{Offer: a.quoted(phone, desk, 1000), Amount: 100}
			// The desk's take must outlast the recovery, so it is sent while the teller is away.
			try.OK(t, a.tellerWriters[0].Close())
			expect(t, taken(a.open(a.connect(hasty), colleague, client.WriterOptions{}).Take(ctx, "t1", take)), client.InDoubt)
			a.losingWithoutTellers(func() {
				a.startTellers()
				try.Value(phone.Take(ctx, "t1", take))
				try.Value(phone.Take(ctx, "t2", take))
				a.awaitHoldings(desk, maker, 200, 700+300)
				try.Value(phone.Take(ctx, "t3", take)) // which waits in the mailbox
				a.awaitWaiting(desk, 1)
			})
			a.reconcileAll(home, desk, colleague)
			phone, taker := a.device(wallet), a.device(colleague)
			for _, again := range []*client.Writer{phone, taker} {
				if traded := try.Value(again.Take(ctx, "t1", take)); traded.Got != 80 {
					t.Errorf("a repeat comes to %+v", traded)
				}
			}
			expect(t, taken(phone.Take(ctx, "", take)), client.Refused)
			a.awaitHoldings(wallet, nil, 240, 0)
			a.awaitHoldings(colleague, taker, 80, deposit-100)
			a.awaitHoldings(desk, a.device(desk), 1000-320, 700+400)
		})
	}
}

func TestADeskThatHasLostItsDealsIsDebitedOnce(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, spared, spared), t.Context()
	desk, colleague := a.desks[0], a.desks[1]
	try.Value(a.dealer(colleague).Offer(ctx, "q1", euros))
	dollars := client.Offer{Asset: "USD", Amount: 301, For: "EUR", Want: 240, Life: time.Hour}
	a.losingWithoutTellers(func() {
		maker := a.device(desk)
		try.Value(maker.Offer(ctx, "q2", dollars))
		a.eventually("the shares", func() bool {
			return holdings(a.tellerWriters[0].State().Balances) == "400 EUR, 151 USD" && holdings(a.tellerWriters[1].State().Balances) == "400 EUR, 150 USD"
		})
		try.OK(t, maker.Close())
	})
	a.reconcileAll(desk, a.tellers...)
	maker := a.device(desk)
	expect(t, made(maker.Offer(ctx, "q2", dollars)), client.Saved)
	a.awaitHoldings(desk, maker, 0, deposit)
	a.awaitHoldings(colleague, a.device(colleague), 1000, deposit)
}

func TestNoOfferOutlastsARecovery(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk, wallet := tr.desks[0], tr.paidWallet(100)
	phone, maker := tr.device(wallet), tr.dealer(desk)
	try.Value(phone.Offer(ctx, "o1", client.Offer{Asset: "USD", Amount: 50, For: "EUR", Want: 1, Life: time.Hour}))
	try.Value(maker.Offer(ctx, "q1", euros))
	link := tr.quoted(phone, desk, 1000)
	for _, writer := range append(tr.tellerWriters, maker) {
		try.OK(t, writer.Close())
	}
	tr.markRecovery()
	tr.eventually("the mark", func() bool {
		return try.Value(tr.client.Reconciliation(ctx, desk)).Due && try.Value(tr.client.Reconciliation(ctx, tr.home(wallet))).Due
	})
	tr.reconcile(desk)
	for _, teller := range tr.tellers {
		tr.runTeller(teller, client.WriterOptions{}) // which answers for it alone
	}
	expect(t, taken(phone.Take(ctx, "", client.Take{Offer: link, Amount: 10})), client.Refused)
	tr.awaitHoldings(wallet, nil, 0, 100)
	maker = tr.device(desk)
	tr.awaitHoldings(desk, maker, 1000, deposit-100)
	try.Value(maker.Offer(ctx, "q2", euros))
	try.Value(phone.Take(ctx, "", client.Take{Offer: tr.quoted(phone, desk, 1000), Amount: 10}))
}

func TestATellerThatHasLostASaleOfAWalletsOfferBooksIt(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
	desk, home, wallet := a.desks[1], a.tellers[0], a.keyOn(spared)
	a.pay(a.desks[0], usd(wallet, 100))
	a.awaitUSD(wallet, 100)
	link := try.Value(a.device(wallet).Offer(ctx, "o1", client.Offer{Asset: "USD", Amount: 100, For: "EUR", Want: 80, Life: time.Hour})).Link
	try.OK(t, a.dealer(desk).Close())
	try.OK(t, a.tellerWriters[0].Close())
	expect(t, taken(a.open(a.connect(hasty), desk, client.WriterOptions{}).Take(ctx, "t1", client.Take{Offer: link, Amount: 20})), client.InDoubt)
	a.losingWithoutTellers(func() {
		a.startTellers()
		a.awaitWaiting(desk, 1)
	})
	a.reconcileAll(home, desk)
	a.awaitHoldings(wallet, nil, 20, 75)
	a.awaitHoldings(desk, a.device(desk), 980, deposit+25)
	a.eventually("the teller's books", func() bool { return holdings(a.tellerWriters[0].State().Balances) == "20 EUR, 75 USD" })
}

func TestATellerThatLacksADesksRowsWarnsOfItsTrades(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
	desk, home, wallet := a.desks[0], a.tellers[0], a.keyOn(spared)
	a.pay(desk, usd(wallet, 300))
	a.awaitUSD(wallet, 300)
	maker, phone := a.dealer(desk), a.device(wallet)
	try.Value(maker.Offer(ctx, "q1", euros))
	take := client.Take{Offer: a.quoted(phone, desk, 1000), Amount: 100}
	a.losingWithoutTellers(func() {
		a.startTellers()
		try.Value(phone.Take(ctx, "t1", take))
		a.awaitHoldings(desk, maker, 200, 700+100)
	})
	for _, options := range []client.ReconcileOptions{{}, {GiveUp: true, DryRun: true}} {
		if done, _ := a.client.Reconcile(ctx, home, options); !done.RisksTrades {
			t.Errorf("with %+v it comes to %+v", options, done)
		}
	}
	if done := a.reconcile(home, desk); done.RisksTrades {
		t.Errorf("with the rows it comes to %+v", done)
	}
}
