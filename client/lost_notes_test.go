package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// withoutNotes returns a key whose chain records all that another's does, and of whose payments the operators have no note.
func (w *world) withoutNotes(model client.Key, isDesk bool) client.Key {
	ctx, key := w.t.Context(), client.GenerateKey()
	var previous client.Hash
	for number := range try.Value(w.client.Head(ctx, model, model.Address())).Number {
		x := &format.Transition{Header: format.Header{Partition: key.Address(), Number: number + 1, Previous: previous}}
		if isDesk {
			x.Account, x.Marks = soleDesk(key).ID(w.Network), make([]uint64, 2)
			if x.Number == 1 {
				x.Binding = soleDesk(key)
			}
		}
		change := try.Value(w.client.ChangeAt(ctx, model, x.Number))
		for i := range change.Payouts {
			change.Payouts[i].Note[31]++
		}
		ledger.Record(w.Network, key, x, nil, change, format.MaxChange)
		x.Sign(w.Network, key)
		try.OK(w.t, w.client.Submit(ctx, key, x))
		previous = x.Hash(w.Network)
	}
	return key
}

func TestNothingSaysSavedOfAPaymentWhoseNoteIsLost(t *testing.T) {
	w, ctx, rent := newWorld(t, withWeb), t.Context(), usd(client.GenerateKey(), 7)
	whole := w.funded(100)
	expect(t, result(w.open(w.client, whole, client.WriterOptions{}).Pay(ctx, "rent", rent)), client.Saved)
	for key, want := range map[*client.Key]client.Outcome{&whole: client.Saved, new(w.withoutNotes(whole, false)): client.InDoubt} {
		device := w.open(w.client, *key, client.WriterOptions{})
		for _, r := range []client.Result{
			result(device.Pay(ctx, "rent", rent)),
			result(device.Pay(ctx, "rent", rent)), // which the folder now answers
			try.Value(device.Lookup("rent")).Result,
			try.Value(w.client.Find(ctx, *key, "rent")).Result,
			try.Value(w.outbox(w.client, *key).Find(ctx, "rent")).Result,
		} {
			if expect(t, r, want).Err != nil && !strings.Contains(r.Err.Error(), "lost its note") {
				t.Errorf("Go says %v", r.Err)
			}
		}
		if answer := w.newDevice().ask("pay", *key, "rent", rent); answer.Outcome != want.String() {
			t.Errorf("TypeScript says %+v, want %v", answer, want)
		}
	}
}

func TestAPayoutLeavesOpenTheRowsWhoseNotesAreLost(t *testing.T) {
	w := newWorld(t)
	whole := w.desk(100)
	try.Value(w.open(w.client, whole, client.WriterOptions{}).PayRows(t.Context(), rowsFor(soleBank, 3), nil, unwatched))
	got, err := w.open(w.client, w.withoutNotes(whole, true), client.WriterOptions{}).PayRows(t.Context(), rowsFor(soleBank, 5), nil, unwatched)
	if !errors.Is(err, client.ErrInDoubt) || got.Open != 3 || got.Paid != 2 {
		t.Errorf("got %+v, and %v", got, err)
	}
}
