package client_test

import (
	"strconv"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A desk with a backlog is asked every 20 ms for a payment that only the backlog can fund.
func TestOverdraftsDoNotStarveFollow(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key, payee := w.desk(1), client.GenerateKey()
	sender, notes := client.GenerateKey(), make([]client.Note, 2000)
	for i := range notes {
		notes[i] = try.Value(client.Seal(w.Network, sender, usd(key, 100)))
	}
	for _, r := range w.client.SendNotes(ctx, notes...) {
		try.OK(t, r.Err)
	}
	writer := w.writer(w.client, key, client.WriterOptions{Accept: client.AcceptAll})
	try.OK(t, writer.Claim(ctx))
	go func() { _ = writer.Follow(ctx) }()
	saved, ticker := make(chan struct{}, 1), time.NewTicker(20*time.Millisecond)
	defer ticker.Stop()
	began, deadline := time.Now(), time.After(10*time.Second)
	for i := 0; ; i++ {
		select {
		case <-ticker.C:
			writer.PayAsync(strconv.Itoa(i), usd(payee, 5), func(r client.Result) {
				if r.Outcome == client.Saved {
					select {
					case saved <- struct{}{}:
					default:
					}
				}
			})
		case <-saved:
			t.Log("paid after", time.Since(began))
			return
		case <-deadline:
			t.Fatal("none of the waiting notes was consumed in 10 s")
		}
	}
}
