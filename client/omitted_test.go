package client_test

import (
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

// overfill pays a wallet until its teller omits an advice. Then catchUp has it receive, until it shows a balance.
func overfill(t *testing.T) (tr *treasury, wallet client.Key, want uint64, catchUp func(balance uint64)) {
	tr = found(newWorld(t, withWeb, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1, 1)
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

	return tr, wallet, want, func(balance uint64) {
		tr.eventually("the right balance", func() bool {
			tr.receive(wallet, 0)
			restart() // so that it tries the mailbox again at once
			try.OK(t, host.Receive(t.Context()))
			return try.Value(tr.client.Balance(t.Context(), wallet)).Balances.Of("USD").Equals64(balance)
		})
	}
}

func TestAWalletLearnsItsVerdictsAndItsBalanceAlthoughItsLastAdvicesWereOmitted(t *testing.T) {
	tr, wallet, want, catchUp := overfill(t)
	desk := tr.desks[0]
	device, phone := tr.device(wallet), tr.newDevice()
	for range 2 {
		expect(t, result(device.Pay(t.Context(), "lamp", usd(desk, 10))), client.Saved)
	}
	expect(t, result(device.Pay(t.Context(), "yacht", usd(desk, want))), client.Refused, client.ErrOverdraft)
	phone.call("pay", wallet, "bread", usd(desk, 1))
	if answer := phone.ask("pay", wallet, "castle", usd(desk, want)); answer.Outcome != "refused" {
		t.Errorf("TypeScript says %+v", answer)
	}
	catchUp(want - 11)
}

func TestKnownOmittedCreditsAreMissingFromTheHistory(t *testing.T) {
	tr, wallet, want, catchUp := overfill(t)
	catchUp(want)
	tr.receive(wallet, 0)
	var listed uint64
	for _, posting := range try.All(tr.client.Postings(t.Context(), wallet, 0, 0)) {
		for _, m := range posting.Movements {
			listed += m.Amount
		}
	}
	if listed >= want {
		t.Errorf("the history lists %d of %d, so the known issue is gone", listed, want)
	}
}

func TestTheBalanceOfAFullMailboxIsNotCalledCurrent(t *testing.T) {
	tr, wallet, want, catchUp := overfill(t)
	if state := try.Value(tr.client.Balance(t.Context(), wallet)); !state.MayBeOld && !state.Balances.Of("USD").Equals64(want) {
		t.Errorf("Go says %+v, and the wallet has %d", state, want)
	}
	if answer := tr.newDevice().call("balance", wallet, "", client.Payment{}); !answer.MayBeOld && answer.USD != want {
		t.Errorf("TypeScript says %+v, and the wallet has %d", answer, want)
	}
	catchUp(want)
}
