package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectFlagged asks Go for an order's outcome and its fate, and wants both to say that it may be lost.
func (tr *treasury) expectFlagged(wallet client.Key, id string) {
	tr.t.Helper()
	sent := try.Value(tr.client.Find(tr.t.Context(), wallet, id))
	legs := []client.Leg{sent.Leg()}
	try.OK(tr.t, tr.client.Trace(tr.t.Context(), wallet, 0, legs))
	if sent.Outcome != client.InDoubt || !sent.BeforeRecovery || legs[0].Fate != client.Unknown || !legs[0].BeforeRecovery {
		tr.t.Errorf("Go finds %+v, and traces %+v", sent, legs[0])
	}
}

func TestWhatIsDatedBeforeARecoveryIsFlagged(t *testing.T) {
	tr, ctx := found(newWorld(t, withWeb), 1, 1), t.Context()
	wallet, tea, phone := tr.paidWallet(100), usd(tr.desks[0], 7), tr.newDevice()
	phone.call("pay", wallet, "tea", tea)
	tr.eventually("both advices in the chain", func() bool {
		phone.call("collect", wallet, "", tea)
		return len(phone.call("received", wallet, "", tea).Entries) > 0 && len(phone.call("history", wallet, "", tea).Entries) == 2
	})
	tr.pay(tr.desks[0], usd(wallet, 3))
	tr.awaitUSD(wallet, 96)
	tr.markRecovery()

	if !try.Value(tr.device(wallet).Pay(ctx, "tea", tea)).BeforeRecovery || !phone.call("pay", wallet, "tea", tea).BeforeRecovery {
		t.Error("a repeat is not flagged")
	}
	tr.expectFlagged(wallet, "tea")
	if fates := phone.call("fate", wallet, "tea", tea).Fates; !slices.Equal(fates, []client.Fate{client.Unknown}) {
		t.Errorf("TypeScript's fate is %v", fates)
	}
	want := []string{"received 100 before recovery", "paid 7 before recovery", "received 3 before recovery"}
	if got := phone.call("statement", wallet, "", tea).Entries; !slices.Equal(got, want) {
		t.Errorf("TypeScript's statement is %q", got)
	}
	if got := phone.call("received", wallet, "", tea).Entries; !slices.Equal(got, want[:1]) {
		t.Errorf("TypeScript has received %q", got)
	}
	for _, posting := range try.All(tr.client.Postings(ctx, wallet, 0, 0)) {
		if slices.ContainsFunc(posting.Movements, func(m client.Movement) bool { return !m.BeforeRecovery }) {
			t.Errorf("Go's history has %+v", posting.Movements)
		}
	}
	if news := try.Value(tr.device(wallet).Collect(ctx)).Advices; len(news) != 1 || !news[0].BeforeRecovery {
		t.Errorf("Go collects %+v", news)
	}
}

// The wallet's own disks are lost, so only the teller's record dates the order.
func TestARepeatDoesNotDateAVerdictAfterARecovery(t *testing.T) {
	w := newHalvedWorld(t)
	tr := foundWith(w, 1, w.keyOn(spared), w.keyOn(spared))
	wallet, tea, phone := w.keyOn(restored), usd(tr.desks[0], 7), tr.newDevice()
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	w.losing(func() { expect(t, result(tr.device(wallet).Pay(t.Context(), "tea", tea)), client.Saved) })

	if repeat := try.Value(tr.device(wallet).Pay(t.Context(), "tea", tea)); !repeat.BeforeRecovery {
		t.Errorf("Go's repeat gives %+v", repeat)
	}
	if repeat := phone.call("pay", wallet, "tea", tea); !repeat.BeforeRecovery {
		t.Errorf("TypeScript's repeat gives %+v", repeat)
	}
	tr.expectFlagged(wallet, "tea")
	if fates := phone.call("fate", wallet, "tea", tea).Fates; !slices.Equal(fates, []client.Fate{client.Unknown}) {
		t.Errorf("TypeScript's fate is %v", fates)
	}
	tr.expectBalance(wallet, 93)
}

func TestNothingAfterARecoveryIsFlagged(t *testing.T) {
	w := newWorld(t, withWeb)
	w.markRecovery()
	tr := found(w, 1, 1)
	wallet, tea, phone := tr.paidWallet(100), usd(tr.desks[0], 7), tr.newDevice()
	for range 2 {
		if try.Value(tr.device(wallet).Pay(t.Context(), "tea", tea)).BeforeRecovery || phone.call("pay", wallet, "tea", tea).BeforeRecovery {
			t.Error("a payment is flagged")
		}
	}
	if fates := phone.call("fate", wallet, "tea", tea).Fates; !slices.Equal(fates, []client.Fate{client.Arrived}) {
		t.Errorf("TypeScript's fate is %v", fates)
	}
	expect(t, try.Value(tr.client.Find(t.Context(), wallet, "tea")).Result, client.Saved)
}

func TestTypeScriptsStatementHasMoneyThatWasSweptUntold(t *testing.T) {
	tr := newBareTreasury(newWorld(t, withWeb), 1)
	wallet := tr.funded(5)
	tr.record(tr.desks[0], debtTo(wallet, 100))
	tr.addTellers()
	tr.eventually("the sweep", func() bool {
		tr.receive(tr.desks[0], 0)
		return try.Value(tr.client.Balance(t.Context(), tr.home(wallet))).Balances.Of("USD").Equals64(100)
	})
	phone := tr.newDevice()
	tr.eventually("the row", func() bool {
		return slices.Contains(phone.call("statement", wallet, "", client.Payment{}).Entries, "raised 100")
	})
}

func TestTypeScriptsStatementKeepsSweptMoneyOnceItsOldPaymentIsCollected(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t, withWeb), 1), client.GenerateKey()
	tr.payOwed(tr.desks[0], wallet, 100, client.Route{})
	tr.inbox(wallet, 1)
	tr.addTellers()
	tr.receive(tr.desks[0], 0)
	tr.eventually("the sweep", func() bool {
		return try.Value(tr.client.Balance(t.Context(), tr.home(wallet))).Balances.Of("USD").Equals64(100)
	})
	phone := tr.newDevice()
	tr.eventually("the balance", func() bool { return phone.call("balance", wallet, "", client.Payment{}).USD == 100 })
	phone.call("collect", wallet, "", client.Payment{})
	tr.eventually("the rows", func() bool {
		rows := phone.call("statement", wallet, "", client.Payment{}).Entries
		return slices.Equal(rows, []string{"uncredited 100", "raised 100"})
	})
}
