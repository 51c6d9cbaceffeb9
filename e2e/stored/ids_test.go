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
