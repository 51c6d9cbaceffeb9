package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payAndLose pays 7 under an id and then 1 elsewhere, from a folder that then loses the first payment's writes.
func (w *world) payAndLose(key, payee client.Key, event bool) (options client.WriterOptions, first client.Result) {
	options = client.WriterOptions{State: w.t.TempDir()}
	writer := w.writer(w.client, key, options)
	first = try.Value(writer.Pay(w.t.Context(), "first", usd(payee, 7)))
	try.Value(writer.Pay(w.t.Context(), "second", usd(client.GenerateKey(), 1)))
	var lost uint64
	if event {
		lost = first.Number
	}
	try.OK(w.t, errors.Join(writer.LoseWrites("first", usd(payee, 7), lost), writer.Close()))
	return options, first
}

func TestAnEarlierReleasesFolderGetsBackTheIDsAndRecordsThatItLacks(t *testing.T) {
	w := newWorld(t)
	for name, key := range map[string]client.Key{"desk": w.desk(100), "wallet": w.funded(100)} {
		payee := soleBank
		options, first := w.payAndLose(key, payee, false)
		writer := w.writer(w.client, key, options)
		if again := try.Value(writer.Pay(t.Context(), "first", usd(payee, 7))); again.NoteID != first.NoteID {
			t.Errorf("the %s paid the id again", name)
		}
		fresh := w.writer(w.client, key, client.WriterOptions{})
		try.Value(fresh.Prepare(t.Context()))
		got := try.Value(writer.Register())
		for record, want := range try.Value(fresh.Register()) {
			if got[record] != want {
				t.Errorf("the %s's record %q is %q, want %q", name, record, got[record], want)
			}
		}
	}
}

func TestAnEarlierReleasesFolderThatLacksAnEventIsRefused(t *testing.T) {
	w := newWorld(t)
	key, payee := w.desk(100), client.GenerateKey()
	options, _ := w.payAndLose(key, payee, true)
	for range 2 {
		writer := w.writer(w.client, key, options)
		if r, err := writer.Pay(t.Context(), "first", usd(payee, 7)); r.Outcome != client.InDoubt || !errors.Is(writer.Err(), client.ErrDamaged) {
			t.Fatalf("got %v (%v), and the writer says %v", r.Outcome, err, writer.Err())
		}
		try.OK(t, writer.Close())
	}
	w.expectBalance(key, 92)
}
