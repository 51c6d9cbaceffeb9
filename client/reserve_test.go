package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectPaid waits for the notes of committed payments, and checks that there are no others.
func (w *world) expectPaid(payee client.Key, want int) {
	w.t.Helper()
	w.eventually("the notes arrive", func() bool { return len(try.All(w.client.Inbox(w.t.Context(), payee))) >= want })
	w.expectWaiting(payee, want)
}

// raceSendAndPay gives each of some ids to an outbox and a writer at once. Exactly one of the two must take it.
func (w *world) raceSendAndPay(outbox *client.Outbox, writer *client.Writer) {
	w.t.Helper()
	const count = 10
	payee, before := soleBank, len(try.All(w.client.Inbox(w.t.Context(), soleBank)))
	var group sync.WaitGroup
	var sent, paid [count]client.Result
	for i := range count {
		id := fmt.Sprint("race ", i)
		group.Go(func() { sent[i] = result(outbox.Send(w.t.Context(), id, usd(payee, 1))) })
		group.Go(func() { paid[i] = result(writer.Pay(w.t.Context(), id, usd(payee, 1))) })
	}
	group.Wait()
	for i := range count {
		winner, loser := sent[i], paid[i]
		if loser.Outcome == client.Saved {
			winner, loser = loser, winner
		}
		expect(w.t, winner, client.Saved)
		expect(w.t, loser, client.Refused)
	}
	w.expectPaid(payee, before+count)
}

func TestAnIDKeepsItsFirstUseOnEveryMachine(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	alice := w.funded(100)
	home, away := w.outbox(w.client, alice), w.outbox(w.client, alice)
	sent := try.Value(home.Send(ctx, "sent", usd(bob, 7)))
	var paid client.Result
	for i, outbox := range []*client.Outbox{home, away} {
		writer := w.writer(w.client, alice, client.WriterOptions{})
		again := try.Value(writer.Pay(ctx, "paid", usd(bob, 7)))
		if i > 0 && again.NoteID != paid.NoteID {
			t.Error("the repeated payment is another note")
		}
		paid = again
		expect(t, result(outbox.Send(ctx, "sent", usd(bob, 8))), client.Refused, client.ErrKeyReused)
		expect(t, result(outbox.Send(ctx, "paid", usd(bob, 7))), client.Refused, client.ErrKeyReused)
		for range 2 {
			expect(t, result(writer.Pay(ctx, "sent", usd(bob, 7))), client.Refused, client.ErrKeyReused)
			expect(t, result(writer.Pay(ctx, "paid", usd(bob, 8))), client.Refused, client.ErrKeyReused)
		}
	}
	if found := try.Value(away.Find(ctx, "sent")); found.NoteID != sent.NoteID || found.To != bob.Address() {
		t.Errorf("found %v", found)
	}
	if _, err := away.Find(ctx, "never"); !errors.Is(err, client.ErrUnknownKey) {
		t.Errorf("an unused id: %v", err)
	}
	if try.Value(away.Send(ctx, "sent", usd(bob, 7))).NoteID != sent.NoteID {
		t.Error("the repeat is another note")
	}
	w.expectPaid(bob, 2)
	w.expectBalance(alice, 93)
	w.raceSendAndPay(away, w.writer(w.client, alice, client.WriterOptions{}))
}

func TestADeskThatPaysUnderIDsSendsNoMoneyUnderThem(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), soleBank
	key := w.desk(100)
	outbox, running := w.outbox(w.client, key), w.writer(w.client, key, client.WriterOptions{})
	try.OK(t, running.Claim(ctx))
	expect(t, result(outbox.Send(ctx, "a", usd(bob, 7))), client.Refused, client.ErrInvalid)
	expect(t, result(running.Pay(ctx, "a", usd(bob, 7))), client.Saved)
	expect(t, result(outbox.Send(ctx, "a", usd(bob, 7))), client.Refused, client.ErrInvalid)
	expect(t, result(outbox.Send(ctx, "a message", usd(bob, 0))), client.Saved)
	w.expectPaid(bob, 2)
	expect(t, result(running.Pay(ctx, "a message", usd(bob, 7))), client.InDoubt, client.ErrFenced)
	w.raceSendAndPay(outbox, w.writer(w.client, key, client.WriterOptions{}))
}

func TestADeskDoesNotPayWhatItsKeySentBeforeItJoined(t *testing.T) {
	w, ctx, key, bob := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	expect(t, result(w.outbox(w.client, key).Send(ctx, "a", usd(bob, 7))), client.Saved)
	w.send(usd(key, 100))
	running := w.writer(w.client, key, client.WriterOptions{Account: soleDesk(key)})
	try.OK(t, running.Receive(ctx))

	expect(t, result(running.Pay(ctx, "a", usd(bob, 7))), client.Refused, client.ErrKeyReused)
	batch, _ := running.PayAll(ctx, "a", usd(bob, 7), usd(bob, 7))
	expect(t, batch.Result, client.Refused, client.ErrKeyReused)
	w.expectPaid(bob, 1)
	w.raceSendAndPay(w.outbox(w.client, key), running)
}

func TestADrawnIDServesOnlySendOrOnlyPay(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	key, sendID, payID := w.funded(100), client.NewID(), client.NewPayID()
	outbox, writer := w.outbox(w.client, key), w.writer(w.client, key, client.WriterOptions{})
	expect(t, result(outbox.Send(ctx, sendID, usd(bob, 7))), client.Saved)
	expect(t, result(writer.Pay(ctx, payID, usd(bob, 7))), client.Saved)
	expect(t, result(outbox.Send(ctx, payID, usd(bob, 7))), client.Refused, client.ErrKeyReused)
	expect(t, result(writer.Pay(ctx, sendID, usd(bob, 7))), client.Refused, client.ErrKeyReused)
	w.expectPaid(bob, 2)
}

func TestIDsThatAWalletPaidBeforeThereWereRecordsOutliveItsFolder(t *testing.T) {
	w, ctx, bob, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	key := w.funded(100)
	first := w.writer(w.client, key, client.WriterOptions{State: state})
	paid := expect(t, first.PayAsBefore("rent", usd(bob, 7)), client.Saved)
	try.OK(t, first.Close())
	outbox := try.Value(w.client.OpenOutbox(ctx, key, state))
	try.OK(t, errors.Join(outbox.RecordEarlierIDs(ctx), outbox.Close()))

	if try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "rent", usd(bob, 7))).NoteID != paid.NoteID {
		t.Error("a new folder paid again")
	}
	expect(t, result(w.outbox(w.client, key).Send(ctx, "rent", usd(bob, 7))), client.Refused, client.ErrKeyReused)
	w.expectBalance(key, 93)
}
