package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectUnheard fails unless a key cannot be reconciled without one party's rows.
func (w *world) expectUnheard(party, key client.Key, options client.ReconcileOptions) {
	w.t.Helper()
	done, err := w.client.Reconcile(w.t.Context(), key, options)
	if !errors.Is(err, client.ErrUnheard) || len(done.Unheard) != 1 || done.Unheard[0].Address != party.Address() {
		w.t.Fatalf("with no rows it ends with %+v, %v", done, err)
	}
}

func TestAPayoutThatABankHasConsumedIsPaidOnce(t *testing.T) {
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) {
			w := newHalvedWorld(t)
			desk, bank, stale := w.keyOn(restored), w.keyOn(spared), client.WriterOptions{State: t.TempDir()}
			tr := foundWith(w, 2, desk, w.keyOn(spared), w.keyOn(spared))
			tr.nameBank(bank)
			w.receiveWith(desk, stale, 0)
			w.losing(func() {
				expect(t, w.payOnce(desk, "payout", usd(bank, 400)), client.Saved)
				w.awaitWaiting(bank, 1)
				if language == "Go" {
					w.receive(bank, 1)
				} else {
					w.newDevice().call("collect", bank, "", client.Payment{})
				}
			})
			w.expectUnheard(bank, desk, client.ReconcileOptions{State: stale.State})
			w.reconcile(desk, bank)
			expect(t, w.payOnce(desk, "payout", usd(bank, 400)), client.Saved)
			w.expectBalance(desk, deposit-400)
			w.awaitWaiting(bank, 0)
		})
	}
}

func TestABankThatHasOnlyDepositedListsInFullAndHearsWithoutATakeOver(t *testing.T) {
	tr, bank, ctx := newTreasury(newWorld(t), 2), client.GenerateKey(), t.Context()
	desk := tr.desks[0]
	tr.nameBank(bank)
	banker := tr.banker(bank, "")
	try.Value(banker.Deposit(ctx, "credit", usd(desk, 70)))
	try.OK(t, banker.Close())
	tr.pay(desk, usd(bank, 5))
	tr.awaitWaiting(bank, 1)
	tr.markRecovery()
	tr.reconcile(desk)
	try.Value(tr.client.Reconcile(ctx, bank, client.ReconcileOptions{
		Listings:      []client.Listing{*try.Value(tr.client.ListSurvivors(ctx, desk, bank.Address(), 0))},
		BeforeFencing: func() error { return errors.New("it runs") },
	}))
	if !try.Value(tr.client.Reconciliation(ctx, bank)).Fresh {
		t.Error("a bank that was fenced would not start again")
	}
}

func TestAMemberWhoseWholeChainIsLostHearsItsBank(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	desk, bank := w.keyOn(restored), w.keyOn(spared)
	account := &client.Account{
		Name: "treasury", Partitions: []client.Address{desk.Address()}, Banks: []client.Address{bank.Address()},
	}
	joins := client.WriterOptions{Account: account, Accept: client.AcceptAll}
	w.send(usd(desk, 100))
	w.losing(func() {
		w.receiveWith(desk, joins, 1)
		expect(t, w.payOnce(desk, "payout", usd(bank, 60)), client.Saved)
		w.receiveWith(bank, client.WriterOptions{Accept: client.AcceptAll}, 1)
	})
	if err := w.writer(w.client, desk, joins).Claim(ctx); !errors.Is(err, client.ErrUnreconciled) {
		t.Fatalf("its claim ends with %v", err)
	}
	options := client.ReconcileOptions{Account: account, Recovery: recoveryOf(desk).Secret.Address()}
	w.expectUnheard(bank, desk, options)
	options.Listings = []client.Listing{*try.Value(w.client.ListSurvivors(ctx, bank, desk.Address(), 0))}
	try.Value(w.client.Reconcile(ctx, desk, options))
	w.receiveWith(desk, joins, 1)
	expect(t, w.payOnce(desk, "payout", usd(bank, 60)), client.Saved)
	w.expectBalance(desk, 40)
}

func TestLateRowsDebitAPaymentThatWasRepeatedAfterGivingUp(t *testing.T) {
	w := newHalvedWorld(t)
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	payer, payee := tr.desks[0], tr.desks[1]
	w.losing(func() {
		expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
		tr.receive(payee, 1)
	})
	try.Value(w.client.Reconcile(t.Context(), payer, client.ReconcileOptions{GiveUp: true}))
	expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
	w.awaitWaiting(payee, 1)
	w.reconcile(payer, payee)
	w.expectBalance(payer, deposit-120)
}

func TestATellerPaysNoEarlierOrderAgainToAPartyThatItGaveUpOn(t *testing.T) {
	for _, party := range []string{"a desk", "a bank"} {
		t.Run(party, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
			desk, payee, home, wallet := a.desks[0], a.desks[1], a.tellers[0], a.keyOn(spared)
			if party == "a bank" {
				payee = a.keyOn(spared)
				a.amend(func(r *client.Roster) { r.AddBank(payee.Address()) }, a.desks...)
			}
			a.pay(desk, usd(wallet, 100))
			a.awaitUSD(wallet, 100)
			try.OK(t, a.tellerWriters[0].Close()) // so that the order outlasts the recovery, and comes again
			impatient := a.open(a.connect(hasty), wallet, client.WriterOptions{})
			a.awaitSilentTeller(func() client.Result { return result(impatient.Pay(ctx, "tea", usd(payee, 40))) })
			a.losingWithoutTellers(func() {
				a.startTellers()
				a.receive(payee, 1)
			})
			for _, member := range []client.Key{home, desk} {
				try.Value(a.client.Reconcile(ctx, member, client.ReconcileOptions{GiveUp: true}))
			}
			a.startTellers()
			expect(t, a.payOnce(wallet, "cake", usd(desk, 1)), client.Saved) // so the teller has passed the order
			a.awaitUSD(wallet, 99)

			try.OK(t, a.tellerWriters[0].Close())
			a.reconcile(home, payee)
			a.startTellers()
			expect(t, a.payOnce(wallet, "tea", usd(payee, 40)), client.Saved)
			a.awaitUSD(wallet, 59)
			a.awaitWaiting(payee, 0)
		})
	}
}

