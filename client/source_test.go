package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func from(source client.Funds, p client.Payment) client.Payment {
	p.From = source
	return p
}

// ownUSD is usd from a lone key's own balance.
func ownUSD(to client.Key, amount uint64) client.Payment {
	return from(client.OwnBalance, usd(to, amount))
}

// A payer is either client's call to pay. It gives the outcome, and the words for a refusal or for bad input.
type payer func(w *world, wallet client.Key, id string, p client.Payment) (outcome, reason string)

var payers = map[string]payer{
	"Go": func(w *world, wallet client.Key, id string, p client.Payment) (string, string) {
		device := w.open(w.client, wallet, client.WriterOptions{})
		defer func() { try.OK(w.t, device.Close()) }()
		r, err := device.Pay(w.t.Context(), id, p)
		if errors.Is(err, client.ErrInvalid) {
			return "rejected", err.Error()
		}
		return r.Outcome.String(), fmt.Sprint(err)
	},
	"TypeScript": func(w *world, wallet client.Key, id string, p client.Payment) (string, string) {
		answer := w.newDevice().ask("pay", wallet, id, p)
		return cmp.Or(answer.Outcome, "rejected"), answer.Reason + answer.Rejected
	},
}

func (pay payer) expect(w *world, wallet client.Key, id string, p client.Payment, outcome string, words ...any) {
	w.t.Helper()
	if got, reason := pay(w, wallet, id, p); got != outcome || !strings.Contains(reason, fmt.Sprint(words...)) {
		w.t.Fatalf("%s is %s: %s; want %s %v", id, got, reason, outcome, words)
	}
}

// withThreeSources returns a wallet that has 10 in the first treasury, 100 in the second, and 1,000 of its own.
func withThreeSources(t *testing.T) (w *world, wallet client.Key, first, second client.Hash) {
	w = newWorld(t, withWeb)
	wallet = w.funded(1000)
	a, b := found(w, 1, 1), found(w, 1, 1)
	first, second = a.account.ID(w.Network), b.account.ID(w.Network)
	w.Network.Trusted = []client.Hash{first, second}
	w.pay(a.desks[0], usd(wallet, 10))
	w.pay(b.desks[0], usd(wallet, 100))
	w.awaitUSD(wallet, 1110)
	return w, wallet, first, second
}

func (w *world) expectSources(wallet client.Key, want ...uint64) {
	w.t.Helper()
	state := try.Value(w.client.Balance(w.t.Context(), wallet))
	got := []uint64{state.Accounts[0].Balances.Of("USD").Lo, state.Accounts[1].Balances.Of("USD").Lo, state.Own.Of("USD").Lo}
	if !slices.Equal(got, want) {
		w.t.Errorf("the two accounts and the own balance have %v, want %v", got, want)
	}
}

func TestTheCallerNamesTheSourceAndBalancesNeverChoose(t *testing.T) {
	for name, pay := range payers {
		t.Run(name, func(t *testing.T) {
			w, wallet, first, second := withThreeSources(t)
			payee := client.GenerateKey()
			pay.expect(w, wallet, "default", usd(payee, 1), "saved")
			pay.expect(w, wallet, "too much", usd(payee, 50), "refused", first)
			pay.expect(w, wallet, "second", from(client.AccountIn(second), usd(payee, 50)), "saved")
			pay.expect(w, wallet, "own", ownUSD(payee, 5), "saved")
			pay.expect(w, wallet, "over own", ownUSD(payee, 996), "refused", "own balance")
			pay.expect(w, wallet, "free", from(client.AccountIn(client.Hash{7}), usd(payee, 2)), "rejected", client.Hash{7})
			pay.expect(w, wallet, "free", usd(payee, 2), "saved")
			w.expectSources(wallet, 7, 50, 995)
		})
	}
}

func TestAnIDsSourceWinsOverTheDefaultAndOverAnotherName(t *testing.T) {
	for name, pay := range payers {
		t.Run(name, func(t *testing.T) {
			w, wallet, first, second := withThreeSources(t)
			tea, reversed := usd(client.GenerateKey(), 1), (&treasury{world: w}).distrustful(second, first)
			reversed.Network.Tellers = w.Network.Tellers
			pay.expect(w, wallet, "first", tea, "saved")
			pay.expect(reversed, wallet, "second", tea, "saved")
			pay.expect(w, wallet, "own", from(client.OwnBalance, tea), "saved")
			for _, id := range []string{"first", "second", "own"} {
				pay.expect(reversed, wallet, id, tea, "saved")
				for _, source := range []client.Funds{{}, client.OwnBalance, client.AccountIn(client.Hash{7})} {
					pay.expect(w, wallet, id, from(source, tea), "saved")
				}
			}
			w.expectSources(wallet, 9, 99, 999)
		})
	}
}

func TestADrawnIDNamesTheSourceThatItWasDrawnFor(t *testing.T) {
	w, wallet, _, second := withThreeSources(t)
	device, tea := w.open(w.client, wallet, client.WriterOptions{}), usd(client.GenerateKey(), 1)
	for _, source := range []client.Funds{{}, client.AccountIn(second), client.OwnBalance} {
		if paid := try.Value(device.Pay(t.Context(), device.NewID(from(source, tea)), tea)); paid.Advice == nil != (source == client.OwnBalance) {
			t.Errorf("%v gives %+v", source, paid)
		}
	}
	w.expectSources(wallet, 9, 99, 999)
}

func TestADeskPaysFromNoAccount(t *testing.T) {
	tr := found(newWorld(t), 1, 1)
	tea := from(client.AccountIn(tr.account.ID(tr.Network)), usd(client.GenerateKey(), 1))
	expect(t, result(tr.device(tr.desks[0]).Pay(t.Context(), "tea", tea)), client.Refused, client.ErrInvalid)
	tr.expectBalance(tr.desks[0], deposit)
}

func TestADeviceThatDoesNotTrustAnIDsTreasuryPaysItFromNowhereElse(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 10)
	tr.send(usd(wallet, 50))
	try.OK(t, tr.writer(tr.client, wallet, client.WriterOptions{}).Receive(t.Context()))
	narrow := *tr.Network
	narrow.Trusted, narrow.Tellers = nil, nil
	other := try.Value(client.New(&narrow, tr.Token, patient))
	defer other.Close()
	for _, id := range []string{"rent", tr.device(wallet).NewID(p)} {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
		expect(t, result(tr.open(other, wallet, client.WriterOptions{}).Pay(t.Context(), id, p)), client.InDoubt)
	}
	tr.expectBalance(wallet, 130)
}

func TestAWalletSpendsAnAccountOfOver64Bits(t *testing.T) {
	const tenCoins, payments = 10_000_000_000_000_000_000, 4
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	desk, shop := tr.desks[0], tr.desks[1]
	for range payments {
		tr.sendFrom(tr.bank, usd(desk, tenCoins))
		tr.receive(desk, 1)
		tr.pay(desk, usd(wallet, tenCoins))
	}
	tr.inbox(wallet, payments)
	for i := range payments {
		tr.pay(wallet, usd(shop, tenCoins))
		if note := tr.receive(shop, 1)[0]; note.Discarded != "" {
			t.Fatalf("payment %d was not credited: %s", i+1, note.Discarded)
		}
	}
	tr.expectBalance(wallet, 0)
}
