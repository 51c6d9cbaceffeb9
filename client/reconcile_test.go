package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/teller"
	"noterelay.example/noterelay/internal/testnet/try"
)

// markRecovery tells the network that it was recovered, and loses nothing.
func (w *world) markRecovery() {
	w.t.Helper()
	var wanted [3]uint64
	try.Until(w.t, "three operators mark a recovery", func() bool {
		marked := true
		for operator := range wanted {
			n := w.Nodes[operator][0]
			client := admin.Client{Address: n.Admin, Secret: admin.Secret(n.Network, n.Key, n.Index)}
			marking, err := client.AgreeToMark(w.t.Context(), wanted[operator])
			wanted[operator] = max(wanted[operator], marking.Wanted)
			marked = marked && err == nil && marking.Spread != nil && marking.Spread.Safe
		}
		return marked
	})
}

// reconcile has a payer go on, with what these payees and the named banks list.
func (w *world) reconcile(payer client.Key, payees ...client.Key) client.Reconciled {
	w.t.Helper()
	var options client.ReconcileOptions
	for _, payee := range slices.Concat(payees, w.banks) {
		options.Listings = append(options.Listings, *try.Value(w.client.ListSurvivors(w.t.Context(), payee, payer.Address(), 0)))
	}
	done, err := w.client.Reconcile(w.t.Context(), payer, options)
	if err != nil {
		w.t.Fatalf("%v: %+v", err, done)
	}
	return done
}

// payOnce pays under an id from a new folder.
func (w *world) payOnce(from client.Key, id string, p client.Payment) client.Result {
	writer := w.open(w.client, from, client.WriterOptions{})
	defer func() { try.OK(w.t, writer.Close()) }()
	return result(writer.Pay(w.t.Context(), id, p))
}

func (w *world) awaitWaiting(key client.Key, count int) {
	w.t.Helper()
	w.eventually("the notes", func() bool { return len(spoken(try.All(w.client.Inbox(w.t.Context(), key)))) == count })
}

// newHalvedAudited has a member on each of these nodes, the desks first.
func newHalvedAudited(t *testing.T, desks int, nodes ...uint32) *audited {
	w := newHalvedWorld(t)
	var keys []client.Key
	for _, node := range nodes {
		keys = append(keys, w.keyOn(node))
	}
	a := &audited{treasury: foundWith(w, desks, keys...), auditor: client.GenerateKey()}
	a.amend(func(r *client.Roster) {
		r.AddBank(a.bank.Address())
		r.Auditors = []client.Address{a.auditor.Address()}
	}, a.desks...)
	return a
}

// losingWithoutTellers stops the tellers before the recovery.
func (a *audited) losingWithoutTellers(writes func()) {
	a.losing(func() {
		writes()
		for _, writer := range a.tellerWriters {
			try.OK(a.t, writer.Close())
		}
	})
}

func (a *audited) closesWith(held, owed int) {
	a.t.Helper()
	a.closes(fmt.Sprint(held+owed, " = ", held, " + ", owed), client.CloseOptions{}, a.desks...)
}

