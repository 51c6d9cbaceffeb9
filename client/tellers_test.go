package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerJoinsAndNeitherLeavesNorInherits(t *testing.T) {
	tr, teller := newTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	amend := func(account *client.Account, change func(*client.Roster)) (*client.Account, error) {
		p := account.Propose()
		change(&p.Roster)
		return tr.client.AmendAndAbandon(t.Context(), desk, p, []client.Approval{p.Sign(tr.Network, desk)})
	}
	account := try.Value(amend(tr.account, func(r *client.Roster) { r.AddTellers(teller.Address()) }))
	try.OK(t, tr.writer(tr.client, teller, client.WriterOptions{Account: account}).Claim(t.Context()))

	_, removal := amend(account, func(r *client.Roster) { r.Left = []client.Address{teller.Address()} })
	handOver := tr.writer(tr.client, desk, client.WriterOptions{Account: account}).HandOver(t.Context(), teller.Address())
	for _, err := range []error{removal, handOver} {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "teller") {
			t.Errorf("got %v", err)
		}
	}
}
