package client_test

import (
	"bytes"
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnIdempotencyKeyMeansOneNote(t *testing.T) {
	w, ctx, state := newWorld(t), t.Context(), t.TempDir()
	alice, bob := client.GenerateKey(), client.GenerateKey()
	payment := usd(bob, 7)
	payment.Memo = bytes.Repeat([]byte{0xff}, client.MaxMemo)

	outbox := try.Value(w.connect(patient, 0).OpenOutbox(ctx, alice, state))
	first := try.Value(outbox.Send(ctx, "a", payment))
	try.OK(t, first.Receipt.Verify(w.Network, first.NoteID))
	if _, err := w.connect(hasty).OpenOutbox(ctx, alice, state); !errors.Is(err, client.ErrLocked) {
		t.Errorf("a second opening: %v", err)
	}
	try.OK(t, outbox.Close())

	outbox = try.Value(w.connect(patient, 1).OpenOutbox(ctx, alice, state))
	defer func() { try.OK(t, outbox.Close()) }()
	again := try.Value(outbox.Send(ctx, "a", payment))
	if again.NoteID != first.NoteID {
		t.Error("a repeat through another operator made another note")
	}
	expect(t, result(outbox.Send(ctx, "a", usd(bob, 8))), client.Refused, client.ErrKeyReused)

	inbox := try.All(w.client.Inbox(ctx, bob))
	if len(inbox) != 1 || inbox[0].From != alice.Address() || !inbox[0].Direct() || !bytes.Equal(inbox[0].Memo, payment.Memo) {
		t.Fatalf("the inbox has %d notes, or a wrong one", len(inbox))
	}
	if fate := try.Value(outbox.Fate(ctx, "a")); fate != client.Waiting {
		t.Errorf("fate %v", fate)
	}
	try.OK(t, w.writer(w.client, bob, client.WriterOptions{}).Receive(ctx))
	w.expectBalance(bob, 7)
	if fate := try.Value(outbox.Fate(ctx, "a")); fate != client.Consumed {
		t.Errorf("fate %v", fate)
	}
}

func TestBadNotesAreRefusedAndTheRestSaved(t *testing.T) {
	w, bob := newWorld(t), client.GenerateKey()
	good := try.Value(client.Seal(w.Network, bob, usd(bob, 1)))
	forged := good
	forged.ID[31]++
	results := w.client.SendNotes(t.Context(), forged, good, client.Opaque(w.Network, bob.Address(), make([]byte, 1<<20)))
	expect(t, results[0], client.Refused, client.ErrInvalid)
	expect(t, results[1], client.Saved)
	expect(t, results[2], client.Refused, client.ErrInvalid)
	for _, p := range []client.Payment{{}, {To: bob.Address(), Amount: 1}, {To: bob.Address(), Memo: make([]byte, client.MaxMemo+1)}} {
		if err := p.Check(); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a bad payment: %v", err)
		}
	}
}

func TestWritesOutliveAnyTwoOperators(t *testing.T) {
	w, bob := newWorld(t), client.GenerateKey()
	writer := w.writer(w.client, w.funded(100), client.WriterOptions{})
	for i := range 5 {
		next := (i + 1) % 5
		w.Freeze(i)
		w.Stop(next)
		w.send(usd(bob, 1))
		try.Value(writer.Pay(t.Context(), "", usd(bob, 1)))
		if status := w.connect(patient, (i+2)%5, (i+3)%5, (i+4)%5, next).Status(t.Context()); status.Operators[next].Voting {
			t.Error("a stopped operator is said to vote")
		}
		w.Thaw(i)
		w.Restart(next)
		w.AwaitVoting()
	}
	w.eventually("ten notes", func() bool { return len(try.All(w.client.Inbox(t.Context(), bob))) == 10 })
}

func TestWithoutAMajorityWritesAreRefusedForGood(t *testing.T) {
	w, ctx, state := newWorld(t), t.Context(), t.TempDir()
	alice, bob := w.funded(10), client.GenerateKey()
	w.Stop(0, 1, 2)
	w.eventually("the majority to be missed", func() bool {
		return w.connect(hasty, 3).SendNotes(ctx, client.Opaque(w.Network, alice.Address(), []byte{1}))[0].Outcome == client.Refused
	})
	drawn, _ := w.outbox(w.connect(hasty), alice).SendNew(ctx, usd(bob, 1))
	expect(t, drawn.Result, client.Refused, client.ErrRefused)
	attempt := func(c *client.Client) {
		outbox, writer := try.Value(c.OpenOutbox(ctx, alice, state)), w.writer(c, alice, client.WriterOptions{State: state, PrivateIDs: true})
		expect(t, result(outbox.Send(ctx, drawn.ID, usd(bob, 1))), client.Refused, client.ErrRefused)
		expect(t, result(writer.Pay(ctx, "a", usd(bob, 1))), client.Refused, client.ErrRefused)
		try.OK(t, errors.Join(outbox.Close(), writer.Close()))
	}
	attempt(w.connect(hasty))
	w.Restart(0, 1, 2)
	w.AwaitVoting()
	attempt(w.client)
	if inbox := try.All(w.client.Inbox(ctx, bob)); len(inbox) > 0 {
		t.Errorf("%d refused notes appeared", len(inbox))
	}
	w.expectBalance(alice, 10)
}