func TestADeskPaysNothingTwiceAfterARecoveryHasLostItsDebits(t *testing.T) {
	a, ctx := newHalvedAudited(t, 3, restored, spared, spared, spared), t.Context()
	payer, prompt, absent, home := a.desks[0], a.desks[1], a.desks[2], a.tellers[0]
	wallet, bank := a.keyOn(spared), a.keyOn(spared)
	a.nameBank(bank)
	payments := map[string]client.Payment{"consumed": usd(prompt, 400), "waiting": usd(absent, 30), "wages": usd(wallet, 20), "payout": usd(bank, 5)}
	a.losingWithoutTellers(func() {
		for id, p := range payments {
			expect(t, a.payOnce(payer, id, p), client.Saved)
		}
		a.receive(prompt, 1)
		a.receive(bank, 1)
		a.awaitUSD(wallet, 20)
		a.awaitWaiting(absent, 1)
	})
	expect(t, a.payOnce(payer, "consumed", payments["consumed"]), client.InDoubt, client.ErrUnreconciled)
	expect(t, a.payOnce(payer, "new", usd(prompt, 1)), client.InDoubt, client.ErrUnreconciled)
	for _, id := range []string{"consumed", "never paid"} {
		expect(t, try.Value(a.client.Find(ctx, payer, id)).Result, client.InDoubt, client.ErrUnreconciled)
	}

	done, err := a.client.Reconcile(ctx, payer, client.ReconcileOptions{})
	var named []client.Address
	for _, holder := range done.Unheard {
		named = append(named, holder.Address)
	}
	payees := []client.Key{prompt, absent, home, bank}
	if !errors.Is(err, client.ErrUnheard) || len(named) != 4 || slices.ContainsFunc(payees, func(k client.Key) bool { return !slices.Contains(named, k.Address()) }) {
		t.Fatalf("with no rows it ends with %v, and names %v", err, done.Unheard)
	}
	if done := a.reconcile(payer, payees...); len(done.Rebooked) != len(payments) {
		t.Errorf("it rebooks %+v", done.Rebooked)
	}
	if again := a.reconcile(payer, payees...); len(again.Rebooked) > 0 {
		t.Errorf("a second run rebooks %+v", again.Rebooked)
	}
	for _, member := range payees[:3] {
		a.reconcile(member)
	}
	a.runTeller(home, client.WriterOptions{})
	for id, p := range payments {
		expect(t, a.payOnce(payer, id, p), client.Saved)
		expect(t, try.Value(a.client.Find(ctx, payer, id)).Result, client.Saved)
		p.Amount++
		expect(t, a.payOnce(payer, id, p), client.Refused, client.ErrKeyReused)
	}
	if fate := try.Value(a.outbox(a.client, payer).Fate(ctx, "consumed")); fate != client.Consumed {
		t.Errorf("the rebooked payment's fate is %v", fate)
	}
	expect(t, a.payOnce(payer, "new", usd(prompt, 1)), client.Saved)
	a.closesWith(3*deposit-25, 20)
	a.expectBalance(payer, deposit-456)
	a.expectBalance(prompt, deposit+401)
	a.expectBalance(absent, deposit+30)
}

// A writer stores each commit with its next write, so after a crash its last transition is still open.
func TestACrashedDesksFolderIsEnoughToReconcile(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 3, w.keyOn(restored), w.keyOn(spared), w.keyOn(restored))
	payer, payee, alsoRestored, options := tr.desks[0], tr.desks[1], tr.desks[2], client.WriterOptions{State: t.TempDir()}
	firstLost, lastLost := []client.Payment{usd(alsoRestored, 10), usd(payee, 20)}, []client.Payment{usd(payee, 30), usd(alsoRestored, 40)}
	w.losing(func() {
		desk := w.open(w.client, payer, options)
		try.Value(desk.Pay(ctx, "gone", usd(alsoRestored, 1)))
		try.Value(desk.PayAll(ctx, "first lost", firstLost...))
		try.Value(desk.PayAll(ctx, "last lost", lastLost...))
		try.Value(desk.Pay(ctx, "last", usd(payee, 5)))
		desk.Crash()
		w.awaitWaiting(payee, 3)
	})
	done := try.Value(w.client.Reconcile(ctx, payer, client.ReconcileOptions{State: options.State}))
	if len(done.Rebooked) != 3 || done.SetAside == "" {
		t.Errorf("it ends with %+v", done)
	}
	desk := w.writer(w.client, payer, options)
	if run, err := desk.PayRows(ctx, []client.Row{{Line: 2, ID: "last", Payment: usd(payee, 6)}}, nil, unwatched); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a row with another amount comes to %+v, %v", run, err)
	}
	run := try.Value(desk.PayRows(ctx, []client.Row{{Line: 2, ID: "last", Payment: usd(payee, 5)}, {Line: 3, ID: "gone", Payment: usd(alsoRestored, 1)}}, nil, unwatched))
	if run.Paid != 1 || run.Earlier != 1 {
		t.Errorf("the payout comes to %+v", run)
	}
	for id, batch := range map[string][]client.Payment{"first lost": firstLost, "last lost": lastLost} {
		half, _ := desk.PayAll(ctx, id, batch...)
		expect(t, half.Result, client.InDoubt)
	}
	w.expectBalance(payer, deposit-56)
	w.awaitWaiting(payee, 3)
}

