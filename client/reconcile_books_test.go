package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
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
	a.banks = append(a.banks, bank)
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

func TestALostHandOverIsRebookedFromTheHeirsRows(t *testing.T) {
	for name, consumed := range map[string]bool{"waiting": false, "consumed": true} {
		t.Run(name, func(t *testing.T) {
			a, ctx := newHalvedAudited(t, 2, restored, spared, spared), t.Context()
			leaver, heir, folder := a.desks[0], a.desks[1], client.WriterOptions{State: t.TempDir()}
			bank := a.suspendPayout(leaver)
			a.receive(leaver, 1)
			handOver := func(options client.WriterOptions) error {
				writer := a.open(a.client, leaver, options)
				return errors.Join(writer.HandOver(ctx, heir.Address()), writer.Close())
			}
			a.losingWithoutTellers(func() {
				try.OK(t, handOver(folder))
				a.awaitWaiting(heir, 2)
				if consumed {
					a.receive(heir, 2)
				}
			})
			done, err := a.client.Reconcile(ctx, leaver, client.ReconcileOptions{State: folder.State})
			if !errors.Is(err, client.ErrUnheard) || done.Unheard[0].Address != heir.Address() {
				t.Errorf("a folder alone ends with %+v, %v", done, err)
			}
			try.Value(a.client.Reconcile(ctx, leaver, client.ReconcileOptions{GiveUp: true}))
			if err := handOver(client.WriterOptions{}); !errors.Is(err, client.ErrInvalid) {
				t.Fatalf("a hand-over without the heir's rows ends with %v", err)
			}
			a.reconcileAll(leaver, heir, bank)
			try.OK(t, handOver(client.WriterOptions{}))
			a.closesWith(2*deposit, 0)
			writer := a.open(a.client, heir, client.WriterOptions{})
			try.OK(t, writer.Claim(ctx))
			if entries := try.Value(writer.SuspenseEntries()); len(entries) != 1 || entries[0].Amount != 20 {
				t.Errorf("the heir's suspense is %+v", entries)
			}
		})
	}
}

func TestALostSweepIsNotSentAgain(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared, spared), t.Context()
	desk, home, wallet := a.desks[0], a.tellers[0], a.keyOn(spared)
	a.record(desk, debtTo(wallet, 100))
	a.losingWithoutTellers(func() { a.expectAccount(wallet, 100, desk) })
	try.Value(a.client.Reconcile(ctx, desk, client.ReconcileOptions{GiveUp: true}))
	a.receive(desk, 0)

	var listing client.Listing
	try.OK(t, json.Unmarshal(try.Value(json.Marshal(try.Value(a.client.ListSurvivors(ctx, home, desk.Address(), 0)))), &listing))
	for _, want := range []int{2, 0} { // one sweep has the debt, and one says that there are no more
		if done := try.Value(a.client.Reconcile(ctx, desk, client.ReconcileOptions{Listings: []client.Listing{listing}})); len(done.Rebooked) != want {
			t.Errorf("it rebooks %+v", done.Rebooked)
		}
	}
	a.reconcileAll(desk)
	a.closes(fmt.Sprint(2*deposit+100, " = ", 2*deposit, " + ", 100), client.CloseOptions{AcceptOpenings: true}, a.desks...)
	a.expectAccount(wallet, 100, desk)
}

func TestALostNoteIsWrittenOffAndHoldsUpNoLaterClose(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, restored, spared), t.Context()
	payer, payee := a.desks[0], a.desks[1]
	a.closesWith(2*deposit, 0)
	a.losingWithoutTellers(func() {
		a.pay(payer, usd(payee, 40))
		a.awaitWaiting(payee, 1)
	})
	a.reconcileAll(payer)
	a.eventually("the amount", func() bool {
		a.answer(a.desks...)
		verdict, report, err := a.client.CloseBooks(ctx, a.auditor, a.account, client.CloseOptions{})
		if err != nil || report != nil {
			t.Fatalf("a close that accepts nothing ends with %+v, %v", verdict, err)
		}
		return len(verdict.Missing) == 1 && verdict.Missing[0].Amount.String() == "40"
	})
	a.closes(fmt.Sprint(2*deposit-40, " = ", 2*deposit-40, " + 0"), client.CloseOptions{AcceptOpenings: true}, a.desks...)
	a.pay(payer, usd(payee, 40))
	a.closesWith(2*deposit-40, 0)
	var saved client.Report
	try.OK(t, codec.Decode(codec.Encode(a.report), &saved))
	if losses := try.Value(saved.Verify(a.Network)).Losses; len(losses) != 1 || losses[0].Amount.String() != "40" {
		t.Errorf("a later report has the losses %+v", losses)
	}
}

