package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// An uncarried desk has paid a wallet 10 under the first release, and 80 since.
type uncarried struct {
	*treasury
	desk, wallet client.Key
	own          client.WriterOptions
	older, newer forgery // the returns
}

func newUncarried(t *testing.T) *uncarried {
	tr := newTreasury(newWorld(t), 0)
	tr.desks = []client.Key{client.GenerateKey(), client.GenerateKey()}
	tr.account.Partitions = []client.Address{tr.desks[0].Address(), tr.desks[1].Address()}
	tr.Network.Trusted = []client.Hash{tr.account.ID(tr.Network)}
	u := &uncarried{treasury: tr, desk: tr.desks[0], wallet: client.GenerateKey(), own: client.WriterOptions{State: t.TempDir()}}
	for _, desk := range tr.desks { // with a folder from the first transition on
		tr.sendFrom(tr.bank, usd(desk, deposit))
		tr.receiveWith(desk, client.WriterOptions{State: u.own.State, Account: tr.account, Credit: &client.Policy{Senders: []client.Address{tr.bank.Address()}}}, 1)
	}
	tr.payUntagged(u.desk, u.own, usd(u.wallet, 10))
	writer := tr.open(tr.client, u.desk, u.own)
	for before := range writer.State().Number {
		try.OK(t, writer.AgeEvent(before+1))
	}
	expect(t, result(writer.Pay(t.Context(), "", usd(u.wallet, 80))), client.Saved)
	try.OK(t, writer.Close())
	for _, note := range tr.inbox(u.wallet, 2) {
		if note.Amount == 10 {
			u.older = returnOf(note)
		} else {
			u.newer = returnOf(note)
		}
	}
	return u
}

// send has the wallet send notes, each of which the desk receives.
func (u *uncarried) send(notes ...forgery) {
	for _, note := range notes {
		before := len(u.inbox(u.desk, 0))
		u.forge(u.wallet, note)
		u.inbox(u.desk, before+1)
		u.receiveWith(u.desk, u.own, 0)
	}
}

func (u *uncarried) carryOver(desk client.Key, options client.WriterOptions) {
	writer, results := u.open(u.client, desk, options), make(chan client.Result, 1)
	writer.CarryOver(client.Debt{Wallet: u.wallet.Address(), Asset: "USD", Amount: 10}, func(r client.Result) { results <- r })
	expect(u.t, <-results, client.Saved)
	try.OK(u.t, writer.Receive(u.t.Context()), writer.Close())
}

func TestOlderMoneyThatDrawsOnANewerDebtLosesNoReturn(t *testing.T) {
	for _, use := range []string{"returned", "spent"} {
		t.Run(use, func(t *testing.T) {
			u := newUncarried(t)
			held := u.holding(u.desk)
			if use == "spent" {
				u.older = spendVia(u.desk, u.desk, 10)
			}
			neverPaid := u.newer
			neverPaid.amount++
			u.send(u.older, u.newer, u.newer, neverPaid)
			u.expectBalance(u.desk, held+10)

			u.carryOver(u.desk, u.own)
			u.expectBalance(u.desk, held+90)
			if left := u.inbox(u.desk, 0); len(left) > 0 {
				t.Errorf("the mailbox holds %+v", left)
			}
		})
	}
}

func TestOnlyAPayeeOfTheFirstReleaseHasASpentReturnWait(t *testing.T) {
	u := newUncarried(t)
	u.wallet = client.GenerateKey()
	u.pay(u.desk, usd(u.wallet, 30))
	u.send(spendVia(u.desk, u.desk, 30), returnOf(u.inbox(u.wallet, 1)[0]))
	u.expectBalance(u.desk, deposit-90)
	if left := u.inbox(u.desk, 0); len(left) > 0 {
		t.Errorf("the mailbox holds %+v", left)
	}
}

func TestAnHeirLetsAReturnWaitForADebtThatWasNotCarriedOver(t *testing.T) {
	u := newUncarried(t)
	heir := u.desks[1]
	u.send(u.older)
	writer := u.open(u.client, u.desk, u.own)
	try.OK(t, writer.HandOver(t.Context(), heir.Address()), writer.Close())
	u.eventually("the heir has it all", func() bool {
		u.receive(heir, 0)
		return u.client.CheckWoundUp(t.Context(), u.desk) == nil
	})
	held := u.holding(heir)
	u.returnTo(heir, u.wallet, u.newer)
	u.expectBalance(heir, held)

	u.carryOver(heir, client.WriterOptions{})
	u.expectBalance(heir, held+80)
}