func TestALostTransitionsNotesAreConsumedAgainAndMakeNoMoney(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, restored, spared), t.Context()
	payer, payee := a.desks[0], a.desks[1]
	a.sendFrom(a.bank, usd(payer, 500))
	a.pay(payee, usd(payer, 7))
	a.awaitWaiting(payer, 2)
	picky := client.WriterOptions{Accept: func(n *client.Incoming) bool { return n.Amount != 7 }}
	a.losing(func() {
		a.receiveWith(payer, picky, 2)
		a.pay(payer, usd(payee, deposit+300)) // which takes the deposit that waits again
		a.receive(payee, 2)
	})
	if done := a.reconcile(payer, payee); len(done.Rebooked) != 1 || len(done.Awaited) != 1 {
		t.Errorf("it ends with %+v", done)
	}
	a.reconcile(payee)
	a.expectBalance(payer, 0)
	for _, note := range a.receiveWith(payer, picky, 2) {
		if note.PassedOn() {
			t.Errorf("a note of %d counts as passed on", note.Amount)
		}
	}
	a.closesWith(2*deposit+500, 0)
	a.expectBalance(payer, 200)
	if waiting := try.All(a.client.Inbox(ctx, payee)); len(waiting) > 0 {
		t.Errorf("the payee gets %+v", waiting)
	}
}

func TestATellerWaitsAfterARecoveryAndThenPaysNoOrderAgain(t *testing.T) {
	a, ctx := newHalvedAudited(t, 2, spared, spared, restored, spared), t.Context()
	shop, home, other := a.desks[0], a.tellers[0], a.tellers[1]
	walletAt := func(teller client.Key) client.Key {
		for {
			if key := a.keyOn(spared); a.home(key).Address() == teller.Address() {
				return key
			}
		}
	}
	wallet, friend := walletAt(home), walletAt(other)
	a.pay(shop, usd(wallet, 100))
	a.awaitUSD(wallet, 100)
	orders := map[string]client.Payment{"tea": usd(shop, 40), "gift": usd(friend, 25)}
	a.losingWithoutTellers(func() {
		for id, p := range orders {
			expect(t, result(a.device(wallet).Pay(ctx, id, p)), client.Saved)
		}
		a.receive(shop, 1)
		a.awaitUSD(friend, 25)
	})

	host := &teller.Host{Client: a.connect(patient), Key: home}
	running, stop := context.WithCancel(ctx)
	var hosting sync.WaitGroup
	hosting.Go(func() { _ = host.Run(running) }) // if it ends early, no order is answered
	defer func() { stop(); hosting.Wait() }()
	repeated := make(chan client.Result)
	go func() { repeated <- result(a.device(wallet).Pay(ctx, "tea", orders["tea"])) }()
	a.eventually("the host's wait", func() bool { return host.Status().Unreconciled })

	if done := a.reconcile(home, shop, other); len(done.Rebooked) != 1 || len(done.Awaited) != 1 {
		t.Errorf("it ends with %+v", done)
	}
	a.reconcile(shop)
	a.reconcile(a.desks[1])
	a.reconcile(other)
	a.runTeller(other, client.WriterOptions{})
	expect(t, <-repeated, client.Saved)
	expect(t, result(a.device(wallet).Pay(ctx, "gift", orders["gift"])), client.Saved)
	a.awaitUSD(wallet, 35)
	a.closesWith(2*deposit-60, 60)
	a.expectBalance(shop, deposit-60)
}

func TestATellersHostOutlastsEachRecovery(t *testing.T) {
	a := newHalvedAudited(t, 2, restored, restored, restored)
	desk, home := a.desks[0], a.tellers[0]
	try.OK(t, a.tellerWriters[0].Close())
	host := &teller.Host{Client: a.connect(patient), Key: home, Options: client.WriterOptions{State: t.TempDir()}}
	running, stop := context.WithCancel(t.Context())
	var hosting sync.WaitGroup
	hosting.Go(func() { _ = host.Run(running) }) // its Status says if it ends early
	defer func() { stop(); hosting.Wait() }()
	payWallet := func() {
		wallet := a.keyOn(restored)
		expect(t, a.payOnce(desk, "", usd(wallet, 1)), client.Saved)
		a.awaitUSD(wallet, 1)
	}
	for round := range 2 {
		a.losing(func() { payWallet(); payWallet() }) // the second has the folder store the first
		a.reconcile(desk)
		expect(t, a.payOnce(desk, "", usd(a.keyOn(restored), 1)), client.Saved) // or an idle host would not claim
		a.eventually("the host's wait", func() bool { return host.Status().Unreconciled || host.Status().Ended })
		if host.Status().Ended {
			t.Fatalf("the host has ended at recovery %d", round+1)
		}
		a.reconcile(home)
		payWallet()
	}
}

