package client_test

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAMemoryServesOneWriterAfterAnother(t *testing.T) {
	w := newWorld(t)
	key, shop, saved := w.funded(10), client.GenerateKey(), new(client.Memory)
	first := w.writer(w.client, key, client.WriterOptions{Memory: saved})
	expect(t, result(first.Pay(t.Context(), "", usd(shop, 3))), client.Saved)
	if _, err := w.client.OpenWriter(t.Context(), key, client.WriterOptions{Memory: saved}); !errors.Is(err, client.ErrLocked) {
		t.Errorf("a second writer got %v", err)
	}
	try.OK(t, first.Close())
	earlier := saved.Copy()
	second := w.writer(w.client, key, client.WriterOptions{Memory: saved})
	expect(t, result(second.Pay(t.Context(), "", usd(shop, 3))), client.Saved)
	try.OK(t, second.Close())

	for memory, want := range map[*client.Memory]uint64{earlier: 7, saved: 4} {
		if _, err := w.client.OpenWriter(t.Context(), shop, client.WriterOptions{Memory: memory}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("another key got %v", err)
		}
		if got := w.writer(w.client, key, client.WriterOptions{Memory: memory}).State().Balances.Of("USD"); !got.Equals64(want) {
			t.Errorf("a writer starts with %v, want %d", got, want)
		}
	}
}

func TestAClientsClockDatesItsWrites(t *testing.T) {
	w, later := newWorld(t), time.UnixMilli(time.Now().AddDate(1, 0, 0).UnixMilli())
	key, c := w.funded(10), w.connect(client.Options{Now: func() time.Time { return later }})
	writer := w.writer(c, key, client.WriterOptions{OnSign: func(e *client.Event) {
		if !e.Time.Equal(later) {
			t.Errorf("a transition is dated %v", e.Time)
		}
	}})
	paid := expect(t, result(writer.Pay(t.Context(), "", usd(client.GenerateKey(), 3))), client.Saved)
	if !paid.NoteID.Time().Equal(later) {
		t.Errorf("a payment is dated %v", paid.NoteID.Time())
	}
}

func TestAPaymentWhoseAnswerIsLostPaysOnce(t *testing.T) {
	w := newWorld(t)
	key, payment, id := w.funded(10), usd(client.GenerateKey(), 3), client.NewPayID()
	var cut *client.Client
	cut = w.connect(client.Options{OnSent: func() { cut.Close() }})
	saved := new(client.Memory)
	first := w.writer(cut, key, client.WriterOptions{Memory: saved})
	expect(t, result(first.Pay(t.Context(), id, payment)), client.InDoubt)
	first.Crash()
	w.eventually("the payment that was written commits", func() bool {
		return try.Value(w.client.Balance(t.Context(), key)).Balances.Of("USD").Equals64(7)
	})
	expect(t, result(w.writer(w.client, key, client.WriterOptions{Memory: saved}).Pay(t.Context(), id, payment)), client.Saved)
	w.expectBalance(key, 7)
}
