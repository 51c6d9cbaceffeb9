package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

// settleUntil has some keys receive in turn, until the last of them holds an amount.
func (w *world) settleUntil(amount uint64, keys ...client.Key) {
	w.t.Helper()
	w.eventually("the money is back", func() bool {
		for _, key := range keys {
			w.receive(key, 0)
		}
		return try.Value(w.client.Balance(w.t.Context(), keys[len(keys)-1])).Balances.Of("USD").Equals64(amount)
	})
}

// list has a key credit these senders, and no others.
func (w *world) list(key client.Key, senders ...client.Key) {
	w.t.Helper()
	policy := new(client.Policy)
	for _, sender := range senders {
		policy.Senders = append(policy.Senders, sender.Address())
	}
	w.receiveWith(key, client.WriterOptions{Credit: policy}, 0)
}

// standIn has a desk send a return in place of one that has left, as earlier releases did.
func (tr *treasury) standIn(from, left, to client.Key, back forgery) {
	tr.t.Helper()
	_, last, err := client.LastPublic(tr.client, tr.t.Context(), from)
	try.OK(tr.t, err)
	memo := fmt.Appendf(nil, "in place of desk %v: no", left.Address())
	tr.extend(from, format.Public{Roster: last.Roster}, seal.OutputKey{}, to.Address(), seal.Content{Asset: "USD", Amount: back.amount, Memo: memo, Route: back.route})
}

func TestAReturnBetweenTwoLeaversGoesFromHeirToHeir(t *testing.T) {
	for name, payout := range map[string]bool{"a payment": false, "a payout": true} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := twoTreasuries(t)
			payer, heir, shop, branch, last := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], theirs.desks[2]
			if payout {
				ours.list(payer, shop)
			}
			ours.pay(payer, usd(shop, 100))
			try.OK(t, ours.handOver(payer, heir))
			theirs.receive(shop, 1)
			theirs.succeed(shop, branch)
			theirs.succeed(branch, last)
			ours.succeed(payer, heir)
			ours.settleUntil(2*deposit, last, heir)
			ours.expectBalance(last, 3*deposit)
			ours.expectNoDebts(heir)
		})
	}
}

func TestAnHeirTakesBackAPayoutOnlyOnce(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, bank, altered, stranger := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], theirs.desks[2]
	ours.list(payer, bank)
	ours.pay(payer, usd(bank, 100))
	ours.succeed(payer, heir)
	ours.settleUntil(2*deposit, bank, heir)

	theirs.succeed(bank, altered)
	for _, from := range []client.Key{altered, stranger} {
		route := client.Route{Returns: &client.Origin{Partition: payer.Address(), Number: 3}, Payout: true}
		ours.standIn(from, bank, heir, forgery{amount: 100, route: route})
		ours.receive(heir, 1)
	}
	ours.expectBalance(heir, 2*deposit)
}

func TestAnHeirTakesBackPayoutsFromBeforeAndBetweenTwoHandOvers(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, colleague, bank := ours.desks[0], ours.desks[1], ours.desks[2], theirs.desks[0]
	ours.list(payer, bank)
	try.OK(t, ours.handOver(colleague, heir))
	ours.pay(payer, usd(bank, 60))
	ours.pay(payer, usd(colleague, 40))
	try.OK(t, ours.handOver(payer, heir))
	ours.abandon(colleague)
	ours.desks = ours.desks[:2]
	ours.settleUntil(40, payer)
	ours.pay(payer, usd(bank, 40))
	ours.succeed(payer, heir)
	ours.settleUntil(3*deposit, bank, heir)
}

// The operators bounce the payout whatever its payee has sent, since that never consumed it.
func TestAnHeirIsNotCreditedWithTheBounceOfAPayoutThatCameBack(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	payer, heir, bank := ours.desks[0], ours.desks[1], theirs.desks[0]
	ours.list(payer, bank)
	ours.pay(payer, usd(bank, 100))
	ours.succeed(payer, heir)
	back := returnOf(ours.inbox(bank, 1)[0])
	back.route.Payout = true
	theirs.extend(bank, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Route: back.route})
	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
	theirs.abandon(bank)
	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
}

func TestOnlyItsHeirGivesUpWhatAClosedDeskIsOwed(t *testing.T) {
	ours, theirs := twoBareTreasuries(t)
	desk, shop, branch, altered := ours.desks[0], theirs.desks[0], theirs.desks[1], theirs.desks[2]
	back := ours.payOwed(desk, shop, 100, client.Route{})
	theirs.receiveWith(shop, client.WriterOptions{Opaque: true}, 1) // which does not turn it down
	theirs.succeed(shop, branch)
	theirs.standIn(altered, shop, desk, back)
	ours.receive(desk, 1)
	ours.expectBooks(desk, deposit-100, 100, 0)
	theirs.standIn(branch, shop, desk, back)
	ours.receive(desk, 1)
	ours.expectBooks(desk, deposit, 0, 0)
}

// clog has a desk send a wallet messages, until operators take no more of its outputs for that full mailbox.
func (w *world) clog(desk, wallet client.Key) {
	w.t.Helper()
	message := client.Payment{To: wallet.Address(), Memo: []byte(strings.Repeat("x", 200))}
	w.eventually("the operators refuse the mailbox", func() bool {
		writer := try.Value(w.connect(client.Options{Timeout: 2 * time.Second}).OpenWriter(w.t.Context(), desk, client.WriterOptions{}))
		defer writer.Crash()
		results := make(chan client.Result, output.MaxBlocked)
		for range output.MaxBlocked {
			writer.PayAsync("", message, func(r client.Result) { results <- r })
		}
		full := false
		for range output.MaxBlocked {
			problem, _ := errors.AsType[*client.Problem]((<-results).Err)
			full = full || problem != nil && problem.Reason == wire.RecipientFull
		}
		return full
	})
}

func TestAWalletWithAFullMailboxLosesNoRefund(t *testing.T) {
	tr := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 2)
	desk, shop, wallet, stranger := tr.desks[0], tr.desks[1], tr.paidWallet(100), tr.funded(1)
	tr.pay(wallet, usd(shop, 100))
	tr.clog(stranger, wallet)
	tr.receiveWith(shop, turnDown, 1)
	tr.awaitUSD(tr.home(wallet), 100)
	tr.eventually("nothing waits for room", func() bool {
		sending := try.Value(tr.client.IsSending(t.Context(), stranger, wallet.Address())) ||
			try.Value(tr.client.IsSending(t.Context(), tr.home(wallet), wallet.Address()))
		tr.receive(wallet, 0)
		return !sending
	})
	tr.settleUntil(100, wallet)
	tr.pay(wallet, usd(desk, 100))
	tr.settleUntil(deposit, desk)
}
