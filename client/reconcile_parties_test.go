package client_test

import (
	"errors"
	"testing"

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
			expect(t, result(impatient.Pay(ctx, "tea", usd(payee, 40))), client.InDoubt)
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
