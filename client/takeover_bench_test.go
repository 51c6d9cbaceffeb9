package client_test

import (
	"crypto/rand"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payroll commits the changes of a desk that pays so many new wallets in each transition, each under an id.
// It leaves out the notes, which a takeover does not read.
func payroll(tb testing.TB, c *client.Client, key client.Key, transitions, each int) {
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
		change := ledger.Change{Registered: true, Payouts: make([]ledger.Payout, each)}
		change.Edits = []ledger.Edit{{Key: ledger.TagsKey(t.Number), Value: make([]byte, each*ledger.TagBytes+ledger.SaltBytes)}}
		for i := range each {
			var wallet client.Address
			_, _ = rand.Read(wallet[:])
			change.Payouts[i].Key = [16]byte(wallet[16:])
			change.Edits = append(change.Edits, ledger.Edit{Key: ledger.OwedKey(wallet, "USD"), Value: []byte{100, 0}})
		}
		ledger.Record(net, key, t, nil, change, format.MaxChange)
		t.Sign(net, key)
		last, batch = t.Header, append(batch, t)
		if len(batch) == 32 || int(t.Number) == transitions {
			try.OK(tb, c.Submit(tb.Context(), key, batch...))
			batch = nil
		}
	}
}

func BenchmarkTakeover(b *testing.B) {
	for _, chain := range []struct {
		name              string
		transitions, each int
	}{{"2 million wallets", 2000, 1000}, {"100,000 transitions", 100_000, 1}} {
		b.Run(chain.name, func(b *testing.B) {
			cluster := testnet.Start(5)
			defer cluster.Close()
			c, key := cluster.Client(patient), client.GenerateKey()
			defer c.Close()
			payroll(b, c, key, chain.transitions, chain.each)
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
