package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectOldFile has both clients try a payment, which must ask for the new network file. Each must mark its balance too.
func (w *world) expectOldFile(wallet client.Key, id string, p client.Payment) {
	w.t.Helper()
	for _, pay := range payers {
		pay.expect(w, wallet, id, p, "rejected", "network file")
	}
	ctx, device := w.t.Context(), w.open(w.client, wallet, client.WriterOptions{})
	marks := []bool{try.Value(w.client.Balance(ctx, wallet)).Unlisted, try.Value(device.Collect(ctx)).Unlisted, w.newDevice().call("balance", wallet, "", p).Unlisted}
	if slices.Contains(marks, false) {
		w.t.Errorf("Balance, Collect and TypeScript mark it as %v", marks)
	}
}

func TestAnOldNetworkFileHidesNoSweptMoney(t *testing.T) {
	tr := newBareTreasury(newWorld(t, withWeb), 1)
	wallet, rent, old := tr.earlierWallet(tr.desks[0]), usd(tr.desks[0], 50), tr.distrustful(tr.Network.Trusted...)
	tr.addTellers()
	tr.eventually("the sweep", func() bool { // which advises nobody
		tr.receive(tr.desks[0], 0)
		return try.Value(tr.client.Balance(t.Context(), tr.home(wallet))).Balances.Of("USD").Equals64(100)
	})
	old.expectOldFile(wallet, "rent", rent)
	old.pay(wallet, usd(tr.bank, 5)) // which takes the shares out of the key's own balance
	old.expectOldFile(wallet, "rent", rent)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}

func TestANetworkFileThatLacksAnIDsTreasuryDoesNotDenyItsPayment(t *testing.T) {
	tr := found(newWorld(t), 1, 1)
	wallet, tea := tr.paidWallet(100), usd(tr.desks[0], 1)
	for _, id := range []string{tr.device(wallet).NewID(tea), "tea"} {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, tea)), client.Saved)
		if _, err := tr.distrustful().client.Find(t.Context(), wallet, id); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: got %v", id, err)
		}
	}
}

func TestEachBalanceAndRefusalOfAnotherTreasurysFileNamesThatTreasury(t *testing.T) {
	listed, unlisted, narrow := withOnlyOneOfTwo(t)
	wallet, rent, ctx := unlisted.paidWallet(100), usd(client.GenerateKey(), 50), t.Context()
	here, there := listed.account.ID(narrow.Network), unlisted.account.ID(narrow.Network)
	listed.pay(listed.desks[0], usd(wallet, 1))
	narrow.awaitUSD(wallet, 1)
	narrow.receive(wallet, 0) // which consumes every sign of the other account

	inGo, inTypeScript := try.Value(narrow.client.Balance(ctx, wallet)).Treasuries, narrow.newDevice().call("balance", wallet, "", rent).Treasuries
	if want := []client.Hash{here}; !slices.Equal(inGo, want) || !slices.Equal(inTypeScript, want) {
		t.Errorf("the balances are of %v and %v", inGo, inTypeScript)
	}
	for name, pay := range payers {
		pay.expect(narrow, wallet, "default "+name, rent, "refused", here)
		pay.expect(narrow, wallet, name, from(client.AccountIn(there), rent), "rejected", there)
		pay.expect(unlisted.world, wallet, name, from(client.AccountIn(there), rent), "saved")
		pay.expect(narrow, wallet, name, rent, "in_doubt")
	}
	narrow.expectBalance(wallet, 1)
}

func TestAViewOfAnotherDeviceMarksTheBalance(t *testing.T) {
	_, tr, narrow := withOnlyOneOfTwo(t)
	wallet := tr.paidWallet(100)
	tr.receiveAll(wallet)
	if !try.Value(narrow.client.Balance(t.Context(), wallet)).Unlisted || !narrow.newDevice().call("balance", wallet, "", client.Payment{}).Unlisted {
		t.Error("a balance leaves out what the chain shows, with no mark")
	}
}
