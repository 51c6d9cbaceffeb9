package client_test

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// nameBank has the first two desks add a bank to the roster.
func (tr *treasury) nameBank(bank client.Key) {
	tr.t.Helper()
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
}

func (tr *treasury) expectOwedInAll(want uint64, desks ...client.Key) {
	tr.t.Helper()
	var got client.Amount
	for _, desk := range desks {
		head := try.Value(tr.client.Head(tr.t.Context(), desk, desk.Address()))
		got = got.Add(try.Value(tr.client.Owed(tr.t.Context(), desk, head.Number)).Of("USD"))
	}
	if !got.Equals64(want) {
		tr.t.Fatalf("the desks owe %v, want %d", got, want)
	}
}

func TestACashOutIsAPayoutAtEveryDesk(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	bank, wallet := client.GenerateKey(), client.GenerateKey()
	tr.nameBank(bank)
	tr.pay(tr.desks[0], usd(wallet, 400))
	tr.pay(tr.desks[1], usd(wallet, 300))
	tr.receive(wallet, 2)
	tr.pay(wallet, usd(bank, 700))
	tr.receive(tr.desks[0], 1)
	tr.receiveWith(tr.desks[1], client.WriterOptions{Accept: client.AcceptAll}, 1)
	for _, part := range tr.receive(bank, 2) {
		if !part.Payout {
			t.Errorf("the bank got %+v", part)
		}
	}
	tr.expectOwedInAll(0, tr.desks...)
}

func TestARunningDeskJudgesADepositByTheLatestRoster(t *testing.T) {
	for name, accept := range map[string]bool{"by its policy": false, "by AcceptFrom": true} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 2)
			desk, bank := tr.desks[0], client.GenerateKey()
			var options client.WriterOptions
			if accept {
				tr.nameBank(tr.bank)
				options.Accept = client.AcceptFrom(tr.account.ID(tr.Network))
			}
			running := tr.open(tr.client, desk, options)
			try.OK(t, running.Claim(t.Context()))

			tr.nameBank(bank)
			tr.sendFrom(bank, usd(desk, 5))
			try.OK(t, running.Receive(t.Context()))
			tr.expectBalance(desk, deposit+5)

			tr.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, tr.desks...)
			tr.sendFrom(bank, usd(desk, 70))
			try.OK(t, running.Receive(t.Context()))
			tr.expectBalance(desk, deposit+5)
		})
	}
}

func TestWhatDesksOwedANewBankCountsAsPaidOut(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, bank, shop := tr.desks[0], client.GenerateKey(), client.GenerateKey()
	tr.pay(desk, usd(bank, 300))
	tr.receive(bank, 1)
	tr.pay(desk, usd(bank, 40))
	tr.expectOwedInAll(340, desk)
	before := try.Value(tr.client.Head(t.Context(), desk, desk.Address())).Number

	tr.nameBank(bank)
	tr.receiveWith(bank, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit-300)
	tr.expectOwedInAll(0, desk)

	// Not even its removal makes it a wallet again.
	tr.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, tr.desks...)
	tr.pay(bank, usd(shop, 300))
	if again := tr.receive(desk, 1)[0]; !again.Returned || again.PassedOn() {
		t.Fatalf("the desk saw %+v", again)
	}
	tr.expectOwedInAll(0, desk)

	// What a transition owed never changes.
	for number, want := range map[uint64]uint64{before: 340, before + 1: 0} {
		if got := try.Value(tr.client.Owed(t.Context(), desk, number)).Of("USD"); !got.Equals64(want) {
			t.Errorf("transition %d owes %v, want %d", number, got, want)
		}
	}
}

func TestANewBankCannotSpendWhatItWasPaid(t *testing.T) {
	for name, accept := range map[string]bool{"by a policy": false, "by AcceptFrom": true} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 2)
			desk, shop, bank := tr.desks[0], tr.desks[1], client.GenerateKey()
			tr.pay(desk, usd(bank, 500))
			tr.receive(bank, 1)
			running := tr.open(tr.client, desk, client.WriterOptions{})
			try.OK(t, running.Claim(t.Context()))

			tr.nameBank(bank)
			tr.pay(bank, usd(shop, 500))
			for before := running.State().Number; running.State().Number == before; {
				try.OK(t, running.Receive(t.Context()))
			}
			for event, err := range running.Events(running.State().Number - 1) {
				try.OK(t, err)
				if !event.Received[0].Returned {
					t.Fatal("the running desk passed its payment on")
				}
				break
			}
			tr.receive(bank, 1)

			var options client.WriterOptions
			if accept {
				options.Accept = client.AcceptFrom(tr.account.ID(tr.Network))
			}
			tr.pay(bank, usd(shop, 500)) // no desk owes it now, so this goes straight there
			if second := tr.receiveWith(shop, options, 1)[0]; !second.Returned {
				t.Fatalf("the shop took it for a deposit: %+v", second)
			}
		})
	}
}

func TestAFormerBankIsNotCreditedOrPaidButCanReturnAPayout(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, wallet := tr.desks[0], client.GenerateKey()
	tr.nameBank(tr.bank)
	tr.pay(desk, usd(wallet, 50))
	tr.receive(wallet, 1)
	tr.pay(wallet, usd(tr.bank, 20))
	tr.receive(desk, 1)
	tr.amend(func(r *client.Roster) { r.RemoveBank(tr.bank.Address()) }, tr.desks...)

	tr.sendFrom(tr.bank, usd(desk, 9)) // the desk's own chain still lists it
	tr.pay(wallet, usd(tr.bank, 30))
	tr.receive(desk, 2)
	if back := tr.receive(wallet, 1)[0]; !strings.Contains(string(back.Memo), "no longer a bank") {
		t.Fatalf("the wallet got %+v", back)
	}
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	expect(t, result(writer.Pay(t.Context(), "", usd(tr.bank, 1))), client.Refused)
	try.OK(t, writer.Close())

	tr.receiveWith(tr.bank, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 2)
	tr.receive(desk, 1)
	tr.receive(wallet, 1)
	tr.expectBalance(wallet, 50)
	tr.expectBalance(desk, deposit-50)
	tr.expectOwedInAll(50, desk)
}
