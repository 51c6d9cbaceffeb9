package stored

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestIDsOfAStoredOutboxOutliveItsFolder(t *testing.T) {
	w, ctx := copyOf(t, format1), t.Context()
	w.reopen(0)
	defer w.Close()
	repeated := 0
	for _, n := range w.Notes {
		if !n.Direct {
			continue
		}
		stored := try.Value(w.client.OpenOutbox(ctx, w.key(n.From), w.path("state")))
		check(stored.RecordEarlierIDs(ctx))
		check(stored.Close())
		fresh := try.Value(w.client.OpenOutbox(ctx, w.key(n.From), ""))
		if got := try.Value(fresh.Send(ctx, n.ID, w.payment(n))); got.NoteID.String() != n.NoteID {
			t.Errorf("%s made a second note", n.ID)
		}
		if try.Value(fresh.Fate(ctx, n.ID)) == client.Unknown {
			t.Errorf("the fate of %s is unknown", n.ID)
		}
		repeated++
	}
	if repeated == 0 {
		t.Error("the stored network has no direct note")
	}
	w.checkOperator(w.client)
}

func TestIDsThatAWalletPaidOutliveItsFolder(t *testing.T) {
	w, ctx := copyOf(t, format1), t.Context()
	w.reopen(0)
	defer w.Close()
	n := note{ID: "never reserved", From: "wallet", To: "late", Amount: 0}
	writer := try.Value(w.client.OpenWriter(ctx, w.key(n.From), client.WriterOptions{State: w.path("state")}))
	paid := try.Value(writer.Pay(ctx, n.ID, w.payment(n)))
	check(writer.Close())
	outbox := try.Value(w.client.OpenOutbox(ctx, w.key(n.From), w.path("state")))
	check(outbox.RecordEarlierIDs(ctx))
	check(outbox.Close())
	got, pay := try.Value(w.client.OpenOutbox(ctx, w.key(n.From), "")).Reserve(ctx, n.ID, w.payment(n))
	if pay || got.Outcome != client.Saved || got.NoteID != paid.NoteID {
		t.Errorf("a new folder would pay again: %v", got)
	}
}
