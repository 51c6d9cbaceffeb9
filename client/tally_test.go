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
	return client.TallyOf(u.account, try.Value(u.client.Head(ctx, u.desk, u.desk.Address())).Number, records)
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
	u.pay(u.desk, usd(u.wallet, 1))
	_, err := u.tally()
	try.OK(t, err)
}

func TestACarryOverNeedsNoTallyOfALaterDeskThatHasLeft(t *testing.T) {
	tr, later := newTreasury(newWorld(t), 2), client.GenerateKey()
	tr.receiveWith(later, client.WriterOptions{Account: tr.add(later), Credit: &client.Policy{}}, 0)
	tr.desks = append(tr.desks, later)
	tr.succeed(later, tr.desks[0])
	account := try.Value(tr.client.Latest(t.Context(), tr.desks[0], tr.account))
	var tallies []*client.Tally
	for _, desk := range tr.desks {
		tallies = append(tallies, &client.Tally{Desk: desk.Address()})
	}
	_, err := client.Unspent(account, tallies[0].Desk, tallies...)
	try.OK(t, err)
}

func TestATallyNeedsEachTransitionThatMayCount(t *testing.T) {
	for name, elsewhere := range map[string]func(*uncarried){
		"consumed": func(u *uncarried) {
			u.sendFrom(u.bank, usd(u.desk, 1))
			u.receive(u.desk, 1)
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
	tr := newTreasury(newWorld(t), 2)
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
