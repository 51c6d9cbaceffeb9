package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestWhatAWalletSpentAtAnyDeskIsNotCarriedOver(t *testing.T) {
	a, b, shop, wallet := client.Address{1}, client.Address{2}, client.Address{3}, client.Address{4}
	account := &client.Account{Partitions: []client.Address{a, b, shop}}
	dollars := func(amount uint64) []client.Debt {
		return []client.Debt{{Wallet: wallet, Asset: "USD", Amount: amount}}
	}
	tallies := []*client.Tally{{Desk: shop, Credited: dollars(150)}, {Desk: b, Paid: dollars(500), Credited: dollars(20)}, {Desk: a, Paid: dollars(100)}}
	for desk, want := range map[client.Address][]client.Debt{a: nil, b: dollars(430), shop: nil} {
		if got := try.Value(client.Unspent(account, desk, tallies...)); !slices.Equal(got, want) {
			t.Errorf("desk %d owes %v, want %v", desk[0], got, want)
		}
	}
	for name, wrong := range map[string][]*client.Tally{
		"one missing": tallies[1:],
		"one twice":   append(tallies[:3:3], tallies[0]),
		"a stranger":  append(tallies[:3:3], &client.Tally{Desk: wallet}),
	} {
		if _, err := client.Unspent(account, b, wrong...); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABalanceThatIsCarriedOverIsGoodAnywhereAndOnce(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, shop, wallet := tr.desks[0], tr.desks[1], tr.funded(300)
	carry := func(amount uint64) client.Result {
		results := make(chan client.Result, 1)
		debt := client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: amount}
		tr.open(tr.client, desk, client.WriterOptions{}).CarryOver(debt, func(r client.Result) { results <- r })
		return <-results
	}
	expect(t, carry(300), client.Saved)
	expect(t, carry(300), client.Saved)
	if r := carry(301); !errors.Is(r.Err, client.ErrKeyReused) {
		t.Errorf("another amount gave %v", r.Err)
	}
	message := client.Payment{To: wallet.Address(), Asset: "EUR", Memo: tr.receive(wallet, 1)[0].Memo}
	expect(t, result(tr.open(tr.client, desk, client.WriterOptions{}).Pay(t.Context(), "nrcarry1.x", message)), client.Refused, client.ErrInvalid)
	tr.expectBalance(wallet, 300)

	tr.pay(wallet, usd(shop, 300))
	tr.receive(desk, 1)
	tr.receive(shop, 1)
	tr.forge(wallet, spendVia(desk, desk, 1))
	tr.receive(desk, 1)
	tr.expectBalance(shop, deposit+300)
	tr.expectBalance(desk, deposit)
}

// The first desk's message includes a payment that the wallet has counted already, as when that waited through the upgrade.
func TestADebtThatIsCountedTwiceHidesNoOtherDesksDebt(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	first, second, shop, wallet := tr.desks[0], tr.desks[1], tr.desks[2], tr.funded(300)
	for i, desk := range []client.Key{first, second} {
		results := make(chan client.Result, 1)
		debt := client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: []uint64{300, 100}[i]}
		tr.open(tr.client, desk, client.WriterOptions{}).CarryOver(debt, func(r client.Result) { results <- r })
		expect(t, <-results, client.Saved)
		tr.receive(wallet, 1)
	}
	tr.pay(wallet, usd(second, 100)) // it goes to that desk only if the wallet knows of its debt
	if note := tr.receive(second, 1)[0]; note.Discarded != "" {
		t.Errorf("the second desk's debt was not used: %s", note.Discarded)
	}
	tr.expectBalance(second, deposit+100)
	tr.expectBalance(shop, deposit)
}
