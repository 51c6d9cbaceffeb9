package client_test

import (
	"crypto/rand"
	"maps"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payroll returns the change of a desk that pays so many new wallets, each under an id.
func payroll(number uint64, wallets int) ledger.Change {
	change := ledger.Change{Payouts: make([]ledger.Payout, wallets)}
	change.Edits = []ledger.Edit{{Key: ledger.TagsKey(number), Value: make([]byte, wallets*ledger.TagBytes+ledger.SaltBytes)}}
	for i := range wallets {
		var wallet client.Address
		_, _ = rand.Read(wallet[:])
		change.Payouts[i].Key = [16]byte(wallet[16:])
		change.Edits = append(change.Edits, ledger.Edit{Key: ledger.OwedKey(wallet, "USD"), Value: []byte{100, 0}})
	}
	return change
}

// commitChanges writes a desk's chain. It leaves out the notes, which a takeover does not read.
func commitChanges(tb testing.TB, c *client.Client, key client.Key, transitions int, changeOf func(number uint64) ledger.Change) {
	net, account := c.Network(), &client.Account{Partitions: []client.Address{key.Address()}}
	last := format.Header{Partition: key.Address(), Account: account.ID(net), Marks: []uint64{0}}
	var batch []*format.Transition
	for range transitions {
		t := &format.Transition{Header: last}
		t.Number++
		if t.Number == 1 {
			t.Binding = account
		} else {
			t.Previous = last.Hash(net)
		}
		change := changeOf(t.Number)
		change.Registered = true
		ledger.Record(net, key, t, nil, change, format.MaxChange)
		t.Sign(net, key)
		last, batch = t.Header, append(batch, t)
		if len(batch) == 32 || int(t.Number) == transitions {
			try.OK(tb, c.Submit(tb.Context(), key, batch...))
			batch = nil
		}
	}
}

// Each wallet is paid in many parts of the chain, and some are then owed nothing, so the order of the parts matters.
func TestATakeoverOfALargeChainEndsWithItsLastEdits(t *testing.T) {
	const transitions, each = 600, 500
	w, key, state := newWorld(t), client.GenerateKey(), t.TempDir()
	wallet := func(i int) client.Address { return client.Address{byte(i), byte(i >> 8)} }
	commitChanges(t, w.client, key, transitions, func(number uint64) (change ledger.Change) {
		for i := range each {
			edit := ledger.Edit{Key: ledger.OwedKey(wallet(i), "USD"), Value: codec.Encode(&ledger.Sum{Lo: number})}
			if number == transitions && i > 0 {
				edit.Value = nil
			}
			change.Edits = append(change.Edits, edit)
		}
		return change
	})
	for range 2 { // the second time from the folder
		standby := try.Value(w.client.OpenWriter(t.Context(), key, client.WriterOptions{State: state}))
		try.OK(t, standby.Claim(t.Context()))
		want := map[string]string{ledger.OwedKey(wallet(0), "USD"): string(codec.Encode(&ledger.Sum{Lo: transitions}))}
		if got := try.Value(standby.Register()); !maps.Equal(got, want) {
			t.Errorf("the register has %d records, and the first is %q", len(got), got[ledger.OwedKey(wallet(0), "USD")])
		}
		try.OK(t, standby.Close())
	}
}

func BenchmarkTakeover(b *testing.B) {
	for _, chain := range []struct {
		name              string
		transitions, each int
	}{{"2 million wallets", 2000, 1000}, {"10 million wallets", 10_000, 1000}, {"100,000 transitions", 100_000, 1}} {
		b.Run(chain.name, func(b *testing.B) {
			cluster := testnet.Start(5)
			defer cluster.Close()
			c, key := cluster.Client(patient), client.GenerateKey()
			defer c.Close()
			commitChanges(b, c, key, chain.transitions, func(number uint64) ledger.Change { return payroll(number, chain.each) })
			for b.Loop() {
				standby := try.Value(c.OpenWriter(b.Context(), key, client.WriterOptions{State: b.TempDir()}))
				try.Value(standby.Pay(b.Context(), client.NewPayID(), usd(client.GenerateKey(), 0)))
				b.StopTimer()
				try.OK(b, standby.Close())
				b.StartTimer()
			}
		})
	}
}
