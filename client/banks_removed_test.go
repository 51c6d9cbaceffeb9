package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestNobodyPaysABankOnceItsRemovalIsInForce(t *testing.T) {
	a := newAudited(t, 2)
	payers := []*client.Writer{a.device(a.paidWallet(10)), a.device(a.desks[1])}
	for _, payer := range payers {
		expect(t, result(payer.Pay(t.Context(), "", usd(a.bank, 1))), client.Saved)
	}
	p := try.Value(a.client.Latest(t.Context(), a.auditor, a.account)).Propose()
	p.Roster.RemoveBank(a.bank.Address())
	try.Value(a.client.Amend(t.Context(), a.auditor, p, []client.Approval{p.Sign(a.Network, a.desks[0]), p.Sign(a.Network, a.desks[1])}))
	for _, payer := range payers {
		expect(t, result(payer.Pay(t.Context(), "", usd(a.bank, 1))), client.Refused, slip.FormerBank)
	}
}
