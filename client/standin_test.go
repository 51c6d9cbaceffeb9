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

// payThrough has a desk give a new wallet 100, and pass that on to a shop. It returns the wallet's payment.
func (tr *treasury) payThrough(desk, shop client.Key) (wallet client.Key, leg client.Leg) {
	tr.t.Helper()
	wallet = client.GenerateKey()
	tr.pay(desk, usd(wallet, 100))
	tr.inbox(wallet, 1)
	tr.list(wallet, desk)
	writer := tr.open(tr.client, wallet, client.WriterOptions{})
	paid := expect(tr.t, result(writer.Pay(tr.t.Context(), "", usd(shop, 100))), client.Saved)
	try.OK(tr.t, writer.Close())
	tr.receive(desk, 1)
	part := client.Part{Via: desk.Address(), Amount: 100, NoteID: paid.NoteID}
	return wallet, client.Leg{Part: part, To: shop.Address(), Number: paid.Number, Saved: true}
}

func (w *world) fateOf(key client.Key, leg client.Leg) client.Fate {
	legs := []client.Leg{leg}
	try.OK(w.t, w.client.Trace(w.t.Context(), key, 0, legs))
	return legs[0].Fate
}

func TestAWalletTakesAnHeirsRefundAsTheReturnOfItsPayment(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	ours.Network.Trusted = nil // so the wallet credits only the desk that it lists
	desk, heir, shop := ours.desks[0], ours.desks[1], theirs.desks[0]
	wallet, leg := ours.payThrough(desk, shop)
	ours.succeed(desk, heir)
	ours.eventually("the refund waits", func() bool {
		ours.receive(shop, 0)
		ours.receive(heir, 0)
		return len(try.All(ours.client.Inbox(t.Context(), wallet))) > 0
	})
	if fate := ours.fateOf(wallet, leg); fate != client.Returned {
		t.Errorf("while the refund waits, the fate is %s", fate)
	}
	back := ours.receive(wallet, 1)[0]
	if back.Discarded != "" || back.Returns == nil || back.Returns.Note != leg.NoteID || back.From != leg.Via {
		t.Fatalf("the wallet saw %+v", back)
	}
	if fate := ours.fateOf(wallet, leg); fate != client.Returned {
		t.Errorf("once the refund is credited, the fate is %s", fate)
	}
	ours.pay(wallet, usd(heir, 100))
	ours.settleUntil(2*deposit, heir)
	ours.expectNoDebts(heir)
}

func TestOnlyADeskOfItsAccountStandsInForOneThatHasLeft(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	ours.Network.Trusted = nil
	desk, heir, shop := ours.desks[0], ours.desks[1], theirs.desks[0]
	wallet, leg := ours.payThrough(desk, shop)
	refund := func(from client.Key, amount uint64) client.Incoming {
		t.Helper()
		memo := fmt.Appendf(nil, "in place of desk %v, which passed it on to %v: no", desk.Address(), shop.Address())
		route := client.Route{For: &client.Origin{Partition: wallet.Address(), Number: leg.Number, Note: leg.NoteID}}
		ours.extend(from, format.Public{}, seal.OutputKey{}, wallet.Address(), seal.Content{Asset: "USD", Amount: amount, Memo: memo, Route: route})
		return ours.receive(wallet, 1)[0]
	}
	altered := ours.desks[2]
	early := refund(altered, 100)
	ours.succeed(desk, heir)
	for name, note := range map[string]client.Incoming{"too early": early, "a stranger's": refund(shop, 100), "too large": refund(altered, 101)} {
		if note.Discarded == "" || note.Returns != nil {
			t.Errorf("a refund that is %s: %+v", name, note)
		}
	}
	ours.expectBalance(wallet, 0)
	refund(altered, 100)
	refund(altered, 100)
	ours.expectBalance(wallet, 100)
}

