package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOnlyTheOperatorsSayThatADirectNoteIsSaved(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key, payee, folder := client.GenerateKey(), client.GenerateKey(), t.TempDir()
	outbox := try.Value(w.client.OpenOutbox(ctx, key, folder))
	ids := []string{"named", outbox.NewID(usd(payee, 1))}
	w.losing(func() {
		for _, id := range ids {
			try.Value(outbox.Send(ctx, id, usd(payee, 1)))
		}
	})
	for _, id := range ids {
		if fate := try.Value(outbox.Fate(ctx, id)); fate != client.Unknown {
			t.Errorf("the lost note %s is %s", id, fate)
		}
		lost := try.Value(outbox.Find(ctx, id))
		expect(t, lost.Result, client.InDoubt)
		if again := try.Value(outbox.Send(ctx, id, usd(payee, 1))); again.NoteID != lost.NoteID {
			t.Errorf("the repeat of %s is another note", id)
		}
		if fate := try.Value(outbox.Fate(ctx, id)); fate != client.Waiting {
			t.Errorf("after its repeat, %s is %s", id, fate)
		}
	}
	try.OK(t, outbox.Close())

	w.Stop(0, 1, 2)
	outbox = try.Value(w.connect(hasty).OpenOutbox(ctx, key, folder))
	defer func() { try.OK(t, outbox.Close()) }()
	expect(t, result(outbox.Send(ctx, ids[0], usd(payee, 1))), client.InDoubt)
}

func TestALostNoteGivesWayToTheOneThatItsIDNamesNow(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key, payee := client.GenerateKey(), client.GenerateKey()
	old, other := try.Value(w.client.OpenOutbox(ctx, key, "")), try.Value(w.client.OpenOutbox(ctx, key, ""))
	w.losing(func() {
		for _, id := range []string{"sent", "retried", "changed"} {
			try.Value(old.Send(ctx, id, usd(payee, 700)))
		}
	})
	sent, retried := try.Value(other.Send(ctx, "sent", usd(payee, 700))), try.Value(other.Send(ctx, "retried", usd(payee, 700)))
	try.Value(other.Send(ctx, "changed", usd(payee, 750)))

	if found := try.Value(old.Find(ctx, "sent")); found.NoteID != sent.NoteID || try.Value(old.Fate(ctx, "sent")) != client.Waiting {
		t.Error("the old folder tells of its lost note")
	}
	if again := try.Value(old.Send(ctx, "sent", usd(payee, 700))); again.NoteID != sent.NoteID {
		t.Error("the repeat is another note")
	}
	if again := try.Value(old.Retry(ctx, "retried")); again.NoteID != retried.NoteID {
		t.Error("the retry is another note")
	}
	expect(t, result(old.Send(ctx, "changed", usd(payee, 700))), client.InDoubt)
	if notes := try.All(w.client.Inbox(ctx, payee)); len(notes) != 3 {
		t.Errorf("three ids made %d notes", len(notes))
	}
}

func TestAPaymentThatWaitsForRoomIsWaiting(t *testing.T) {
	w, ctx := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), t.Context()
	desk, payee := w.desk(100), client.GenerateKey()
	writer, large := w.writer(w.client, desk, client.WriterOptions{}), usd(payee, 1)
	large.Memo = make([]byte, 16<<10)
	w.fillMailbox(payee, 4<<10)
	var last client.Result
	for range 4 { // which is more than the mailbox has left
		last = try.Value(writer.Pay(ctx, "", large))
	}
	if fate := try.Value(w.client.Fate(ctx, client.Sent{To: large.To, Result: last})); fate != client.Waiting {
		t.Errorf("it is %s", fate)
	}
	if slices.ContainsFunc(try.All(w.client.Inbox(ctx, payee)), func(n client.Incoming) bool { return n.ID == last.NoteID }) {
		t.Error("it found room, so this shows nothing")
	}
}
