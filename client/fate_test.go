package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

var turnsAllDown = client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}

// fateElsewhere asks from a folder that knows nothing.
func (w *world) fateElsewhere(key client.Key, id string) client.Fate {
	return try.Value(w.outbox(w.client, key).Fate(w.t.Context(), id))
}

func TestFateDoesNotCallAReturnedPaymentConsumed(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, pleased, displeased := tr.desks[0], client.GenerateKey(), client.GenerateKey()
	tr.list(desk, pleased, displeased) // so that it pays them straight
	payments := map[string]client.Payment{"kept": usd(pleased, 1), "sent back": usd(displeased, 2), "kept too": usd(pleased, 3)}
	for id, payment := range payments {
		try.OK(t, tr.client.ReserveID(t.Context(), desk, id, payment))
	}
	// A writer that has yet to claim its chain puts all that it is given into one transition.
	writer, results := tr.open(tr.client, desk, client.WriterOptions{}), make(chan client.Result, 4)
	done := func(r client.Result) { results <- r }
	writer.PayAsync("kept", payments["kept"], done)
	writer.PayAsync("kept too", payments["kept too"], done)
	writer.PayAsync("", usd(pleased, 4), done)
	writer.PayAsync("sent back", payments["sent back"], done)
	for range cap(results) {
		expect(t, <-results, client.Saved)
	}
	try.OK(t, writer.Close())
	tr.receive(pleased, 3)
	tr.receiveWith(displeased, turnsAllDown, 1)
	tr.receive(desk, 1)
	if fate := tr.fateElsewhere(desk, "sent back"); fate != client.Returned {
		t.Errorf("the payment that came back is %v", fate)
	}
	if fate := tr.fateElsewhere(desk, "kept"); fate != client.Consumed {
		t.Errorf("a payment two outputs before it is %v", fate)
	}
}

func TestBothClientsFindADeclineThatTheOtherCollected(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	device, sender, recipient := tr.newDevice(), client.GenerateKey(), client.GenerateKey()
	expectFate := func(id string, want client.Fate) {
		t.Helper()
		inGo, inTypeScript := tr.fateElsewhere(sender, id), device.call("fate", sender, id, client.Payment{}).Fates[0]
		if inGo != want || inTypeScript != want {
			t.Errorf("%q is %v in Go and %v in TypeScript, want %v", id, inGo, inTypeScript, want)
		}
	}
	device.call("send", sender, "taken", usd(recipient, 5))
	tr.receiveWith(recipient, client.WriterOptions{Accept: client.AcceptAll}, 1)

	device.call("send", sender, "first", usd(recipient, 5))
	tr.receiveWith(recipient, turnsAllDown, 1)
	tr.receive(sender, 1)
	expectFate("first", client.Returned)

	device.call("send", sender, "second", usd(recipient, 5))
	tr.receiveWith(recipient, turnsAllDown, 1)
	tr.eventually("the notice", func() bool { return len(try.All(tr.client.Inbox(t.Context(), sender))) == 1 })
	device.call("collect", sender, "", client.Payment{})
	expectFate("second", client.Returned)
	expectFate("taken", client.Consumed)
}

// The record of a batch names its first recipient alone.
func TestFateDoesNotJudgeABatchByItsFirstPayment(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, pleased, displeased := tr.desks[0], client.GenerateKey(), client.GenerateKey()
	tr.list(desk, pleased, displeased)
	try.Value(tr.outbox(tr.client, desk).Send(t.Context(), "a message", usd(pleased, 0))) // so the desk records each id
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.Value(writer.PayAll(t.Context(), "first sent back", usd(displeased, 1), usd(pleased, 4)))
	try.Value(writer.PayAll(t.Context(), "second sent back", usd(pleased, 1), usd(displeased, 4)))
	try.Value(writer.PayAll(t.Context(), "alone", usd(displeased, 2)))
	try.OK(t, writer.Close())
	tr.receive(pleased, 3)
	tr.receiveWith(displeased, turnsAllDown, 3)
	tr.receive(desk, 3)
	for _, id := range []string{"first sent back", "second sent back"} {
		if fate, _ := tr.outbox(tr.client, desk).Fate(t.Context(), id); fate != client.Unknown {
			t.Errorf("the batch %q is %v", id, fate)
		}
		expect(t, try.Value(tr.client.Find(t.Context(), desk, id)).Result, client.Saved)
	}
	if fate := tr.fateElsewhere(desk, "alone"); fate != client.Returned {
		t.Errorf("a lone payment that came back is %v", fate)
	}
}

