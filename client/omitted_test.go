package client_test

import (
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletLearnsItsBalanceAlthoughItsLastAdvicesWereOmitted(t *testing.T) {
	tr := found(newWorld(t, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1, 1)
	desk, teller, wallet, want := tr.desks[0], tr.tellers[0], tr.paidWallet(100), uint64(100)
	tr.eventually("an open account", func() bool { return try.Value(tr.client.Balance(t.Context(), wallet)).Accounts[0].Open })
	tr.sendFrom(tr.bank, usd(desk, 1_000_000))
	tr.receive(desk, 1)

	var omitted atomic.Int64
	host := tr.tellerWriters[0]
	restart := func() {
		try.OK(t, host.Close())
		host = tr.runTeller(teller, client.WriterOptions{OnCommit: func(e *client.Event) { omitted.Add(int64(len(e.Received) - len(e.Relayed))) }})
	}
	restart()
	payer := tr.device(desk)
	tr.eventually("an omitted advice", func() bool {
		results := make(chan client.Result, output.MaxBlocked)
		for range output.MaxBlocked {
			payer.PayAsync("", usd(wallet, 1), func(r client.Result) { results <- r })
		}
		for range output.MaxBlocked {
			expect(t, <-results, client.Saved)
		}
		want += output.MaxBlocked
		tr.awaitUSD(teller, want)
		return omitted.Load() > 0
	})

	tr.eventually("the right balance", func() bool {
		tr.receive(wallet, 0)
		restart() // so that it tries the mailbox again at once
		try.OK(t, host.Receive(t.Context()))
		return try.Value(tr.client.Balance(t.Context(), wallet)).Balances.Of("USD").Equals64(want)
	})
}
