package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payALeavingDesk has two desks hand over to the third. A payment of the first waits for the second, which consumes no more.
func payALeavingDesk(t *testing.T) (tr *treasury, payer, payee, heir client.Key) {
	tr = newTreasury(newWorld(t), 3)
	payer, payee, heir = tr.desks[0], tr.desks[1], tr.desks[2]
	try.OK(t, tr.handOver(payee, heir))
	tr.pay(payer, usd(payee, 100))
	try.OK(t, tr.handOver(payer, heir))
	tr.receive(heir, 4)
	return tr, payer, payee, heir
}

// leaveSecond has a desk leave right after another, which it may only once it has handed over the payment between them.
func (tr *treasury) leaveSecond(desk, heir client.Key) {
	tr.t.Helper()
	if err := tr.leave(desk, heir); !errors.Is(err, client.ErrStranded) {
		tr.t.Fatalf("leaving with the payment unsettled: %v", err)
	}
	try.OK(tr.t, tr.handOver(desk, heir))
	tr.receive(heir, 1)
	try.OK(tr.t, tr.leave(desk, heir))
	tr.expectBalance(heir, 3*deposit)
}

func TestAPayerThatLeavesSecondWaitsForItsBounce(t *testing.T) {
	tr, payer, payee, heir := payALeavingDesk(t)
	try.OK(t, tr.leave(payee, tr.desks...))
	tr.leaveSecond(payer, heir)
}

func TestAPayeeThatLeavesSecondTakesWhatCannotGoBack(t *testing.T) {
	tr, payer, payee, heir := payALeavingDesk(t)
	try.OK(t, tr.leave(payer, tr.desks...))
	tr.leaveSecond(payee, heir)
}

// twoTreasuries returns ours, whose money wallets trust, and another on the same network.
func twoTreasuries(t *testing.T) (ours, theirs *treasury) {
	w := newWorld(t)
	theirs = newTreasury(w, 3)
	return newTreasury(w, 3), theirs
}

func twoBareTreasuries(t *testing.T) (ours, theirs *treasury) {
	w := newWorld(t)
	theirs = newBareTreasury(w, 3)
	return newBareTreasury(w, 3), theirs
}

// succeed has a desk hand over and leave.
func (tr *treasury) succeed(leaver, heir client.Key) {
	tr.t.Helper()
	try.OK(tr.t, tr.handOver(leaver, heir))
	tr.windUp(leaver, heir)
}

// windUp has a desk that has handed over leave.
func (tr *treasury) windUp(leaver, heir client.Key) {
	tr.t.Helper()
	tr.eventually("the heir has it all", func() bool {
		tr.receive(heir, 0)
		return tr.client.CheckWoundUp(tr.t.Context(), leaver) == nil
	})
	try.OK(tr.t, tr.leave(leaver, tr.desks...))
	tr.desks = slices.DeleteFunc(slices.Clone(tr.desks), func(k client.Key) bool { return k.Address() == leaver.Address() })
}

// expectNoDebts fails if a desk still owes anything.
func (tr *treasury) expectNoDebts(desk client.Key) {
	tr.t.Helper()
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(tr.t, writer.Claim(tr.t.Context()))
	if try.Value(writer.Owes()) {
		tr.t.Fatal("the desk still has a debt")
	}
}

func TestAnHeirGetsWhatBouncesBetweenTwoTreasuriesClosedDesks(t *testing.T) {
	for name, payout := range map[string]bool{"an earlier payment": false, "a payout": true} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := twoBareTreasuries(t)
			payer, heir, last, payee := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
			if payout {
				ours.receiveWith(payer, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{payee.Address()}}}, 0)
			}
			try.OK(t, theirs.handOver(payee, theirs.desks[1])) // so it consumes no more
			var id client.NoteID
			if payout {
				id = ours.pay(payer, usd(payee, 100))
			} else {
				id = ours.payOwed(payer, payee, 100, client.Route{}).route.Returns.Note
			}
			ours.succeed(payer, heir)
			ours.succeed(heir, last)
			ours.expectBalance(last, 3*deposit-100)

			theirs.succeed(payee, theirs.desks[1])
			if back := ours.receive(last, 1)[0]; back.Discarded != "" || back.Returns.Note != id {
				t.Fatalf("the heir's heir saw %+v", back)
			}
			ours.expectBalance(last, 3*deposit)
			ours.expectNoDebts(last)
		})
	}
}

func TestAWalletGetsBackWhatAClosedDeskPassedToAnother(t *testing.T) {
	ours, theirs := twoBareTreasuries(t)
	desk, heir, payee, wallet := ours.desks[0], ours.desks[1], theirs.desks[0], client.GenerateKey()
	ours.payOwed(desk, payee, 30, client.Route{For: &client.Origin{Partition: wallet.Address(), Number: 1}})
	ours.succeed(desk, heir)
	theirs.abandon(payee)

	ours.receive(heir, 1)
	ours.expectAccount(wallet, 30, heir)
	ours.pay(wallet, usd(heir, 30))
	ours.settleUntil(2*deposit, heir)
	ours.expectNoDebts(heir)
}