func TestALoneKeysLastMessageIsNoSignOfALoss(t *testing.T) {
	w := newWorld(t)
	payer, payee := w.funded(100), client.GenerateKey()
	message := client.Payment{To: payee.Address(), Memo: []byte("thanks")}
	expect(t, w.payOnce(payer, "tea", usd(payee, 7)), client.Saved)
	expect(t, w.payOnce(payer, "thanks", message), client.Saved)
	w.awaitWaiting(payee, 2)
	w.markRecovery()
	expect(t, w.payOnce(payer, "again", message), client.InDoubt, client.ErrUnreconciled) // or it could take a lost payment's number
	if done := w.reconcile(payer); len(done.Rebooked) > 0 {
		t.Errorf("it rebooks %+v", done.Rebooked)
	}
	expect(t, w.payOnce(payer, "again", message), client.Saved)
}

func TestALoneKeysLastReturnIsNoSignOfALoss(t *testing.T) {
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) {
			w := newTreasury(newWorld(t, withWeb), 2)
			key, other := w.funded(100), w.funded(100)
			w.pay(key, from(client.OwnBalance, usd(other, 7)))
			w.pay(other, from(client.OwnBalance, usd(key, 5)))
			w.awaitWaiting(key, 1)
			if language == "Go" {
				w.receiveWith(key, turnDown, 1)
			} else { // which credits no stranger
				w.newDevice().call("collect", key, "", client.Payment{})
			}
			w.awaitWaiting(other, 2)
			w.markRecovery()
			if done, _ := w.client.Reconcile(t.Context(), key, client.ReconcileOptions{}); done.Unheard[0].Number > 0 {
				t.Errorf("with no rows it comes to %+v", done)
			}
			if done := w.reconcile(key, other); len(done.Rebooked)+len(done.Awaited) > 0 {
				t.Errorf("with the rows it comes to %+v", done)
			}
		})
	}
}

func TestAReturnThatTakesALostPaymentsNumberHidesNothing(t *testing.T) {
	w := newHalvedWorld(t)
	key, other := w.keyOn(restored), w.keyOn(spared)
	anyone := client.WriterOptions{Accept: client.AcceptAll}
	for _, each := range []client.Key{key, other} {
		w.send(usd(each, 100))
		w.receiveWith(each, anyone, 1)
	}
	w.pay(key, usd(other, 1))
	w.pay(other, usd(key, 5))
	w.awaitWaiting(key, 1)
	w.losing(func() {
		expect(t, w.payOnce(key, "tea", usd(other, 7)), client.Saved)
		w.awaitWaiting(other, 2)
	})
	w.receiveWith(key, turnDown, 1)
	w.awaitWaiting(other, 3)
	done, err := w.client.Reconcile(t.Context(), key, client.ReconcileOptions{})
	if !errors.Is(err, client.ErrUnheard) || done.Unheard[0].Number == 0 {
		t.Errorf("it comes to %+v, %v", done, err)
	}
	w.reconcile(key, other)
	w.expectBalance(key, 92)
}

func TestALostPayoutIsNamedAndThenWrittenOff(t *testing.T) {
	a := newHalvedAudited(t, 2, spared, spared, spared)
	payer, bank := a.desks[0], a.keyOn(restored)
	a.nameBank(bank)
	closes := func(figure int, accept bool, faults int, short, lost string) {
		t.Helper()
		options := client.CloseOptions{Expect: map[string]string{"USD": fmt.Sprint(figure)}, AcceptOpenings: accept}
		var v *client.Verdict
		a.eventually("the close", func() bool {
			a.answer(a.desks...)
			verdict, report, err := a.client.CloseBooks(t.Context(), a.auditor, a.account, options)
			try.OK(t, err)
			v, a.report = verdict, report
			return report != nil
		})
		var named string
		for _, l := range v.Short {
			named += l.Amount.String()
		}
		if len(v.Faults) != faults || named != short || v.Totals[0].Lost.String() != lost {
			t.Fatalf("with the figure %d it comes to %+v", figure, v)
		}
	}
	for range 2 { // nothing was recovered yet
		closes(2*deposit+7, true, 1, "", "0")
	}
	a.losingWithoutTellers(func() {
		a.pay(payer, usd(bank, 40))
		a.awaitWaiting(bank, 1)
	})
	a.reconcileAll(payer)
	closes(2*deposit+9, true, 1, "49", "0") // a mistyped figure
	closes(2*deposit, true, 1, "40", "0")
	closes(2*deposit, true, 0, "", "40")
	a.pay(payer, usd(bank, 40))
	closes(2*deposit-40, false, 0, "", "40")
	var saved client.Report
	try.OK(t, codec.Decode(codec.Encode(a.report), &saved))
	if losses := try.Value(saved.Verify(a.Network)).Losses; len(losses) != 1 || !losses[0].IsAtBank() {
		t.Errorf("a later report has the losses %+v", losses)
	}
	for range 2 { // the figures have matched since
		closes(2*deposit, true, 1, "", "40")
	}
}
