package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// outbox opens key's outbox in a folder of its own, as on another machine.
func (w *world) outbox(c *client.Client, key client.Key) *client.Outbox {
	outbox := try.Value(c.OpenOutbox(w.t.Context(), key, w.t.TempDir()))
	w.t.Cleanup(func() { try.OK(w.t, outbox.Close()) })
	return outbox
}

func (w *world) expectWaiting(key client.Key, want int) {
	w.t.Helper()
	if got := len(try.All(w.client.Inbox(w.t.Context(), key))); got != want {
		w.t.Fatalf("%d notes wait, want %d", got, want)
	}
}

func TestMachinesThatRaceWithOneIDSendOneNote(t *testing.T) {
	w, alice := newWorld(t), client.GenerateKey()
	for _, id := range []string{"rent", client.NewID()} {
		bob, results := client.GenerateKey(), make([]client.Result, 5)
		var group sync.WaitGroup
		for i := range results {
			outbox := w.outbox(w.connect(patient, i), alice)
			group.Go(func() { results[i] = result(outbox.Send(t.Context(), id, usd(bob, 7))) })
		}
		group.Wait()
		for _, r := range results {
			expect(t, r, client.Saved)
			try.OK(t, r.Receipt.Verify(w.Network, results[0].NoteID))
		}
		w.expectWaiting(bob, 1)
	}
}

func TestAnIDThatAnotherMachineMayHaveSentIsNotRefused(t *testing.T) {
	w, ctx, alice := newWorld(t), t.Context(), client.GenerateKey()
	w.Stop(0)
	drawnElsewhere := fmt.Sprintf("nrid1.%012x%032x", time.Now().UnixMilli(), 1)
	for _, id := range []string{"a", drawnElsewhere, client.NewID()} {
		bob, state := client.GenerateKey(), t.TempDir()
		sent := try.Value(w.outbox(w.client, alice).Send(ctx, id, usd(bob, 7)))
		attempt := func(c *client.Client) client.Result {
			outbox := try.Value(c.OpenOutbox(ctx, alice, state))
			defer func() { try.OK(t, outbox.Close()) }()
			return result(outbox.Send(ctx, id, usd(bob, 7)))
		}
		expect(t, attempt(w.connect(hasty, 0)), client.InDoubt)
		if expect(t, attempt(w.client), client.Saved).NoteID != sent.NoteID {
			t.Error("the repeat is another note")
		}
		w.expectWaiting(bob, 1)
	}
}

func TestRecordsShowThePaymentThatACrashLeftOpen(t *testing.T) {
	w, ctx, state, bob := newWorld(t), t.Context(), t.TempDir(), client.GenerateKey()
	key, id := client.GenerateKey(), client.NewPayID()
	writer := w.writer(w.client, key, client.WriterOptions{State: state})
	paid := try.Value(writer.Pay(ctx, id, usd(bob, 0)))
	writer.Crash()

	records := try.Value(w.client.OpenRecords(ctx, key, state))
	defer func() { try.OK(t, records.Close()) }()
	if records.InDoubtAs(usd(bob, 0)) != id || records.InDoubtAs(usd(key, 0)) != "" || !try.Value(records.Knows(id)) {
		t.Error("the open payment is not told from another")
	}
	try.OK(t, records.Refresh(ctx))
	if events := try.All(records.Events(0)); len(events) != 1 || events[0].Paid[0].NoteID != paid.NoteID {
		t.Errorf("the events are %v", events)
	}
}

func TestFateFindsANoteInDoubtThatAnotherMachineSent(t *testing.T) {
	w, ctx, alice, bob := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	id, state := client.NewID(), t.TempDir()
	w.Stop(0)
	cutOff := try.Value(w.connect(hasty, 0).OpenOutbox(ctx, alice, state))
	expect(t, result(cutOff.Send(ctx, id, usd(bob, 7))), client.InDoubt)
	try.OK(t, cutOff.Close())

	expect(t, result(w.outbox(w.client, alice).Send(ctx, id, usd(bob, 7))), client.Saved)
	try.OK(t, w.writer(w.client, bob, client.WriterOptions{}).Receive(ctx))

	home := try.Value(w.client.OpenOutbox(ctx, alice, state))
	defer func() { try.OK(t, home.Close()) }()
	if fate := try.Value(home.Fate(ctx, id)); fate != client.Consumed {
		t.Errorf("the note was consumed, and its fate is %q", fate)
	}
}

func TestFateFindsTheCreditedReturnOfAnotherFoldersPayment(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, bank := tr.desks[0], tr.bank
	try.OK(t, tr.client.ReserveID(t.Context(), desk, "wages", usd(bank, 100)))
	try.Value(tr.open(tr.client, desk, client.WriterOptions{}).Pay(t.Context(), "wages", usd(bank, 100)))
	tr.receiveWith(bank, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.receive(desk, 1)
	if fate := try.Value(tr.outbox(tr.client, desk).Fate(t.Context(), "wages")); fate != client.Returned {
		t.Errorf("its fate is %v", fate)
	}
}
