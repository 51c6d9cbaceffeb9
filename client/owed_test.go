package client_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

var paidWallets = flag.Int("wallets", 3000, "how many wallets a desk owes when its standby takes over")

// The chain is long enough to be read in several spans, and each rewrites the one record.
func TestAStandbyKeepsTheLastOfManyEdits(t *testing.T) {
	const count = 1600
	tr := newBareTreasury(newWorld(t), 1)
	desk := tr.desks[0]
	tr.sendFrom(tr.bank, usd(desk, count-deposit))
	tr.receive(desk, 1)
	results := payAll(tr.open(tr.client, desk, client.WriterOptions{MaxNotes: 1}), tr.bank, count)
	for range count {
		expect(t, <-results, client.Saved)
	}
	route := client.Route{Returns: &client.Origin{Partition: desk.Address(), Number: 1}, Payout: true}
	tr.forge(tr.bank, forgery{desk.Address(), count + 1, route}, forgery{desk.Address(), count, route})
	tr.receive(desk, 2)
	tr.expectBalance(desk, count)
}

func TestAStandbyKnowsWhatTheDeskOwesEveryWallet(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 1)
	desk, wallets := tr.desks[0], make([]client.Key, *paidWallets)
	var debts []ledger.Edit
	for i := range wallets {
		wallets[i] = client.GenerateKey()
		debts = append(debts, debtTo(wallets[i], 5))
	}
	for some := range slices.Chunk(debts, 1000) {
		tr.record(desk, some...)
	}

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
