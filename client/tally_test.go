package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (u *uncarried) tally() (*client.Tally, error) {
	ctx := u.t.Context()
	records := try.Value(u.client.OpenRecords(ctx, u.desk, u.own.State))
	defer func() { try.OK(u.t, records.Close()) }()
	try.OK(u.t, records.Refresh(ctx))
	tally, err := client.TallyOf(u.account, try.Value(u.client.Head(ctx, u.desk, u.desk.Address())).Number, records)
	if err == nil { // the treasury does not name its bank
		tally.Deposited = []client.Debt{{Wallet: u.bank.Address(), Asset: "USD", Amount: deposit}}
	}
	return tally, err
}

func TestADeskThatReplacedItsKeyCanTally(t *testing.T) {
	u := newUncarried(t)
	want := []client.Debt{{Wallet: u.wallet.Address(), Asset: "USD", Amount: 10}}
	check := func(when string) {
		if tally, err := u.tally(); err != nil || !slices.Equal(tally.Paid, want) {
			t.Errorf("%s the tally is %+v: %v", when, tally, err)
		}
	}
	check("at first")
	recovery := u.protect(u.desk)
	for range 2 {
		u.desk = try.Value(u.client.Recover(t.Context(), recovery))
	}
	check("before the new key has used the folder")
	u.receiveWith(u.desk, client.WriterOptions{State: u.own.State, Credit: &client.Policy{}}, 0)
	check("after it has")
}

// A bequest is such a payment.
func TestATallyNeedsNoFolderForANewerPayment(t *testing.T) {
	u := newUncarried(t)
	u.pay(u.desk, usd(u.desks[1], 1))
	_, err := u.tally()
	try.OK(t, err)
}

func TestAnHeirCarriesOverOnceWhatItsDeskHadNot(t *testing.T) {
	for _, carried := range []bool{false, true} {
		u := newUncarried(t)
		desk, heir := u.desk.Address(), u.desks[1]
		stale := try.Value(u.tally())
		want := uint64(80 + 6)
		if carried {
			u.carryOver(u.desk, client.WriterOptions{}) // with a folder that the tally lacks
			want = 80 + 10
		}
		u.succeed(u.desk, heir)
		spent := []client.Debt{{Wallet: u.wallet.Address(), Asset: "USD", Amount: 4}}
		final, heirs := try.Value(u.tally()), &client.Tally{Desk: heir.Address(), Credited: spent, Early: spent}
		_, staleErr := u.client.Uncarried(t.Context(), u.account, desk, heir.Address(), stale, heirs)
		_, otherErr := u.client.Uncarried(t.Context(), u.account, desk, u.bank.Address(), final, heirs)
		if !errors.Is(staleErr, client.ErrInvalid) || !errors.Is(otherErr, client.ErrInvalid) {
			t.Errorf("an earlier tally gave %v, and another heir %v", staleErr, otherErr)
		}
		writer, results := u.open(u.client, heir, client.WriterOptions{}), make(chan client.Result, 1)
		for _, debt := range slices.Repeat(try.Value(u.client.Uncarried(t.Context(), u.account, desk, heir.Address(), final, heirs)), 2) {
			writer.CarryOverFor(desk, debt, func(r client.Result) { results <- r })
			expect(t, <-results, client.Saved)
		}
		u.expectOwed(heir, want)
	}
}

func TestATallyNeedsEachTransitionThatMayCount(t *testing.T) {
	for name, elsewhere := range map[string]func(*uncarried){
		"consumed": func(u *uncarried) {
			u.sendFrom(u.bank, usd(u.desk, 1))
			other := u.open(u.client, u.desk, client.WriterOptions{})
			try.OK(u.t, other.Receive(u.t.Context()))
			try.OK(u.t, errors.Join(other.SetBookmark(other.State().Number), other.Close())) // so operators keep no note
		},
		"paid under the first release": func(u *uncarried) { u.payAsFirstRelease(u.desk, u.wallet) },
	} {
		t.Run(name, func(t *testing.T) {
			u := newUncarried(t)
			elsewhere(u)
			u.receiveWith(u.desk, u.own, 0)
			if _, err := u.tally(); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestACarryOverNeedsTheTallyOfADeskThatHasLeft(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	payer, shop := tr.desks[0], tr.desks[1]
	tr.succeed(shop, payer)
	account := tr.add(client.GenerateKey())
	dollars := []client.Debt{{Wallet: client.Address{1}, Asset: "USD", Amount: 10}}
	tallies := []*client.Tally{{Desk: shop.Address(), Credited: dollars}, {Desk: payer.Address(), Paid: dollars}, {Desk: account.Partitions[2]}}
	if debts := try.Value(client.Unspent(account, payer.Address(), tallies...)); len(debts) > 0 {
		t.Errorf("the wallet has spent its money, and is owed %v", debts)
	}
	if debts, err := client.Unspent(account, payer.Address(), tallies[1:]...); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("without that tally it is owed %v: %v", debts, err)
	}
}

func TestTheLastHeirCarriesOverWhatNoHeirBeforeItHas(t *testing.T) {
	for _, carried := range []bool{false, true} {
		u, last := newUncarried(t), client.GenerateKey()
		first, second := u.desk, u.desks[1]
		u.account = u.add(last)
		u.desks = append(u.desks, last)
		u.receiveWith(last, client.WriterOptions{Account: u.account, Credit: &client.Policy{}}, 0)
		u.succeed(first, second)
		tallies := []*client.Tally{try.Value(u.tally()), {Desk: second.Address()}, {Desk: last.Address()}}
		carry := func(heir client.Key) error {
			debts, err := u.client.Uncarried(t.Context(), u.account, first.Address(), heir.Address(), tallies...)
			writer, results := u.open(u.client, heir, client.WriterOptions{}), make(chan client.Result, 1)
			for _, debt := range debts {
				writer.CarryOverFor(first.Address(), debt, func(r client.Result) { results <- r })
				expect(t, <-results, client.Saved)
			}
			return errors.Join(err, writer.Close())
		}
		if carried {
			try.OK(t, carry(second))
		}
		u.succeed(second, last)
		if err := carry(last); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("without the second desk's last tally it gave %v", err)
		}
		try.OK(t, u.client.FinishTally(t.Context(), second, tallies[1]), carry(last))
		u.expectOwed(last, 80+10)
	}
}
