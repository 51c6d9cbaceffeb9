package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

// foundHasty founds a treasury of one desk, whose wallets have a second to claim a payment.
func foundHasty(w *world, keys ...client.Key) *treasury {
	return foundAs(w, &client.Account{Name: "treasury", Tellers: format.Tellers{ClaimSeconds: 1}}, 1, keys...)
}

// recallOnceDue repeats a recall while it is too soon.
func (tr *treasury) recallOnceDue(payer client.Key, id string) (r client.Result) {
	tr.t.Helper()
	tr.eventually("the end of the claim period", func() bool {
		r = result(tr.device(payer).Recall(tr.t.Context(), id))
		return !errors.Is(r.Err, client.ErrTooSoon)
	})
	return r
}

func TestAPaymentFromBeforeARecoveryIsRecalledAsAnyOther(t *testing.T) {
	tr := foundHasty(newWorld(t, withWeb), client.GenerateKey(), client.GenerateKey(), client.GenerateKey())
	wallet, friend, lost := tr.paidWallet(100), client.GenerateKey(), client.GenerateKey()
	first := tr.device(wallet)
	drawn := first.NewID(usd(lost, 5))
	for id, to := range map[string]client.Key{drawn: lost, "astray": lost, "typo": lost, "gift": friend} {
		expect(t, result(first.Pay(t.Context(), id, usd(to, 5))), client.Saved)
		tr.awaitFate(wallet, id, client.Unclaimed)
	}
	tr.awaitUSD(friend, 5)
	tr.markRecovery()

	for range 2 {
		expect(t, tr.recallOnceDue(wallet, "gift"), client.Refused, client.ErrClaimed)
		expect(t, tr.recallOnceDue(wallet, drawn), client.Saved)
		expect(t, tr.recallOnceDue(wallet, "astray"), client.Saved)
	}
	phone := tr.newDevice()
	tr.eventually("TypeScript's recall", func() bool { return phone.ask("recall", wallet, "typo", client.Payment{}).Outcome == "saved" })
	tr.awaitUSD(wallet, 95)
}

func TestAnEarlierKeysRecallSaysThatItWasReplacedInBothClients(t *testing.T) {
	tr := foundHasty(newWorld(t, withWeb), client.GenerateKey(), client.GenerateKey(), client.GenerateKey())
	wallet, words := tr.paidWallet(100), client.NewWords()
	try.Value(tr.client.Protect(t.Context(), wallet, words))
	for _, id := range []string{"by Go", "by TypeScript"} {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, usd(client.GenerateKey(), 5))), client.Saved)
		tr.awaitFate(wallet, id, client.Unclaimed)
	}
	try.Value(tr.client.RecoverWallet(t.Context(), words))
	expect(t, tr.recallOnceDue(wallet, "by Go"), client.InDoubt, client.ErrKeyReplaced)
	if got := tr.newDevice().ask("recall", wallet, "by TypeScript", client.Payment{}); got.Obstacle != "replaced_key" {
		t.Errorf("TypeScript's recall comes to %+v", got)
	}
}

// The wallet's disks are spared, so it still has the advice of a return that its teller has lost.
func TestARecallThatARecoveryLostIsMadeAgain(t *testing.T) {
	w := newHalvedWorld(t)
	tr, wallet := foundHasty(w, w.keyOn(spared), w.keyOn(restored)), w.keyOn(spared)
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	ids := []string{"by Go", "by TypeScript"}
	for _, id := range ids {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, usd(client.GenerateKey(), 5))), client.Saved)
	}
	w.losing(func() {
		for _, id := range ids {
			expect(t, tr.recallOnceDue(wallet, id), client.Saved)
		}
		tr.awaitUSD(wallet, 100)
		try.OK(t, tr.tellerWriters[0].Close())
	})
	tr.runTeller(tr.tellers[0], client.WriterOptions{})
	tr.awaitUSD(wallet, 90)

	expect(t, tr.recallOnceDue(wallet, ids[0]), client.Saved)
	tr.newDevice().call("recall", wallet, ids[1], client.Payment{})
	tr.awaitUSD(wallet, 100)
}

func TestARecallOfWhatARecoveryMayHaveLostIsInDoubt(t *testing.T) {
	w := newWorld(t)
	whole := w.funded(100)
	expect(t, w.payOnce(whole, "rent", usd(client.GenerateKey(), 7)), client.Saved)
	debited := w.open(w.client, w.withoutNotes(whole, false), client.WriterOptions{})
	expect(t, result(debited.Recall(t.Context(), "rent")), client.InDoubt)

	tr := found(w, 1, 1)
	w.markRecovery()
	expect(t, tr.recallOnceDue(tr.desks[0], "unknown"), client.InDoubt, client.ErrUnreconciled)
	w.reconcile(tr.desks[0])
	expect(t, tr.recallOnceDue(tr.desks[0], "unknown"), client.Refused, client.ErrUnknownKey)
}
