package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

// overfill pays a wallet until its teller sends a payment back. Then catchUp has it receive, until it shows a balance.
func overfill(t *testing.T) (tr *treasury, wallet client.Key, want uint64, catchUp func(balance uint64)) {
	tr = found(newWorld(t, withWeb, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1, 1)
	desk, teller, wallet, want := tr.desks[0], tr.tellers[0], tr.paidWallet(100), uint64(100)
	tr.eventually("an open account", func() bool { return try.Value(tr.client.Balance(t.Context(), wallet)).Accounts[0].Open })
	tr.sendFrom(tr.bank, usd(desk, 1_000_000))
	tr.receive(desk, 1)

	var booked, sentBack atomic.Uint64
	host := tr.tellerWriters[0]
	restart := func() {
		try.OK(t, host.Close())
		host = tr.runTeller(teller, client.WriterOptions{OnCommit: func(e *client.Event) {
			for _, note := range e.Received {
				if note.Returned {
					sentBack.Add(note.Amount)
				}
				booked.Add(note.Amount)
			}
		}})
	}
	restart()
	payer := tr.device(desk)
	tr.eventually("a payment that goes back", func() bool {
		results := make(chan client.Result, output.MaxBlocked)
		for range output.MaxBlocked {
			payer.PayAsync("", usd(wallet, 1), func(r client.Result) { results <- r })
		}
		for range output.MaxBlocked {
			expect(t, <-results, client.Saved)
		}
		want += output.MaxBlocked
		tr.eventually("the teller to book them", func() bool { return booked.Load() >= want-100 })
		return sentBack.Load() > 0
	})
	want -= sentBack.Load()
	tr.awaitUSD(teller, want)

	return tr, wallet, want, func(balance uint64) {
		tr.eventually("the right balance", func() bool {
			tr.receive(wallet, 0)
			restart() // so that it tries the mailbox again at once
			try.OK(t, host.Receive(t.Context()))
			return try.Value(tr.client.Balance(t.Context(), wallet)).Balances.Of("USD").Equals64(balance)
		})
	}
}

func TestAnOrderOfAFullMailboxIsInDoubtUntilThereIsRoom(t *testing.T) {
	tr, wallet, want, catchUp := overfill(t)
	lamp, phone := usd(tr.desks[0], 10), tr.newDevice()
	hasty := tr.open(tr.connect(client.Options{Timeout: 2 * time.Second}), wallet, client.WriterOptions{})
	expect(t, result(hasty.Pay(t.Context(), "lamp", lamp)), client.InDoubt)
	tr.expectBalance(tr.tellers[0], want)
	catchUp(want)
	expect(t, result(tr.device(wallet).Pay(t.Context(), "lamp", lamp)), client.Saved)
	phone.call("pay", wallet, "lamp", lamp)
	tr.awaitUSD(wallet, want-10)
}

func TestTheHistoryOfAFullMailboxHasEveryCredit(t *testing.T) {
	tr, wallet, want, catchUp := overfill(t)
	catchUp(want)
	tr.eventually("a row for each credit", func() bool { // advices that waited for room come in any order
		tr.receive(wallet, 0)
		var listed uint64
		for _, posting := range try.All(tr.client.Postings(t.Context(), wallet, 0, 0)) {
			for _, m := range posting.Movements {
				listed += m.Amount
			}
		}
		return listed == want
	})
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
