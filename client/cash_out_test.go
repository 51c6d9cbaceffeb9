package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestACashOutComesFromTheTreasuryThatItsBankServes(t *testing.T) {
	w, wallet, bank := newWorld(t, withWeb), client.GenerateKey(), client.GenerateKey()
	richer, served := found(w, 1, 1), found(w, 2, 1)
	served.nameBank(bank)
	w.Network.Trusted = append(w.Network.Trusted, richer.account.ID(w.Network))
	w.pay(richer.desks[0], usd(wallet, 500))
	w.pay(served.desks[0], usd(wallet, 300))
	w.awaitUSD(wallet, 800)
	phone, cash := served.device(wallet), usd(bank, 200)
	try.Value(phone.Collect(t.Context()))
	expect(t, result(phone.Pay(t.Context(), phone.NewID(cash), cash)), client.Saved)
	w.expectBalance(served.tellers[0], 100)
	w.newDevice().call("pay", wallet, "rest", usd(bank, 100))
	w.expectBalance(served.tellers[0], 0)
}

func TestARemovedBankIsNotPaidFromAnotherTreasury(t *testing.T) {
	w, bank := newWorld(t, withWeb), client.GenerateKey()
	served, richer := found(w, 2, 1), found(w, 1, 1)
	served.nameBank(bank)
	served.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, served.desks...)
	w.Network.Trusted = append(w.Network.Trusted, served.account.ID(w.Network))
	wallet := richer.paidWallet(500)
	expect(t, result(richer.device(wallet).Pay(t.Context(), "cash", usd(bank, 200))), client.Refused)
	if answer := w.newDevice().ask("pay", wallet, "more", usd(bank, 100)); answer.Outcome != "refused" {
		t.Errorf("TypeScript says %+v", answer)
	}
}
