package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestTheDefaultSourcePaysNoOtherTreasurysDeskOrBank(t *testing.T) {
	w, wallet, bank := newWorld(t, withWeb), client.GenerateKey(), client.GenerateKey()
	richer, served := found(w, 1, 1), found(w, 2, 1)
	served.nameBank(bank)
	id := served.account.ID(w.Network)
	w.Network.Trusted = []client.Hash{richer.account.ID(w.Network), id}
	w.pay(richer.desks[0], usd(wallet, 500))
	w.pay(served.desks[0], usd(wallet, 300))
	w.awaitUSD(wallet, 800)
	phone, cash := served.device(wallet), usd(bank, 100)
	expect(t, result(phone.Pay(t.Context(), phone.NewID(cash), cash)), client.Refused, client.ErrInvalid)
	for name, pay := range payers {
		for i, p := range []client.Payment{cash, usd(served.desks[0], 50)} {
			pay.expect(w, wallet, fmt.Sprint(name, i), p, "rejected", id)
			pay.expect(w, wallet, fmt.Sprint(name, i), from(client.AccountIn(id), p), "saved")
			pay.expect(w, wallet, fmt.Sprint(name, i), p, "saved")
		}
	}
	w.expectBalance(served.tellers[0], 0)
	w.expectBalance(richer.tellers[0], 500)
}

func TestARemovedBankIsNotPaidFromAnotherTreasury(t *testing.T) {
	w, bank := newWorld(t, withWeb), client.GenerateKey()
	served, richer := found(w, 2, 1), found(w, 1, 1)
	served.nameBank(bank)
	served.amend(func(r *client.Roster) { r.RemoveBank(bank.Address()) }, served.desks...)
	w.Network.Trusted = append(w.Network.Trusted, served.account.ID(w.Network))
	wallet := richer.paidWallet(500)
	for name, pay := range payers {
		pay.expect(w, wallet, name, usd(bank, 200), "rejected", served.account.ID(w.Network))
	}
}