func TestAKeysOwnBalanceWaitsForReconcilingInBothClients(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	inGo, inTypeScript, payee := w.keyOn(restored), w.keyOn(restored), w.keyOn(spared)
	anyone := client.WriterOptions{Accept: client.AcceptAll}
	for _, key := range []client.Key{inGo, inTypeScript} {
		w.send(usd(key, 100))
		w.receiveWith(key, anyone, 1)
	}
	phone, tea := w.newDevice(), usd(payee, 7)
	w.losing(func() {
		expect(t, w.payOnce(inGo, "tea", tea), client.Saved)
		phone.call("pay", inTypeScript, "tea", tea)
		w.receiveWith(payee, anyone, 2)
	})
	w.send(usd(inGo, 10))
	w.receiveWith(inGo, anyone, 1) // which takes the lost transition's number
	expect(t, w.payOnce(inGo, "tea", tea), client.InDoubt, client.ErrUnreconciled)
	phone.call("reopen", inTypeScript, "", client.Payment{})
	for _, device := range []*device{phone, w.newDevice()} {
		if answer := device.ask("pay", inTypeScript, "tea", tea); answer.Outcome != "in_doubt" {
			t.Errorf("TypeScript says %+v", answer)
		}
	}
	w.reconcile(inGo, payee)
	w.reconcile(inTypeScript, payee)

	expect(t, w.payOnce(inGo, "tea", tea), client.Saved)
	expect(t, w.payOnce(inGo, "cake", tea), client.Saved)
	w.expectBalance(inGo, 96)
	if answer := w.newDevice().ask("pay", inTypeScript, "tea", usd(payee, 8)); answer.Rejected == "" {
		t.Errorf("of other terms TypeScript says %+v", answer)
	}
	for _, device := range []*device{phone, w.newDevice()} {
		device.call("pay", inTypeScript, "tea", tea)
		device.call("pay", inTypeScript, "cake", tea)
	}
	w.expectBalance(inTypeScript, 86)
	if _, err := w.client.Find(ctx, inGo, "never paid"); !errors.Is(err, client.ErrUnknownKey) {
		t.Errorf("an unknown id is now %v", err)
	}
}

func TestARecoveryStopsNoNewMemberAndNoKeyThatHadNoMoney(t *testing.T) {
	w := newWorld(t, withWeb)
	old := w.funded(10)
	w.markRecovery()
	expect(t, w.payOnce(old, "rent", usd(old, 1)), client.InDoubt, client.ErrUnreconciled)
	expect(t, w.payOnce(client.GenerateKey(), "rent", usd(old, 1)), client.Refused, client.ErrOverdraft)

	tr := newTreasury(w, 1)
	wallet, phone, inGo, inTypeScript := client.GenerateKey(), w.newDevice(), client.GenerateKey(), client.GenerateKey()
	tr.pay(tr.desks[0], usd(wallet, 5))
	tr.receive(wallet, 1)
	expect(t, w.payOnce(wallet, "tea", usd(tr.desks[0], 5)), client.Saved)

	listed := tr.writer(w.client, tr.desks[0], client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{inGo.Address(), inTypeScript.Address()}}})
	for _, key := range []client.Key{inGo, inTypeScript} { // which are paid straight
		try.Value(listed.Pay(t.Context(), "", usd(key, 5)))
		w.awaitWaiting(key, 1)
	}
	w.receive(inGo, 1)
	phone.call("collect", inTypeScript, "", client.Payment{})
	for _, key := range []client.Key{inGo, inTypeScript} {
		if try.Value(w.client.Reconciliation(t.Context(), key)).Due {
			t.Error("a key whose first money came later must reconcile")
		}
	}
}

func TestAMemberWhoseWholeChainIsLostDoesNotBeginAnew(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	payer, payee := w.keyOn(restored), w.keyOn(spared)
	account := &client.Account{Name: "treasury", Partitions: []client.Address{payer.Address(), payee.Address()}}
	joins := client.WriterOptions{Account: account, Accept: client.AcceptAll}
	w.receiveWith(payee, joins, 0)
	w.send(usd(payer, 100))
	w.losing(func() {
		w.receiveWith(payer, joins, 1)
		expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
		w.awaitWaiting(payee, 1)
	})
	if err := w.writer(w.client, payer, joins).Claim(ctx); !errors.Is(err, client.ErrUnreconciled) {
		t.Errorf("its claim ends with %v", err)
	}
	listing := try.Value(w.client.ListSurvivors(ctx, payee, payer.Address(), 0))
	try.Value(w.client.Reconcile(ctx, payer, client.ReconcileOptions{
		Account: account, Recovery: recoveryOf(payer).Secret.Address(), Listings: []client.Listing{*listing},
	}))
	w.receiveWith(payer, joins, 1)
	expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
	w.expectBalance(payer, 40)
}

