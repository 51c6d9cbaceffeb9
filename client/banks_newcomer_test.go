package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerHeedsAChangeOfBanksThatANewcomerApplies(t *testing.T) {
	a := newAudited(t, 2)
	wallet, newcomer := a.device(a.paidWallet(10)), client.GenerateKey()
	expect(t, result(wallet.Pay(t.Context(), "", usd(a.bank, 1))), client.Saved)
	apply := func(by client.Key, change func(*client.Roster)) {
		p := try.Value(a.client.Latest(t.Context(), by, a.account)).Propose()
		change(&p.Roster)
		try.Value(a.client.Amend(t.Context(), by, p, []client.Approval{p.Sign(a.Network, a.desks[0]), p.Sign(a.Network, a.desks[1])}))
	}
	apply(a.auditor, func(r *client.Roster) { r.Auditors = []client.Address{a.auditor.Address(), newcomer.Address()} })
	apply(newcomer, func(r *client.Roster) { r.RemoveBank(a.bank.Address()) })
	expect(t, result(wallet.Pay(t.Context(), "", usd(a.bank, 1))), client.Refused, slip.FormerBank)
}
