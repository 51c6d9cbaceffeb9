package client_test

import (
	"flag"
	"runtime"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

var paidWallets = flag.Int("wallets", 3000, "how many wallets a desk pays before its standby takes over")

// The chain is long enough to be read in several spans, and each rewrites the one record.
func TestAStandbyKeepsTheLastOfManyEdits(t *testing.T) {
	const count = 1600
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	tr.sendFrom(tr.bank, usd(desk, count-deposit))
	tr.receive(desk, 1)
	results := payAll(tr.open(tr.client, desk, client.WriterOptions{MaxNotes: 1}), wallet, count)
	for range count {
		expect(t, <-results, client.Saved)
	}
	tr.forge(wallet, spendVia(desk, desk, count+1), spendVia(desk, desk, count))
	tr.receive(desk, 2)
	tr.expectBalance(desk, count)
}

func TestAStandbyKnowsWhatTheDeskOwesEveryWallet(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, wallets := tr.desks[0], make([]client.Key, *paidWallets)
	tr.sendFrom(tr.bank, usd(desk, 5*uint64(len(wallets))))
	tr.receive(desk, 1)
	first := tr.open(tr.client, desk, client.WriterOptions{State: t.TempDir()})
	var paying sync.WaitGroup
	room := make(chan struct{}, 8192)
	for i := range wallets {
		wallets[i] = client.GenerateKey()
		room <- struct{}{}
		paying.Add(1)
		first.PayAsync("", usd(wallets[i], 5), func(r client.Result) {
			if r.Err != nil {
				t.Error(r.Err)
			}
			<-room
			paying.Done()
		})
	}
	paying.Wait()
	first.Crash()

	began := time.Now()
	standby := tr.open(tr.client, desk, client.WriterOptions{State: t.TempDir()})
	try.OK(t, standby.Claim(t.Context()))
	t.Logf("taking over %d wallets in %d transitions took %v on %d cores", len(wallets), standby.State().Number, time.Since(began), runtime.GOMAXPROCS(0))

	const samples = 20
	for i := range samples {
		tr.forge(wallets[i*(len(wallets)-1)/(samples-1)], spendVia(desk, desk, 6), spendVia(desk, desk, 5), spendVia(desk, desk, 1))
	}
	tr.inbox(desk, 3*samples)
	try.OK(t, standby.Receive(t.Context()))
	tr.expectBalance(desk, deposit+5*samples)
}
