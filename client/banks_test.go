package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// nameBank has the first two desks add a bank to the roster.
func (tr *treasury) nameBank(bank client.Key) {
	tr.t.Helper()
	tr.banks = append(tr.banks, bank)
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
}

func TestACashOutLeavesTheTreasury(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	bank, wallet := client.GenerateKey(), client.GenerateKey()
	tr.nameBank(bank)
	tr.pay(tr.desks[0], usd(wallet, 400))
	tr.pay(tr.desks[1], usd(wallet, 300))
	tr.awaitUSD(wallet, 700)
	tr.pay(wallet, withMemo(usd(bank, 700), "my account"))
	if got := tr.receive(bank, 1)[0]; got.Kind != client.KindTransfer || got.Payer(tr.Network.Trusted...) != wallet.Address() || string(got.Memo) != "my account" {
		t.Errorf("the bank got %+v", got)
	}
	tr.expectBalance(bank, 700)
	for _, teller := range tr.tellers {
		tr.expectBalance(teller, 0)
	}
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

func TestARunningTellerHearsOfANewBankByItself(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	bank := tr.paidWallet(500)
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
	device := tr.device(bank)
	tr.eventually("the teller calls it a bank", func() bool { // and until then, this an overdraft
		return errors.Is(result(device.Pay(t.Context(), "", usd(tr.desks[0], 501))).Err, slip.FromBank)
	})
}

func TestANewBankCannotSpendWhatItWasPaid(t *testing.T) {
	for name, accept := range map[string]bool{"by a policy": false, "by AcceptFrom": true} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 2)
			desk, shop, bank := tr.desks[0], tr.desks[1], client.GenerateKey()
			tr.pay(desk, usd(bank, 500))
			tr.awaitUSD(bank, 500)
			tr.nameBank(bank)
			tr.refuses(bank, usd(shop, 500), slip.FromBank)

			tr.pay(bank, usd(bank, 500))
			tr.expectBalance(tr.home(bank), 0)
			tr.eventually("the payout", func() bool {
				tr.receive(bank, 0)
				return try.Value(tr.client.Balance(t.Context(), bank)).Balances.Of("USD").Equals64(500)
			})

			var options client.WriterOptions
			if accept {
				options.Accept = client.AcceptFrom(tr.account.ID(tr.Network))
			}
			tr.distrustful().pay(bank, ownUSD(shop, 500)) // whose network file lists no teller to ask
			if second := tr.receiveWith(shop, options, 1)[0]; !second.Returned {
				t.Fatalf("the shop took it for a deposit: %+v", second)
			}
		})
	}
}

func TestNeitherLibraryLetsABankPayFromItsOwnBalance(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	bank, customer := tr.funded(100), client.GenerateKey()
	tr.pay(bank, ownUSD(customer, 5))
	tr.nameBank(bank)
	tr.refuses(bank, ownUSD(customer, 5), slip.FromBank)
	answer := tr.newDevice().ask("pay", bank, "back", ownUSD(customer, 5))
	if answer.Outcome != "refused" || !strings.Contains(answer.Reason, "a bank's own balance") {
		t.Errorf("TypeScript says %+v", answer)
	}
	tr.expectBalance(bank, 95)
}

func TestAFormerBankIsNotCreditedOrPaidButCanReturnAPayout(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, wallet := tr.desks[0], client.GenerateKey()
	tr.nameBank(tr.bank)
	tr.pay(desk, usd(wallet, 50))
	tr.awaitUSD(wallet, 50)
	tr.pay(wallet, usd(tr.bank, 20))
	tr.amend(func(r *client.Roster) { r.RemoveBank(tr.bank.Address()) }, tr.desks...)

	tr.sendFrom(tr.bank, usd(desk, 9)) // the desk's own chain still lists it
	tr.receive(desk, 1)
	tr.refuses(wallet, usd(tr.bank, 30), slip.FormerBank)
	tr.refuses(desk, usd(tr.bank, 1), slip.FormerBank)

	tr.receiveWith(tr.bank, turnDown, 2)
	home := tr.tellerWriters[slices.IndexFunc(tr.tellers, func(k client.Key) bool { return k.Address() == tr.home(wallet).Address() })]
	tr.eventually("the return is in suspense", func() bool { return len(try.Value(home.SuspenseEntries())) == 1 })
	tr.expectBalance(wallet, 30)
	try.Value(home.Settle(t.Context(), try.Value(home.SuspenseEntries())[0].ID, client.Decision{To: client.ToWallet, Wallet: new(wallet.Address()), Amount: 15}))
	try.Value(home.Settle(t.Context(), try.Value(home.SuspenseEntries())[0].ID, client.Decision{To: client.Dismissed}))
	tr.awaitUSD(wallet, 45)
	tr.expectBalance(desk, deposit-50)
	tr.expectBalance(tr.home(wallet), 45)
	if left := try.Value(home.SuspenseEntries()); len(left) > 0 {
		t.Errorf("%+v is still in suspense", left)
	}
}