func TestAnotherTreasurysDeskSendsWhatItTurnsDownToTheHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, last, payee, wallet := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0], client.GenerateKey()
	ours.pay(payer, usd(wallet, 50))
	ours.receive(wallet, 1)
	ours.pay(wallet, usd(payee, 30))
	ours.pay(payer, usd(payee, 100))
	ours.succeed(payer, heir)
	ours.succeed(heir, last)

	holds := func(key client.Key, amount uint64) bool {
		return try.Value(ours.client.Balance(t.Context(), key)).Balances.Of("USD").Equals64(amount)
	}
	ours.eventually("both payments are back", func() bool {
		for _, key := range []client.Key{payee, last, wallet} {
			ours.receive(key, 0)
		}
		return holds(last, 3*deposit-50) && holds(wallet, 50)
	})
	ours.expectBalance(payee, deposit)
}

func TestAnHeirCreditsNoReturnBeyondItsDebt(t *testing.T) {
	tr, creditor := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.payOwed(leaver, creditor, 10, client.Route{})
	tr.succeed(leaver, heir)
	inherited := &client.Origin{Partition: leaver.Address(), Number: 2}
	tr.forge(creditor,
		forgery{to: heir.Address(), amount: 11, route: client.Route{Returns: inherited}},
		forgery{to: heir.Address(), amount: 10, route: client.Route{Returns: inherited, Payout: true}},
		forgery{to: heir.Address(), amount: 10, route: client.Route{Returns: inherited, For: &client.Origin{}}},
		forgery{to: heir.Address(), amount: 10, route: client.Route{Returns: &client.Origin{Partition: creditor.Address(), Number: 2}}},
	)
	for _, note := range tr.receive(heir, 4) {
		if note.Discarded == "" || note.PassedOn() {
			t.Errorf("the heir took %+v", note)
		}
	}
	tr.expectBalance(heir, 2*deposit-10)
}

func TestABankTurnsDownALeaversPayoutWithOneReceive(t *testing.T) {
	tr, bank := newTreasury(newWorld(t), 2), client.GenerateKey()
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
	tr.pay(leaver, usd(bank, 20))
	try.OK(t, tr.handOver(leaver, heir))
	tr.receive(heir, 2)
	try.OK(t, tr.leave(leaver, tr.desks...))
	tr.awaitWaiting(bank, 1)
	writer := tr.open(tr.client, bank, turnDown)
	try.OK(t, errors.Join(writer.Receive(t.Context()), writer.Close()))
	tr.receive(heir, 1)
	tr.expectBalance(heir, 2*deposit)
}

func TestAPayoutThatABankReturnsAgainAfterARecoveryIsCreditedOnce(t *testing.T) {
	a, desk, bank := loseABanksReturn(t)
	a.receiveWith(bank, turnDown, 1)
	a.receive(desk, 1)
	a.expectBalance(desk, deposit-100)
	a.closesWith(2*deposit-100, 0)
}

func TestABankThatHasReconciledKeepsNoPayoutThatItHadReturned(t *testing.T) {
	a, desk, bank := loseABanksReturn(t)
	a.reconcile(bank, desk)
	if note := a.receive(bank, 1)[0]; !note.Returned {
		t.Errorf("the bank saw %+v", note)
	}
	a.expectBalance(bank, 100)
	a.expectBalance(desk, deposit-100)
	a.closesWith(2*deposit-100, 0)
}

// loseABanksReturn has a bank keep a payout of 100 and turn down one of 40, and a recovery lose the latter.
func loseABanksReturn(t *testing.T) (a *audited, desk, bank client.Key) {
	a = newHalvedAudited(t, 2, spared, spared, spared)
	desk, bank = a.desks[0], a.keyOn(restored)
	a.nameBank(bank)
	a.pay(desk, usd(bank, 100)) // which would cover a second return
	a.receive(bank, 1)
	a.pay(desk, usd(bank, 40))
	a.awaitWaiting(bank, 1)
	a.losingWithoutTellers(func() {
		a.receiveWith(bank, turnDown, 1)
		a.receive(desk, 1)
	})
	a.reconcileAll(desk)
	return a, desk, bank
}

