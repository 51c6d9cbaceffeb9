package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// reconcileAll has the payer reconcile with what these payees list, and then the other members, which have lost nothing.
func (a *audited) reconcileAll(payer client.Key, payees ...client.Key) {
	a.t.Helper()
	a.reconcile(payer, payees...)
	for _, member := range slices.Concat(a.desks, a.tellers) {
		a.reconcile(member)
	}
	a.startTellers()
}

func (a *audited) startTellers() {
	for i, teller := range a.tellers {
		a.tellerWriters[i] = a.runTeller(teller, client.WriterOptions{})
	}
}

func TestARebookedRefundCountsAgainstItsSale(t *testing.T) {
	for name, withFolder := range map[string]bool{"by the folder": true, "by the teller's rows": false} {
		t.Run(name, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, spared, restored, spared), t.Context()
			shop, wallet, folder := a.desks[1], a.keyOn(spared), client.WriterOptions{State: t.TempDir()}
			a.pay(a.desks[0], usd(wallet, 90))
			a.awaitUSD(wallet, 90)
			sell := func(reference string) {
				expect(t, a.payRequest(wallet, a.request(a.client, reference)), client.Saved)
				a.receive(shop, 1)
			}
			sell("lamp")
			sell("vase")
			a.losingWithoutTellers(func() {
				till := a.open(a.client, shop, folder)
				try.Value(till.Refund(ctx, "scratch", "lamp", 20))
				try.OK(t, till.Close())
				a.awaitUSD(wallet, 50)
			})
			if withFolder {
				try.Value(a.client.Reconcile(ctx, shop, client.ReconcileOptions{State: folder.State}))
			}
			a.reconcileAll(shop, a.tellers...)
			rebooked := try.Value(a.client.Now(ctx))
			a.eventually("a later time", func() bool { return try.Value(a.client.Now(ctx)).Sub(rebooked) > time.Millisecond })
			sell("rug")

			till, unsure := a.device(shop), uint64(20)
			if withFolder {
				unsure = 0
			}
			for reference, want := range map[string]uint64{"lamp": 20, "vase": unsure, "rug": 0} {
				if sale := try.Value(till.Sale(ctx, reference)); sale.Refunded != want || sale.AtMost != (want > 0) {
					t.Errorf("the sale of the %s is %+v", reference, sale)
				}
			}
			expect(t, result(till.Refund(ctx, "scratch", "lamp", 20)), client.Saved)
			expect(t, result(till.Refund(ctx, "again", "lamp", 11)), client.Refused, client.ErrOverRefund)
			expect(t, result(till.Refund(ctx, "the rest", "lamp", 10)), client.Saved)
			expect(t, result(till.Refund(ctx, "more", "lamp", 1)), client.Refused, client.ErrOverRefund)
			a.awaitUSD(wallet, 30)
		})
	}
}

// suspendPayout has a bank return a payout of 20 after it was removed.
func (a *audited) suspendPayout(payer client.Key) (bank client.Key) {
	bank = a.keyOn(spared)
	amend := func(change func(*client.Roster)) {
		try.OK(a.t, a.tellerWriters[0].Close()) // a running one would hear of it a moment later
		a.amend(change, a.desks...)
		a.startTellers()
	}
	amend(func(r *client.Roster) { r.AddBank(bank.Address()) })
	a.pay(payer, usd(bank, 20))
	amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) })
	a.receiveWith(bank, turnDown, 1)
	return bank
}

func TestADesksLostSettlementOfSuspenseIsRepeatedAndPaysOnce(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, spared), t.Context()
	desk, wallet := a.desks[0], a.keyOn(spared)
	bank := a.suspendPayout(desk)
	a.receive(desk, 1)
	settle := func() error {
		writer := a.open(a.client, desk, client.WriterOptions{})
		try.OK(t, writer.Claim(ctx))
		entry := try.Value(writer.SuspenseEntries())[0]
		_, err := writer.Settle(ctx, entry.ID, client.Decision{To: client.ToWallet, Wallet: new(wallet.Address())})
		return errors.Join(err, writer.Close())
	}
	a.losingWithoutTellers(func() {
		try.OK(t, settle())
		a.awaitUSD(wallet, 20)
	})
	a.reconcileAll(desk, a.tellers[0], bank)
	try.OK(t, settle())
	a.expectBalance(desk, deposit-20)
	a.closesWith(2*deposit-20, 20)
}

func TestATellersLostSettlementOfSuspenseIsRepeatedAndPaysOnce(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, spared, restored), t.Context()
	shop, home, wallet := a.desks[1], a.tellers[0], a.keyOn(spared)
	a.pay(a.desks[0], usd(wallet, 20))
	a.awaitUSD(wallet, 20)
	bank := a.suspendPayout(wallet)
	settle := func(amount uint64) error {
		writer := a.tellerWriters[0]
		decision := client.Decision{To: client.ToWallet, Wallet: new(shop.Address()), Amount: amount}
		_, err := writer.Settle(ctx, try.Value(writer.SuspenseEntries())[0].ID, decision)
		return err
	}
	a.eventually("the entry", func() bool { return len(try.Value(a.tellerWriters[0].SuspenseEntries())) == 1 })
	a.losingWithoutTellers(func() {
		try.OK(t, settle(20))
		a.receive(shop, 1)
	})
	a.reconcileAll(home, shop, bank)
	if err := settle(19); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("another amount ends with %v", err)
	}
	try.OK(t, settle(20))
	a.closesWith(2*deposit, 0)
	a.expectBalance(shop, deposit+20)
}

func TestAFolderDoesNotVouchForAHandOverThatWasLost(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, spared), t.Context()
	leaver, heir, folder := a.desks[0], a.desks[1], client.WriterOptions{State: t.TempDir()}
	a.pay(leaver, usd(a.bank, 1)) // whose sum is handed over
	a.losingWithoutTellers(func() {
		writer := a.open(a.client, leaver, folder)
		try.OK(t, errors.Join(writer.HandOver(ctx, heir.Address()), writer.Close()))
		a.awaitWaiting(heir, 2)
	})
	listing := try.Value(a.client.ListSurvivors(ctx, heir, leaver.Address(), 0))
	done, err := a.client.Reconcile(ctx, leaver, client.ReconcileOptions{State: folder.State, Listings: []client.Listing{*listing}})
	if !errors.Is(err, client.ErrUnheard) || done.Unheard[0].Address != heir.Address() || !done.Unheard[0].Partial {
		t.Errorf("it ends with %+v, %v", done, err)
	}
}
