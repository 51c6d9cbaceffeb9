package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/teller"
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
			a.leavesTake(colleague, take)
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

func TestATakeWhoseAnswerARecoveryLostBlamesNoTeller(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, restored, spared), t.Context()
	desk, colleague := a.desks[0], a.desks[1]
	maker := a.dealer(desk)
	try.Value(maker.Offer(ctx, "q1", euros))
	take := client.Take{Offer: a.quoted(maker, desk, 1000), Amount: 100}
	a.losingWithoutTellers(func() {
		taker := a.device(colleague)
		try.Value(taker.Take(ctx, "t1", take))
		try.OK(t, taker.Close())
	})
	a.reconcileAll(colleague, a.tellers[0], desk)
	taker := a.open(a.connect(impatient), colleague, client.WriterOptions{})
	explains := func(r client.Result) bool {
		t.Helper()
		err := expect(t, r, client.InDoubt).Err
		return strings.Contains(err.Error(), "before the network's recovery") && !errors.Is(err, client.ErrTellerSilent)
	}
	a.eventually("a repeat to name the recovery", func() bool { return explains(taken(taker.Take(ctx, "t1", take))) })
	if found := try.Value(a.client.Find(ctx, colleague, "t1")).Result; !explains(found) {
		t.Errorf("its id comes to %v", found.Err)
	}
	a.eventually("its writer to say the same", func() bool { return explains(try.Value(taker.Lookup("t1")).Result) })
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
	a.leavesTake(desk, client.Take{Offer: link, Amount: 20})
	a.losingWithoutTellers(func() {
		a.startTellers()
		a.awaitWaiting(desk, 1)
	})
	a.reconcileAll(home, desk)
	a.awaitHoldings(wallet, nil, 20, 75)
	a.awaitHoldings(desk, a.device(desk), 980, deposit+25)
	a.eventually("the teller's books", func() bool { return holdings(a.tellerWriters[0].State().Balances) == "20 EUR, 75 USD" })
}

// giveUpOn reconciles all members, the teller with no rows of one desk.
func (a *audited) giveUpOn(absent, teller client.Key, heard ...client.Key) {
	a.t.Helper()
	options := client.ReconcileOptions{GiveUp: true}
	for _, desk := range heard {
		listing := try.Value(a.client.ListSurvivors(a.t.Context(), desk, teller.Address(), 0))
		options.Listings = append(options.Listings, *listing)
	}
	unasked := client.ReconcileOptions{Listings: options.Listings}
	if done, _ := a.client.Reconcile(a.t.Context(), teller, unasked); !done.HoldsOffers {
		a.t.Fatalf("before it gives up, it comes to %+v", done)
	}
	done := try.Value(a.client.Reconcile(a.t.Context(), teller, options))
	if !done.HoldsOffers || done.Unheard[0].Address != absent.Address() {
		a.t.Fatalf("it comes to %+v", done)
	}
	a.reconcileAll(teller)
}

// giveLateRows stops the tellers meanwhile, since the test has no hosts that would start them again.
func (a *audited) giveLateRows(teller, desk client.Key) {
	a.t.Helper()
	for _, writer := range a.tellerWriters {
		try.OK(a.t, writer.Close())
	}
	if done := a.reconcile(teller, desk); done.HoldsOffers {
		a.t.Errorf("with the rows it comes to %+v", done)
	}
	a.reconcileAll(teller)
}

// loseTake has a wallet take from a desk's offer under the id t1, and a recovery lose that at its home, which gives up on the desk's rows.
func (a *audited) loseTake(desk, home, wallet client.Key) client.Take {
	ctx := a.t.Context()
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
	a.giveUpOn(desk, home)
	return take
}

func TestAMakersLateRowsGiveALostTradeItsOtherLeg(t *testing.T) {
	for name, recoveries := range map[string]int{"after one recovery": 0, "after three": 2} {
		t.Run(name, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
			desk, home, wallet := a.desks[0], a.tellers[0], a.keyOn(spared)
			take := a.loseTake(desk, home, wallet)
			impatient := a.open(a.connect(hasty), wallet, client.WriterOptions{})
			expect(t, taken(impatient.Take(ctx, "t1", take)), client.InDoubt)
			expect(t, a.payOnce(wallet, "tea", usd(a.desks[1], 1)), client.Saved) // all else goes on
			for range recoveries {
				for _, writer := range a.tellerWriters {
					try.OK(t, writer.Close())
				}
				a.markRecovery()
				a.reconcileAll(home)
			}

			a.giveLateRows(home, desk)
			if traded := try.Value(a.device(wallet).Take(ctx, "t1", take)); traded.Got != 80 {
				t.Errorf("a repeat comes to %+v", traded)
			}
			a.awaitHoldings(wallet, nil, 80, 199)
			a.awaitHoldings(desk, a.device(desk), 1000-80, 700+100)
		})
	}
}

func TestATakersLateRowsGiveALostTradeItsOtherLeg(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, restored), t.Context()
	maker, taker, home := a.desks[0], a.desks[1], a.tellers[0]
	a.dealer(taker)
	try.Value(a.dealer(maker).Offer(ctx, "q1", euros))
	take := client.Take{Offer: a.quoted(a.device(taker), maker, 1000), Amount: 100}
	try.OK(t, a.tellerWriters[0].Close()) // so that the take outlasts the recovery, and comes again
	a.leavesTake(taker, take)
	a.losingWithoutTellers(func() {
		a.startTellers()
		a.awaitWaiting(taker, 1)
	})
	a.giveUpOn(taker, home, maker)
	wallet := a.keyOn(spared)
	a.pay(maker, usd(wallet, 1))
	a.awaitUSD(wallet, 1) // so the teller has passed the take, and has tidied

	a.giveLateRows(home, taker)
	a.awaitHoldings(taker, a.device(taker), 1000+80, deposit-100)
	a.awaitHoldings(maker, a.device(maker), 1000-80, deposit-1+100)
}

