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
}

func newUncarried(t *testing.T) *uncarried {
	tr := newBareTreasury(newWorld(t), 0)
	tr.desks = []client.Key{client.GenerateKey(), client.GenerateKey()}
	tr.account.Partitions = []client.Address{tr.desks[0].Address(), tr.desks[1].Address()}
	tr.Network.Trusted = []client.Hash{tr.account.ID(tr.Network)}
	u := &uncarried{treasury: tr, desk: tr.desks[0], wallet: client.GenerateKey(), own: client.WriterOptions{State: t.TempDir()}}
	for _, desk := range tr.desks { // with a folder from the first transition on
		tr.sendFrom(tr.bank, usd(desk, deposit))
		tr.receiveWith(desk, client.WriterOptions{State: u.own.State, Account: tr.account, Credit: &client.Policy{Senders: []client.Address{tr.bank.Address()}}}, 1)
	}
	paid := tr.payAsEarlier(untagged, "", u.desk, u.wallet, 10, client.Route{}).route.Returns
	writer := tr.open(tr.client, u.desk, u.own)
	try.OK(t, writer.Claim(t.Context()))
	try.OK(t, writer.ShowFirstRelease(paid.Number, client.Outgoing{NoteID: paid.Note, Payment: usd(u.wallet, 10)}), writer.Close())
	tr.payOwed(u.desk, u.wallet, 80, client.Route{})
	return u
}

func (u *uncarried) carryOver(desk client.Key, options client.WriterOptions) {
	writer, results := u.open(u.client, desk, options), make(chan client.Result, 1)
	writer.CarryOver(client.Debt{Wallet: u.wallet.Address(), Asset: "USD", Amount: 10}, func(r client.Result) { results <- r })
	expect(u.t, <-results, client.Saved)
	try.OK(u.t, writer.Receive(u.t.Context()), writer.Close())
}