func TestReplacingAKeyHidesNoLostPayment(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	payer, payee, recovery := tr.desks[0], tr.desks[1], recoveryOf(tr.desks[0])
	w.losing(func() {
		expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
		w.awaitWaiting(payee, 1)
	})
	for range 2 { // the first takes the lost number
		payer = try.Value(w.client.Recover(ctx, recovery))
	}
	if done, err := w.client.Reconcile(ctx, payer, client.ReconcileOptions{}); !errors.Is(err, client.ErrUnheard) {
		t.Fatalf("with no rows it ends with %+v, %v", done, err)
	}
	w.reconcile(payer, payee)
	expect(t, w.payOnce(payer, "rent", usd(payee, 60)), client.Saved)
	w.expectBalance(payer, deposit-60)
	w.awaitWaiting(payee, 1)
}

func TestRowsThatComeAfterGivingUpAreBookedAndNewPaymentsAreNot(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	payer, payee := tr.desks[0], tr.desks[1]
	stale := try.Value(w.client.ListSurvivors(ctx, payee, payer.Address(), 0))
	w.losing(func() {
		tr.pay(payer, usd(payee, 60))
		tr.receive(payee, 1)
	})
	others := try.Value(w.client.ListSurvivors(ctx, payee, payee.Address(), 0))
	for _, listing := range []*client.Listing{stale, others} {
		if _, err := w.client.Reconcile(ctx, payer, client.ReconcileOptions{Listings: []client.Listing{*listing}}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("the listing %+v is %v", listing, err)
		}
	}
	try.Value(w.client.Reconcile(ctx, payer, client.ReconcileOptions{GiveUp: true}))
	tr.pay(payer, usd(payee, 1))
	w.awaitWaiting(payee, 1)
	w.reconcile(payer, payee)
	w.expectBalance(payer, deposit-61)
}

func TestABanksLateRowsAreToldFromNewPayoutsOfTheSameNumbers(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	payer, bank := w.keyOn(restored), w.keyOn(spared)
	tr := foundWith(w, 2, payer, w.keyOn(spared))
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
	w.losing(func() {
		for i := range 6 {
			expect(t, w.payOnce(payer, fmt.Sprint("lost ", i), usd(bank, 10)), client.Saved)
		}
		tr.receive(bank, 6)
	})
	try.Value(w.client.Reconcile(ctx, payer, client.ReconcileOptions{GiveUp: true}))
	for _, id := range []string{"new", "", "newer"} {
		expect(t, w.payOnce(payer, id, usd(bank, 10)), client.Saved)
	}
	tr.receive(bank, 3)
	for range 2 { // as when another operator's 'node recover' ends later
		w.markRecovery()
		try.Value(w.client.Reconcile(ctx, payer, client.ReconcileOptions{GiveUp: true}))
	}
	if done := w.reconcile(payer, bank); len(done.Rebooked) != 6 {
		t.Errorf("it rebooks %+v", done.Rebooked)
	}
	expect(t, w.payOnce(payer, "lost 3", usd(bank, 10)), client.Saved)
	w.expectBalance(payer, deposit-90)
}

func TestAWriterThatMayReconcileAloneStopsOnlyForALoss(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	loser, sound, alone := tr.desks[0], tr.desks[1], patient
	alone.ReconcileAlone = true
	running := w.writer(w.connect(alone), sound, client.WriterOptions{})
	try.OK(t, running.Claim(ctx))
	w.losing(func() {
		tr.pay(loser, usd(sound, 60))
		w.awaitWaiting(sound, 1)
	})
	expect(t, result(running.Pay(ctx, "rent", usd(loser, 1))), client.Saved)
	expect(t, result(w.writer(w.connect(alone), loser, client.WriterOptions{}).Pay(ctx, "rent", usd(sound, 1))), client.InDoubt, client.ErrUnreconciled)
	if try.Value(w.client.Reconciliation(ctx, sound)).Due {
		t.Error("the chain does not record it")
	}
}
