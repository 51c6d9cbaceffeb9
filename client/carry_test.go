package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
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
	message := client.Payment{To: wallet.Address(), Asset: "EUR", Memo: tr.inbox(wallet, 1)[0].Memo}
	expect(t, result(tr.open(tr.client, desk, client.WriterOptions{}).Pay(t.Context(), "nrcarry1.x", message)), client.Refused, client.ErrInvalid)
	tr.expectAccount(wallet, 300)
	tr.expectBalance(wallet, 300)
	tr.receive(wallet, 0)
	tr.expectBalance(wallet, 300)

	tr.pay(wallet, usd(shop, 300))
	tr.receive(shop, 1)
	tr.forge(wallet, spendVia(desk, desk, 1))
	tr.receive(desk, 1)
	tr.expectBalance(shop, deposit+300)
	tr.expectBalance(desk, deposit)
}

// The first desk's sum includes a payment that the wallet had not collected.
func TestEachDesksCarryOverReachesTheAccount(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	wallet := tr.funded(300)
	tr.carry(tr.desks[0], wallet, 300)
	tr.addTellers()
	tr.carry(tr.desks[1], wallet, 100)
	tr.expectAccount(wallet, 400, tr.desks[0], wallet)
	tr.awaitHolding(wallet, 400, 0)
}

func TestABankIsCarriedOnlyWhatItHasNotCollected(t *testing.T) {
	desk, bank := client.Address{1}, client.Address{4}
	dollars := func(amount uint64) []client.Debt { return []client.Debt{{Wallet: bank, Asset: "USD", Amount: amount}} }
	account := &client.Account{Partitions: []client.Address{desk}, Banks: []client.Address{bank}}
	for _, deposits := range []uint64{10, 5000} {
		tally := &client.Tally{Desk: desk, Paid: dollars(490), Credited: dollars(deposits), Unspendable: dollars(90)}
		want := dollars(90)
		want[0].Uncollected = 90
		if got := try.Value(client.Unspent(account, desk, tally)); !slices.Equal(got, want) {
			t.Errorf("after deposits of %d the desk owes %v", deposits, got)
		}
	}
}

func TestWhatAWalletPaidInBeforeItWasPaidIsNotDeducted(t *testing.T) {
	a, b, wallet := client.Address{1}, client.Address{2}, client.Address{4}
	account := &client.Account{Partitions: []client.Address{a, b}}
	dollars := func(amount uint64) []client.Debt {
		return []client.Debt{{Wallet: wallet, Asset: "USD", Amount: amount}}
	}
	depositedFirst := &client.Tally{Desk: a, Paid: dollars(90), Credited: dollars(100), Early: dollars(100)}
	for name, c := range map[string]struct {
		other client.Tally
		want  []client.Debt
	}{
		"no other desk paid it":                {client.Tally{}, dollars(90)},
		"another desk may have paid part":      {client.Tally{Paid: dollars(30)}, dollars(60)},
		"each was paid with the other's money": {client.Tally{Paid: dollars(100), Credited: dollars(90)}, nil},
	} {
		c.other.Desk = b
		if got := try.Value(client.Unspent(account, a, depositedFirst, &c.other)); !slices.Equal(got, c.want) {
			t.Errorf("%s: the desk owes %v, want %v", name, got, c.want)
		}
	}
}

// payAsFirstRelease puts a payment of 100 in the chain, with no register, that no folder shows.
func (tr *treasury) payAsFirstRelease(desk, wallet client.Key) {
	t := tr.t
	last := try.Value(tr.client.Head(t.Context(), desk, desk.Address()))
	old := &format.Transition{Header: last, Change: format.Public{Custody: format.Custody{Recovery: try.Value(tr.client.RecoveryOf(t.Context(), desk))}}.Bytes()}
	old.Number, old.Previous = last.Number+1, last.Hash(tr.Network)
	old.Outputs = []format.Note{format.NewNote(wallet.Address(), time.Now(), old.Stamp(0))}
	try.OK(t, seal.Output(tr.Network, desk, seal.OutputKey{}, &old.Outputs[0], seal.Content{Asset: "USD", Amount: 100}, nil))
	ledger.Record(tr.Network, desk, old, try.Value(tr.client.Balance(t.Context(), desk)).Balances, ledger.Change{}, format.MaxChange)
	old.Sign(tr.Network, desk)
	try.OK(t, tr.client.Submit(t.Context(), desk, old))
}