func TestABankCreditsNoEarlierPayoutUntilItsPayerHasListed(t *testing.T) {
	for _, language := range []string{"Go", "TypeScript"} {
		t.Run(language, func(t *testing.T) {
			a, desk, bank := loseABanksReturn(t)
			collects := func() (all bool) {
				if language == "TypeScript" {
					return a.newDevice().ask("collect", bank, "", client.Payment{}).Outcome == "saved"
				}
				writer := a.open(a.client, bank, client.WriterOptions{})
				err := writer.Receive(t.Context())
				if !errors.Is(err, client.ErrUnreconciled) {
					try.OK(t, err)
				}
				try.OK(t, writer.Close())
				return err == nil
			}
			a.pay(desk, usd(bank, 7))
			a.awaitWaiting(bank, 2)
			for _, giveUp := range []bool{false, true} {
				done, err := a.client.Reconcile(t.Context(), bank, client.ReconcileOptions{GiveUp: giveUp})
				named := len(done.Unheard) == 1 && done.Unheard[0].Address == desk.Address()
				if errors.Is(err, client.ErrUnheard) == giveUp || !named {
					t.Fatalf("with no rows it ends with %+v, %v", done, err)
				}
				if collects() {
					t.Error("the bank is not told that a payout waits")
				}
				a.expectBalance(bank, 107)
			}
			a.reconcile(bank, desk)
			if !collects() {
				t.Error("a payout still waits")
			}
			a.awaitWaiting(bank, 0)
			a.expectBalance(bank, 107)
			a.expectBalance(desk, deposit-107)
		})
	}
}

func TestABankThatHasKeptAPayoutWhichItHadReturnedIsDebitedByLateRows(t *testing.T) {
	a, desk, bank := loseABanksReturn(t)
	alone := patient
	alone.ReconcileAlone = true
	writer := a.open(a.connect(alone), bank, client.WriterOptions{})
	try.OK(t, errors.Join(writer.Receive(t.Context()), writer.Close()))
	a.expectBalance(bank, 140)
	for range 2 {
		a.reconcile(bank, desk)
		a.expectBalance(bank, 100)
	}
	a.expectBalance(desk, deposit-100)
}

func TestEqualPartsOfOneTransitionAreCreditedAfterARecovery(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	inGo, inTypeScript, bank := tr.funded(100), tr.funded(100), client.GenerateKey()
	for _, payer := range []client.Key{inGo, inTypeScript} {
		tr.pay(payer, from(client.OwnBalance, usd(bank, 100)))
		back := slipBack(tr.receiveWith(bank, client.WriterOptions{Accept: client.AcceptAll}, 1)[0])
		back.Amount = 50
		tr.forgeSlips(bank, payer, back, back)
		tr.awaitWaiting(payer, 2)
	}
	tr.markRecovery()
	tr.receive(inGo, 2)
	tr.newDevice().call("collect", inTypeScript, "", client.Payment{})
	tr.expectBalance(inGo, 100)
	tr.expectBalance(inTypeScript, 100)
}

// leaverWithALostReturn has a desk credit a bank's return of 40, and a recovery lose the bank's transition that sent it.
func leaverWithALostReturn(t *testing.T) (a *audited, leaver, heir, bank client.Key) {
	a, leaver, bank = loseABanksReturn(t)
	return a, leaver, a.desks[1], bank
}

func TestAnHeirWithNoHandOverDropsTheRepeatOfAReturn(t *testing.T) {
	a, leaver, heir, bank := leaverWithALostReturn(t)
	a.pay(leaver, usd(heir, deposit-100))
	a.receive(heir, 1)
	try.OK(t, a.leave(leaver, a.desks...))
	a.receive(heir, 1) // the bequest
	a.receiveWith(bank, turnDown, 1)
	a.receive(heir, 1)
	a.expectBalance(heir, 2*deposit-100)
}

func TestAnHeirDropsTheRepeatOfAReturnThatItsLeaverTook(t *testing.T) {
	a, leaver, heir, bank := leaverWithALostReturn(t)
	try.OK(t, a.handOver(leaver, heir))
	a.receive(heir, 1)
	try.OK(t, a.leave(leaver, a.desks...))
	a.receiveWith(bank, turnDown, 1)
	a.receive(heir, 1)
	a.expectBalance(heir, 2*deposit-100)
}

func TestALonePayerDropsTheRepeatOfAReturn(t *testing.T) {
	w := newHalvedWorld(t)
	payer, payee := w.keyOn(spared), w.keyOn(restored)
	anyone := client.WriterOptions{Credit: &client.Policy{Anyone: true}}
	w.send(usd(payer, 200))
	w.receiveWith(payer, anyone, 1)
	w.pay(payer, usd(payee, 100)) // which would cover a second return
	w.receiveWith(payee, anyone, 1)
	w.pay(payer, usd(payee, 40))
	w.awaitWaiting(payee, 1)
	turnsItDown := func() {
		w.receiveWith(payee, turnDown, 1)
		w.receiveWith(payer, anyone, 1)
		w.expectBalance(payer, 100)
	}
	w.losing(turnsItDown)
	turnsItDown()
	w.reconcile(payee, payer) // whose rows must not call the repeat a payment
	w.expectBalance(payee, 100)
}