func TestAnIdleTellerReleasesItsOffersAfterLateRows(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
	maker, absent, home, wallet := a.desks[0], a.desks[1], a.tellers[0], a.keyOn(spared)
	a.pay(maker, usd(wallet, 10))
	a.awaitUSD(wallet, 10)
	try.Value(a.dealer(maker).Offer(ctx, "q1", euros))
	a.quoted(a.device(wallet), maker, 1000)
	a.losingWithoutTellers(func() {
		a.startTellers()
		expect(t, a.payOnce(wallet, "tea", usd(absent, 1)), client.Saved)
		a.awaitWaiting(absent, 1)
	})
	a.giveUpOn(absent, home)
	try.OK(t, a.tellerWriters[0].Close())
	host := &teller.Host{Client: a.connect(patient), Key: home}
	running, stop := context.WithCancel(ctx)
	var hosting sync.WaitGroup
	hosting.Go(func() { _ = host.Run(running) }) // if it ends early, nothing is released
	defer func() { stop(); hosting.Wait() }()
	expect(t, a.payOnce(wallet, "cake", usd(a.keyOn(spared), 1)), client.Saved) // so the host is active
	a.eventually("an idle teller", func() bool { return !try.Value(a.client.HasReadyMail(ctx, home)) })

	a.reconcile(home, absent)
	a.awaitHoldings(maker, a.device(maker), 1000, deposit-10)
}

func TestATellerReleasesItsOffersOnceTheUnheardDeskHasLeft(t *testing.T) {
	a, ctx := newHalvedAudited(t, 3, spared, spared, spared, restored), t.Context()
	maker, absent, home, wallet := a.desks[0], a.desks[1], a.tellers[0], a.keyOn(spared)
	a.pay(maker, usd(wallet, 10))
	a.awaitUSD(wallet, 10)
	try.Value(a.dealer(maker).Offer(ctx, "q1", euros))
	a.quoted(a.device(wallet), maker, 1000)
	a.losingWithoutTellers(func() {
		a.startTellers()
		expect(t, a.payOnce(wallet, "tea", usd(absent, 1)), client.Saved)
		a.awaitWaiting(absent, 1)
	})
	a.giveUpOn(absent, home)
	a.abandon(absent)
	a.awaitHoldings(maker, a.device(maker), 1000, deposit-10)
}

// closeWaitsFor goes on with a close until only one member is waited for, and with these words.
func (a *audited) closeWaitsFor(member client.Key, words string) {
	a.t.Helper()
	a.eventually(words, func() bool {
		v, report, err := a.client.CloseBooks(a.t.Context(), a.auditor, a.account, client.CloseOptions{})
		try.OK(a.t, err)
		if report != nil || len(v.Faults) > 0 {
			a.t.Fatalf("the close comes to %q", a.describe(v))
		}
		a.answer(a.desks...)
		return len(v.Waits) == 1 && v.Waits[0].Member == member.Address() && strings.Contains(v.Waits[0].Why, words)
	})
}

func TestACloseAccusesNobodyWhileATellerWaitsForRows(t *testing.T) {
	a := newHalvedAudited(t, 2, spared, spared, restored)
	desk, home, wallet := a.desks[0], a.tellers[0], a.keyOn(spared)
	a.loseTake(desk, home, wallet)
	a.closeWaitsFor(home, "rows of a colleague")

	a.giveLateRows(home, desk)
	a.closeWaitsFor(home, "start again")
	a.awaitHoldings(desk, a.device(desk), 1000-80, 700+100)
	a.try(client.CloseOptions{NewRoot: true})
	a.closesWith(2*deposit-200, 200)
}

func TestACloseAccusesNobodyWhileADeskWaitsForRows(t *testing.T) {
	a := newHalvedAudited(t, 2, restored, spared, spared)
	payer, payee := a.desks[0], a.desks[1]
	a.losingWithoutTellers(func() {
		a.pay(payer, usd(payee, 40))
		a.receive(payee, 1)
	})
	try.Value(a.client.Reconcile(t.Context(), payer, client.ReconcileOptions{GiveUp: true}))
	a.reconcileAll(payer)
	a.closeWaitsFor(payer, "rows of a colleague")

	a.reconcile(payer, payee)
	a.closeWaitsFor(payer, "start again")
	a.try(client.CloseOptions{NewRoot: true})
	a.closesWith(2*deposit, 0)
}

// leavesTake has a desk's take wait for a teller that is away.
func (a *audited) leavesTake(desk client.Key, take client.Take) {
	a.t.Helper()
	taker := a.open(a.connect(impatient), desk, client.WriterOptions{})
	a.eventually("the take to be sent", func() bool {
		return expect(a.t, taken(taker.Take(a.t.Context(), "t1", take)), client.InDoubt).Number > 0
	})
	a.awaitMail(a.tellers[0], 1)
}

// awaitSilentTeller repeats an order in doubt until a try of it is saved.
func (w *world) awaitSilentTeller(order func() client.Result) {
	w.t.Helper()
	w.eventually("a try that is saved", func() bool {
		return errors.Is(expect(w.t, order(), client.InDoubt).Err, client.ErrTellerSilent)
	})
}
