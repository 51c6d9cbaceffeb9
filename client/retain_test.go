package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestLimitingEventsKeepsTheUnhandledAndEveryID(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	desk, ann, state := w.fundedDesk(100), client.GenerateKey(), t.TempDir()
	writer := w.writer(w.client, desk, client.WriterOptions{State: state})
	payment := usd(ann, 1)
	payment.Memo = make([]byte, 10_000)
	var numbers []uint64
	for i := range 10 {
		numbers = append(numbers, try.Value(writer.Pay(ctx, fmt.Sprint(i), payment)).Number)
	}
	try.OK(t, writer.SetBookmark(numbers[2]))
	limiting, stop := context.WithCancel(ctx)
	ended := make(chan error)
	go func() { ended <- writer.LimitEvents(limiting, 35_000) }()
	w.eventually("a trim", func() bool { return writer.Trimmed() > 0 })
	if got := writer.Trimmed(); got != numbers[2] {
		t.Fatalf("trimmed to %d, with the bookmark at %d", got, numbers[2])
	}
	try.OK(t, writer.SetBookmark(numbers[9]))
	w.eventually("another trim", func() bool { return writer.Trimmed() > numbers[2] })
	if kept := try.All(writer.Events(writer.Trimmed())); len(kept) != 3 {
		t.Fatalf("%d events are kept, and three fit the limit", len(kept))
	}
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the limit ended with %v", err)
	}
	try.OK(t, writer.Close())

	writer = w.writer(w.client, desk, client.WriterOptions{State: state})
	if again := try.Value(writer.Pay(ctx, "0", payment)); again.Number != numbers[0] {
		t.Errorf("a deleted payment was made again, in transition %d", again.Number)
	}
	if _, err := writer.Lookup("never"); !errors.Is(err, client.ErrUnknownKey) {
		t.Errorf("an unused id got %v", err)
	}
	w.expectBalance(desk, 90)
}

// BenchmarkFolder reports what a payment with a memo of 200 bytes leaves in a desk's folder.
func BenchmarkFolder(b *testing.B) {
	for _, limit := range []uint64{1 << 40, 1 << 20} {
		b.Run(fmt.Sprint("limit=", limit), func(b *testing.B) {
			cluster := testnet.Start(5)
			defer cluster.Close()
			c, key, state := cluster.Client(patient), client.GenerateKey(), b.TempDir()
			defer c.Close()
			account := soleDesk(key)
			writer := try.Value(c.OpenWriter(b.Context(), key, joining(key, client.WriterOptions{State: state, Account: account})))
			go func() { _ = writer.LimitEvents(b.Context(), limit) }() // it ends with the writer
			for b.Loop() {
				payThousand(writer)
				try.Value(0, writer.SetBookmark(writer.State().Number))
			}
			time.Sleep(5 * time.Second) // for the last trim, and the compactions that follow it
			try.Value(0, writer.Close())
			b.ReportMetric(float64(folderBytes(state))/float64(1000*b.N), "bytes/payment")
		})
	}
}

func payThousand(writer *client.Writer) {
	var paid sync.WaitGroup
	to := client.GenerateKey().Address()
	for range 1000 {
		memo := make([]byte, 200)
		_, _ = rand.Read(memo) // documented never to fail
		paid.Add(1)
		writer.PayAsync(rand.Text(), client.Payment{To: to, Memo: memo}, func(r client.Result) {
			try.Value(0, r.Err)
			paid.Done()
		})
	}
	paid.Wait()
}

func folderBytes(dir string) (bytes int64) {
	try.Value(0, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return err
	}))
	return bytes
}
