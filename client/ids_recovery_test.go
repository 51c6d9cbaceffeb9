package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAMessagesIDPaysNothingAfterAnyNumberOfRecoveries(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	first := w.desk(100)
	recovery := w.protect(first)
	paying := w.writer(w.client, first, client.WriterOptions{})
	paid := try.Value(paying.Pay(ctx, "paid", usd(bob, 7)))
	try.OK(t, paying.Close())
	key, messages := first, []string{"first key's", "second key's"}
	for i, id := range messages {
		try.Value(w.outbox(w.client, key).Send(ctx, id, usd(bob, 0)))
		key = try.Value(w.client.Recover(ctx, recovery))
		writer := w.writer(w.client, key, client.WriterOptions{})
		for _, id := range messages[:i+1] {
			try.OK(t, w.client.ReserveID(ctx, key, id, usd(bob, 7)))
			expect(t, result(writer.Pay(ctx, id, usd(bob, 7))), client.Refused, client.ErrKeyReused)
		}
		if again := try.Value(writer.Pay(ctx, "paid", usd(bob, 7))); again.NoteID != paid.NoteID {
			t.Error("a paid id made a second note")
		}
		try.Value(writer.Pay(ctx, "after "+id, usd(bob, 1)))
		try.OK(t, writer.Close())
	}
	w.expectBalance(key, 91)
}

func TestAnIDThatWasRefusedBeforeItsKeyJoinedStaysRefusedAfterARecovery(t *testing.T) {
	w, ctx, bob, key := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	early := w.writer(w.client, key, client.WriterOptions{})
	expect(t, result(early.Pay(ctx, "early", usd(bob, 7))), client.Refused)
	try.OK(t, early.Close())
	w.send(usd(key, 100))
	w.receiveWith(key, client.WriterOptions{Account: soleDesk(key), Accept: client.AcceptAll}, 1)
	writer := w.writer(w.client, try.Value(w.client.Recover(ctx, w.protect(key))), client.WriterOptions{})
	expect(t, result(writer.Pay(ctx, "early", usd(bob, 7))), client.Refused)
	try.Value(writer.Pay(ctx, "late", usd(bob, 7)))
}

func TestAReplacedKeyUsesUpNoIDOfADeskThatKeptThemAll(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), client.GenerateKey()
	stolen := w.desk(100)
	key, thief := try.Value(w.client.Recover(ctx, w.protect(stolen))), w.outbox(w.client, stolen)
	try.OK(t, thief.SkipDeskCheck())
	_, _ = thief.Send(ctx, "next", usd(bob, 0)) // its record stands, whatever becomes of the note
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "next", usd(bob, 7)))
}

func TestADeskPaysUnderNoIDOfAMessageThatAnEarlierReleaseSentFromItsFolder(t *testing.T) {
	w, ctx, bob, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	key := w.desk(100)
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "paid", usd(bob, 7)))
	outbox := try.Value(w.client.OpenOutbox(ctx, key, state))
	try.OK(t, outbox.SkipDeskCheck())
	try.Value(outbox.Send(ctx, "message", usd(bob, 0)))
	try.OK(t, outbox.Close())
	for _, folder := range []string{state, ""} {
		writer := w.writer(w.client, key, client.WriterOptions{State: folder})
		expect(t, result(writer.Pay(ctx, "message", usd(bob, 7))), client.Refused, client.ErrKeyReused)
	}
}

func TestARejectedRepeatDoesNotChangeWhereAPaymentIsLookedFor(t *testing.T) {
	w, ctx, bob, other := newWorld(t), t.Context(), client.GenerateKey(), client.GenerateKey()
	key := w.desk(100)
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "paid", usd(bob, 7)))
	try.OK(t, w.client.ReserveID(ctx, key, "paid", usd(other, 7)))
	if sent := try.Value(w.client.Find(ctx, key, "paid")); sent.Outcome != client.Saved || sent.To == other.Address() {
		t.Errorf("found %+v", sent)
	}
}

func TestAnEarlierKeysOutboxSendsNoMessageUnderAPaidID(t *testing.T) {
	w, ctx, bob, state := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	first := w.desk(100)
	outbox := try.Value(w.client.OpenOutbox(ctx, first, state))
	try.OK(t, errors.Join(outbox.SkipDeskCheck(), outbox.Close()))
	key := try.Value(w.client.Recover(ctx, w.protect(first)))
	try.Value(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "paid", usd(bob, 7)))
	outbox = try.Value(w.client.OpenOutbox(ctx, key, state))
	expect(t, result(outbox.Send(ctx, "paid", usd(bob, 0))), client.Refused, client.ErrKeyReused)
	try.OK(t, outbox.Close())
}
