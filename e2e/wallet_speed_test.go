package e2e

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

var walletScale = flag.Int("wallet-scale", 1, "multiplies the notes of TestWalletSpeed; journal/measurements.md uses 100")

// A walletLoad is Count payments by one key, AtOnce at a time.
type walletLoad struct {
	Name                     string
	Count, AtOnce, MemoBytes int
	Pay                      bool
}

// A timing is in milliseconds.
type timing struct {
	Took      float64
	Latencies []float64
}

func (m timing) String() string {
	sorted := slices.Sorted(slices.Values(m.Latencies))
	return fmt.Sprintf("%6.0f/s  p50 %6.1f ms  p99 %6.1f ms", 1000*float64(len(sorted))/m.Took, sorted[len(sorted)/2], sorted[len(sorted)*99/100])
}

// TestWalletSpeed runs the same loads through both clients, and checks that every payment arrives. With -v it prints their speeds.
func TestWalletSpeed(t *testing.T) {
	n, b := walletPage(t)
	payer, payee, scale := n.wallet, n.desk(0), *walletScale
	n.receive(payer, n.payWallet(0, 1<<32))
	made := 0
	for _, load := range []walletLoad{
		{"warm-up", 2 * scale, 8, 256, false},
		{"send, one at a time", 5 * scale, 1, 256, false},
		{"send, 64 at a time", 50 * scale, 64, 256, false},
		{"pay, one at a time", 3 * scale, 1, 256, true},
	} {
		t.Logf("%-20s browser %v", load.Name, script[timing](n, b, "measure", payer, payee, load))
		t.Logf("%-20s Go      %v", load.Name, measureGo(n, payer, payee, load))
		made += 2 * load.Count
	}
	eventually(t, "every payment waits for the payee", func() bool { return len(n.inbox(payee)) == made })
}

// measureGo, like the browser, seals each note, syncs it to disk, sends it, and verifies its proof.
func measureGo(n *network, payer, payee string, load walletLoad) timing {
	ctx, c := n.Context(), n.library()
	key, err := client.LoadKey(payer)
	try.OK(n.T, err)
	to, err := client.ParseAddress(n.address(payee))
	try.OK(n.T, err)
	outbox, err := c.OpenOutbox(ctx, key, n.TempDir())
	try.OK(n.T, err)
	writer, err := c.OpenWriter(ctx, key, client.WriterOptions{State: n.TempDir()})
	try.OK(n.T, err)
	defer func() { try.OK(n.T, errors.Join(outbox.Close(), writer.Close())) }()
	payment := client.Payment{To: to, Asset: "USD", Amount: 1, Memo: make([]byte, load.MemoBytes)}
	write, drawID := outbox.Send, func() string { return outbox.NewID(payment) }
	if load.Pay {
		write, drawID = writer.Pay, func() string { return writer.NewID(payment) }
	}
	try.OK(n.T, c.Connect(ctx))

	since := func(start time.Time) float64 { return time.Since(start).Seconds() * 1000 }
	latencies, began := make([]float64, load.Count), time.Now()
	var next atomic.Int64
	var workers sync.WaitGroup
	for range load.AtOnce {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < load.Count; i = int(next.Add(1)) - 1 {
				start := time.Now()
				if _, err := write(ctx, drawID(), payment); err != nil {
					n.Error(err)
				}
				latencies[i] = since(start)
			}
		})
	}
	workers.Wait()
	return timing{since(began), latencies}
}