func TestARebookedPaymentCountsAgainstTheDailyLimit(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, restored), t.Context()
	desk, shop, home, wallet := a.desks[0], a.desks[1], a.tellers[0], a.keyOn(spared)
	limits := []client.Limit{{Asset: "USD", Payment: client.Unlimited, Day: 500}}
	a.pay(shop, usd(wallet, 900))
	a.awaitUSD(wallet, 900)
	try.OK(t, a.client.SetLimits(ctx, home, wallet.Address(), client.Controls{Limits: limits}))
	limited := a.device(desk)
	try.OK(t, errors.Join(limited.SetLimits(limits), limited.Claim(ctx), limited.Close()))
	a.losingWithoutTellers(func() {
		for _, payer := range []client.Key{desk, wallet} {
			expect(t, a.payOnce(payer, "first", usd(shop, 400)), client.Saved)
		}
		a.receive(shop, 2)
	})
	today := time.Now().UTC().YearDay()
	a.reconcile(desk, shop)
	a.reconcileAll(home, shop)
	for _, payer := range []client.Key{desk, wallet} {
		second := a.payOnce(payer, "second", usd(shop, 400))
		if !client.IsOverLimit(second.Err) && time.Now().UTC().YearDay() == today {
			t.Errorf("the second payment is %+v", second)
		}
	}
}

func TestEachLostPaymentOfOneRequestIsRebookedForItsOwnPayer(t *testing.T) {
	for _, loser := range []string{"the teller", "the shop"} {
		t.Run(loser, func(t *testing.T) {
			shopsNode := map[string]uint32{"the teller": spared, "the shop": restored}[loser]
			a := newHalvedAudited(t, 2, spared, shopsNode, 1-shopsNode)
			shop, home, wallets := a.desks[1], a.tellers[0], []client.Key{a.keyOn(spared), a.keyOn(spared), a.keyOn(spared)}
			for _, wallet := range wallets {
				a.pay(a.desks[0], usd(wallet, 30))
				a.awaitUSD(wallet, 30)
			}
			request := a.request(a.client, "lamp")
			allPay := func() {
				for i, wallet := range wallets {
					expect(t, a.payRequest(wallet, request), client.Saved)
					a.awaitWaiting(shop, i+1)
				}
			}
			sell := func() {
				a.receive(shop, 3)
				a.awaitUSD(wallets[1], 30)
				a.awaitUSD(wallets[2], 30)
			}
			if loser == "the teller" {
				a.losingWithoutTellers(allPay)
				a.reconcileAll(home, shop)
				sell()
			} else {
				allPay()
				a.losingWithoutTellers(sell)
				a.reconcileAll(shop, home)
				a.receive(shop, 3)
			}
			a.closesWith(2*deposit-60, 60)
			if sale := try.Value(a.device(shop).Sale(t.Context(), "lamp")); sale.Payer != wallets[0].Address() {
				t.Errorf("the sale is %+v", sale)
			}
		})
	}
}

func TestDealsThatAreLostWithTheirTellersMailboxAreNotWrittenOff(t *testing.T) {
	for name, pays := range map[string]uint64{"part of an offer is sold": 100, "all of it is": 1000} {
		t.Run(name, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
			maker, taker, home := a.desks[0], a.desks[1], a.tellers[0]
			try.OK(t, a.dealer(maker).Close())
			var take client.Take
			a.losingWithoutTellers(func() {
				quoting, taking := a.device(maker), a.device(taker)
				try.Value(quoting.Offer(ctx, "q1", euros))
				take = client.Take{Offer: a.quoted(taking, maker, 1000), Amount: pays}
				try.Value(taking.Take(ctx, "t1", take))
				a.awaitHoldings(maker, quoting, 200, deposit+pays)
				try.OK(t, errors.Join(quoting.Close(), taking.Close()))
			})
			a.reconcileAll(home, maker, taker)
			again := a.device(taker)
			a.awaitHoldings(taker, again, pays*8/10, deposit-pays)
			expect(t, taken(again.Take(ctx, "t1", take)), client.Saved)
			try.OK(t, again.Close())

			var verdict *client.Verdict
			a.eventually("the close", func() bool {
				a.answer(a.desks...)
				v, report, err := a.client.CloseBooks(ctx, a.auditor, a.account, client.CloseOptions{AcceptOpenings: true})
				try.OK(t, err)
				verdict = v
				return report != nil || len(v.Faults) > 0
			})
			var lost []string
			for _, loss := range verdict.Losses {
				lost = append(lost, loss.Amount.String()+" "+loss.Asset)
			}
			if want := map[uint64]string{100: "720 EUR"}[pays]; len(verdict.Faults) > 0 || strings.Join(lost, ", ") != want {
				t.Errorf("the close comes to %q, and writes off %q", a.describe(verdict), lost)
			}
		})
	}
}
