package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectWrongFile has both clients try a payment, which must ask for the new network file. A balance that is short must say so.
func (w *world) expectWrongFile(wallet client.Key, id string, p client.Payment, isShort bool) {
	w.t.Helper()
	ctx, device, phone := w.t.Context(), w.open(w.client, wallet, client.WriterOptions{}), w.newDevice()
	expect(w.t, result(device.Pay(ctx, id, p)), client.Refused, client.ErrInvalid)
	if answer := phone.ask("pay", wallet, id, p); !strings.Contains(answer.Rejected, "network file") {
		w.t.Errorf("TypeScript says %+v", answer)
	}
	marks := []bool{try.Value(w.client.Balance(ctx, wallet)).Unlisted, try.Value(device.Collect(ctx)).Unlisted, phone.call("balance", wallet, "", p).Unlisted}
	if isShort && slices.Contains(marks, false) {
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
	old.expectWrongFile(wallet, "rent", rent, false)
	old.pay(wallet, usd(tr.bank, 5)) // which takes the shares out of the key's own balance
	old.expectWrongFile(wallet, "rent", rent, true)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}

func TestAnotherTreasurysNetworkFileCallsNoWalletEmpty(t *testing.T) {
	w := newWorld(t, withWeb)
	elsewhere, tr := found(w, 1, 1), found(w, 1, 1)
	id := elsewhere.account.ID(w.Network)
	wallet, rent, other := tr.paidWallet(100), usd(client.GenerateKey(), 50), tr.distrustful(id)
	other.Network.Tellers = map[client.Hash][]client.Address{id: w.Network.Tellers[id]}
	other.expectWrongFile(wallet, "rent", rent, true)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
	expect(t, result(other.open(other.client, wallet, client.WriterOptions{}).Pay(t.Context(), "rent", rent)), client.InDoubt)

	w.pay(elsewhere.desks[0], usd(wallet, 7)) // a stranger's advice stops no wallet that has money
	w.Network.Trusted = append(w.Network.Trusted, id)
	w.awaitUSD(wallet, 57)
	other.expectBalance(wallet, 7)
	try.Value(other.open(other.client, wallet, client.WriterOptions{}).Pay(t.Context(), "tea", usd(elsewhere.desks[0], 3)))
	other.newDevice().call("pay", wallet, "cake", usd(elsewhere.desks[0], 3))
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

// walletWithACent returns a wallet that has 100 in one treasury, and a world whose network file lists only another, where it has 1.
func walletWithACent(t *testing.T) (*treasury, *world, client.Key) {
	w := newWorld(t, withWeb)
	elsewhere, tr := found(w, 1, 1), found(w, 1, 1)
	id := elsewhere.account.ID(w.Network)
	wallet, other := tr.paidWallet(100), tr.distrustful(id)
	other.Network.Tellers = map[client.Hash][]client.Address{id: w.Network.Tellers[id]}
	w.pay(elsewhere.desks[0], usd(wallet, 1))
	other.awaitUSD(wallet, 1)
	return tr, other, wallet
}

func TestACentInAListedTreasuryHidesNoOtherMoney(t *testing.T) {
	tr, other, wallet := walletWithACent(t)
	rent := usd(client.GenerateKey(), 50)
	other.expectWrongFile(wallet, "rent", rent, true)
	try.OK(t, tr.device(wallet).Receive(t.Context()))
	other.expectWrongFile(wallet, "rent", rent, true)
	other.newDevice().call("pay", wallet, "sweet", usd(client.GenerateKey(), 1))
	expect(t, result(tr.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}

func TestKnownACentHidesMoneyWhoseAdvicesTheWrongFileConsumed(t *testing.T) {
	tr, other, wallet := walletWithACent(t)
	ctx, device := t.Context(), other.open(other.client, wallet, client.WriterOptions{})
	tr.eventually("an overdraft with no mark", func() bool { // an advice may come late
		try.OK(t, device.Receive(ctx))
		_, err := device.Pay(ctx, "rent", usd(client.GenerateKey(), 50))
		return errors.Is(err, client.ErrOverdraft) && !try.Value(other.client.Balance(ctx, wallet)).Unlisted
	})
}