func TestAWalletSendsWhatItTurnsDownToTheHeir(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	tr.Network.Trusted = nil
	leaver, heir := tr.desks[0], tr.desks[1]
	tr.pay(leaver, usd(wallet, 100))
	tr.succeed(leaver, heir)
	tr.list(wallet)
	tr.settleUntil(2*deposit, wallet, heir)
	tr.expectBalance(wallet, 0)
	tr.expectNoDebts(heir)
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
	payer, heir, bank, altered, stranger := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], ours.desks[2]
	ours.list(payer, bank)
	ours.pay(payer, usd(bank, 100))
	ours.succeed(payer, heir)
	ours.settleUntil(2*deposit, bank, heir)

	theirs.succeed(bank, altered)
	for _, from := range []client.Key{altered, stranger} {
		memo := fmt.Appendf(nil, "in place of desk %v: no", bank.Address())
		route := client.Route{Returns: &client.Origin{Partition: payer.Address(), Number: 3}, Payout: true}
		ours.extend(from, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Memo: memo, Route: route})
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
	theirs.extend(bank, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Route: back.route})
	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
	theirs.abandon(bank)
	ours.receive(heir, 1)
	ours.expectBalance(heir, 2*deposit)
}

func TestOnlyItsHeirGivesUpWhatAClosedDeskIsOwed(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	leaver, heir, shop, altered, thief := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[2], client.GenerateKey()
	ours.succeed(leaver, heir)
	try.OK(t, theirs.handOver(shop, theirs.desks[1]))
	wallet, _ := ours.payThrough(heir, shop)
	memo := fmt.Appendf(nil, "in place of desk %v: mine", shop.Address())
	route := client.Route{Returns: &client.Origin{Partition: leaver.Address(), Number: 1}, For: &client.Origin{Partition: thief.Address()}}
	ours.extend(altered, format.Public{}, seal.OutputKey{}, heir.Address(), seal.Content{Asset: "USD", Amount: 100, Memo: memo, Route: route})
	ours.inbox(heir, 1)
	theirs.succeed(shop, theirs.desks[1])
	if forged := ours.receive(heir, 2)[0]; forged.PassedOn() {
		t.Fatalf("the heir took %+v", forged)
	}
	ours.settleUntil(100, heir, wallet)
}

// The refund bounces, and so does its return. The money is owed to that desk by then.
func TestARefundToAClosedDeskIsNotBothKeptAndOwed(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	leaver, heir, bank, wallet := ours.desks[0], ours.desks[1], theirs.desks[0], client.GenerateKey()
	ours.succeed(leaver, heir)
	ours.list(heir, bank)
	theirs.abandon(bank)
	ours.pay(heir, usd(wallet, 100))
	route := client.Route{Returns: &client.Origin{Partition: leaver.Address(), Number: 1}, For: &client.Origin{Partition: bank.Address(), Number: 1}}
	ours.forge(wallet, forgery{heir.Address(), 100, route})
	seen := 0
	ours.eventually("the return and both bounces are consumed", func() bool {
		ours.receiveWith(heir, client.WriterOptions{OnCommit: func(e *client.Event) { seen += len(e.Received) }}, 0)
		return seen == 3
	})
	ours.expectOwed(heir, 100)
	ours.expectBalance(heir, 2*deposit-100)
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

func TestAnHeirHoldsARefundForAFullMailbox(t *testing.T) {
	w := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 })
	theirs, ours := newTreasury(w, 1), newTreasury(w, 2)
	desk, heir, shop := ours.desks[0], ours.desks[1], theirs.desks[0]
	wallet, _ := ours.payThrough(desk, shop)
	ours.succeed(desk, heir)
	w.clog(heir, wallet)
	w.eventually("the shop has sent the money on", func() bool {
		w.receive(shop, 0)
		return len(try.All(w.client.Inbox(t.Context(), heir))) > 0
	})
	w.receive(heir, 1)
	w.settleUntil(100, heir, wallet)
	w.pay(wallet, usd(heir, 100))
	w.settleUntil(2*deposit, heir)
	ours.expectNoDebts(heir)
}
