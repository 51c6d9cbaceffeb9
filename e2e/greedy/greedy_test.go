package greedy

import (
	"context"
	"flag"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/testnet/try"
)

var duration = flag.Duration("for", 0, "how long the greedy client asks; the test is skipped without it")

const defaultRate = 1000

func TestAGreedyTokenStopsNoNodeAndNoOtherTokensConsuming(t *testing.T) {
	if *duration == 0 {
		t.Skip("it mounts file systems, and takes minutes; run it as root with -for")
	}
	net := smallNetwork(t)
	network, issuer := try.Value(client.LoadNetwork(net.NetworkFile())), try.Value(client.LoadKey(net.OperatorKeyFile(0)))
	honest := try.Value(client.New(network, format.IssueToken(network, issuer, defaultRate), client.Options{Timeout: 30 * time.Second}))
	defer honest.Close()
	wallets, hoard := payWallets(t, honest, int(duration.Seconds())), client.GenerateKey()
	for range 16 {
		try.OK(t, honest.SendNotes(t.Context(), client.Opaque(network, hoard.Address(), noise(250_000)))[0].Err)
	}

	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	token, granted := format.IssueToken(network, issuer, defaultRate), map[string]*atomic.Int64{}
	for name := range asks {
		granted[name] = new(atomic.Int64)
	}
	for operator := range network.Operators {
		connect := func(options client.Options) *client.Client {
			options.Via, options.Timeout = []int{operator}, 2*time.Second
			return try.Value(client.New(network, token, options))
		}
		for name, ask := range asks {
			a := asker{connect(client.Options{}), connect, hoard}
			t.Cleanup(a.Close)
			asking.Go(func() { keepAsking(ctx, a, ask, granted[name]) })
		}
	}

	slowest, began := time.Duration(0), time.Now()
	for second, wallet := range wallets {
		pause.For(ctx, time.Until(began.Add(time.Duration(second)*time.Second)))
		slowest = max(slowest, consume(t, honest, wallet))
	}
	t.Logf("%d wallets consumed their notes, the slowest in %v", len(wallets), slowest)
	for name, count := range granted {
		t.Logf("the greedy client was granted %s %d times", name, count.Load())
		if count.Load() == 0 {
			t.Errorf("so the test did not try %s", name)
		}
	}
	for _, node := range net.Nodes() {
		starts := strings.Count(string(try.Value(os.ReadFile(node.LogFile()))), `"msg":"serving"`)
		if try.Value(node.PID()) == 0 || starts != 1 {
			t.Errorf("%v stopped", node)
		}
	}
}

func keepAsking(ctx context.Context, a asker, ask func(asker, context.Context) error, granted *atomic.Int64) {
	for ctx.Err() == nil {
		if ask(a, ctx) == nil {
			granted.Add(1)
		}
	}
}

// payWallets returns new wallets, each with one note waiting.
func payWallets(t *testing.T, c *client.Client, count int) (wallets []client.Key) {
	bank := client.GenerateKey()
	for range count {
		wallet := client.GenerateKey()
		note := try.Value(client.Seal(c.Network(), bank, client.Payment{To: wallet.Address(), Asset: "USD", Amount: 7}))
		try.OK(t, c.SendNotes(t.Context(), note)[0].Err)
		wallets = append(wallets, wallet)
	}
	return wallets
}

// consume has a wallet take its note, and returns how long that took.
func consume(t *testing.T, c *client.Client, wallet client.Key) time.Duration {
	began := time.Now()
	w := try.Value(c.OpenWriter(t.Context(), wallet, client.WriterOptions{Accept: client.AcceptAll}))
	try.OK(t, w.Receive(t.Context()))
	if got := w.State().Balances.Of("USD"); !got.Equals64(7) {
		t.Fatalf("a wallet holds %v USD", got)
	}
	try.OK(t, w.Close())
	return time.Since(began)
}