func TestFateBelievesNoReturnThatDoesNotMatchThePayment(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, payee := tr.desks[0], client.GenerateKey()
	tr.list(desk, payee)
	try.Value(tr.device(desk).Pay(t.Context(), "wages", usd(payee, 5)))
	paid := tr.receive(payee, 1)[0]
	changed := func(change func(*slip.Return)) slip.Slip {
		back := slipBack(paid)
		change(back)
		return back
	}
	for i, c := range []struct {
		what string
		from client.Key
		says slip.Slip
		want client.Fate
	}{
		{"a direct note's notice", payee, &slip.Declined{Note: paid.ID, Asset: "USD", Amount: 5, Why: slip.Why{Reason: slip.TurnedDown}}, client.Consumed},
		{"a part of the amount", payee, changed(func(r *slip.Return) { r.Amount = 1 }), client.Consumed},
		{"another payment", payee, changed(func(r *slip.Return) { r.Ref[0]++ }), client.Consumed},
		{"another asset", payee, changed(func(r *slip.Return) { r.Asset = "EUR" }), client.Consumed},
		{"a stranger's return", client.GenerateKey(), slipBack(paid), client.Consumed},
		{"the true return", payee, slipBack(paid), client.Returned},
	} {
		tr.forgeSlips(c.from, desk, c.says)
		tr.inbox(desk, i+1)
		if fate := tr.fateElsewhere(desk, "wages"); fate != c.want {
			t.Errorf("after %s it is %v, want %v", c.what, fate, c.want)
		}
	}
}

func TestAnotherFolderFindsThatADirectNoteWasRefused(t *testing.T) {
	w, ctx := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), t.Context()
	sender := client.GenerateKey()
	outbox, message := w.outbox(w.client, sender), client.Payment{To: client.GenerateKey().Address(), Memo: make([]byte, 8<<10)}
	try.Value(outbox.Send(ctx, "repeated", message))
	try.Value(w.outbox(w.client, sender).Send(ctx, "repeated", message)) // which has a second record too
	id, impatient := "", w.outbox(w.connect(client.Options{Timeout: time.Second}), sender)
	w.eventually("a full mailbox to refuse a note", func() bool {
		id += "x"
		return result(impatient.Send(ctx, id, message)).Outcome == client.Refused
	})
	elsewhere := w.outbox(w.client, sender)
	expect(t, try.Value(elsewhere.Find(ctx, "repeated")).Result, client.InDoubt)
	expect(t, try.Value(elsewhere.Find(ctx, id)).Result, client.Refused)
}

func TestFateBelievesNoWalletThatReturnsWhatIsInItsAccount(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, wallet := tr.desks[0], client.GenerateKey()
	paid := try.Value(tr.device(desk).Pay(t.Context(), "wages", usd(wallet, 5)))
	tr.awaitUSD(wallet, 5)
	tr.forgeSlips(wallet, desk, &slip.Return{
		Treasury: tr.account.ID(tr.Network), By: desk.Address(), Why: slip.Why{Reason: slip.TurnedDown},
		Payment: slip.Payment{Payer: desk.Address(), Payee: wallet.Address(), Ref: paid.Ref, Asset: "USD", Amount: 5},
	})
	tr.inbox(desk, 1)
	tr.awaitFate(desk, "wages", client.Arrived)
	tr.receive(desk, 1)
	tr.awaitFate(desk, "wages", client.Arrived)
	tr.expectBalance(desk, deposit-5)
}

// Its sender keeps the money if it trusts the desk by the time that the return bounces.
func TestFateDoesNotBelieveAReturnThatALeaverWillNeverTake(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver, heir, payee := tr.desks[0], tr.desks[1], client.GenerateKey()
	tr.list(leaver, payee)
	try.OK(t, tr.client.ReserveID(t.Context(), leaver, "wages", usd(payee, 5)))
	writer := tr.open(tr.client, leaver, client.WriterOptions{})
	try.Value(writer.Pay(t.Context(), "wages", usd(payee, 5)))
	try.OK(t, writer.Close())
	try.OK(t, tr.handOver(leaver, heir))
	tr.receive(heir, 1)
	tr.receiveWith(payee, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.inbox(leaver, 1)
	if fate := tr.fateElsewhere(leaver, "wages"); fate != client.Unknown {
		t.Errorf("while the desk is leaving it is %v, want it unknown", fate)
	}
	try.OK(t, tr.leave(leaver, tr.desks...))
	if fate := tr.fateElsewhere(leaver, "wages"); fate != client.Unknown {
		t.Errorf("once the desk has left it is %v, want it unknown", fate)
	}
}

func TestKnownAnotherKeysDrawnIDIsInDoubt(t *testing.T) {
	tr := found(newWorld(t), 1, 1)
	tea, other := usd(tr.desks[0], 1), tr.paidWallet(100)
	id := tr.device(tr.paidWallet(100)).NewID(tea)
	expect(t, result(tr.device(other).Pay(t.Context(), id, tea)), client.Refused, client.ErrKeyReused)
	expect(t, try.Value(tr.client.Find(t.Context(), other, id)).Result, client.InDoubt)
}
