package client_test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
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

// commitChanges adds to a desk's chain. It leaves out the notes, which a takeover does not read.
func commitChanges(tb testing.TB, c *client.Client, key client.Key, transitions int, changeOf func(number uint64) ledger.Change) {
	net, account := c.Network(), &client.Account{Partitions: []client.Address{key.Address()}}
	last := format.Header{Partition: key.Address(), Account: account.ID(net), Marks: []uint64{0}}
	if head := try.Value(c.Head(tb.Context(), key, key.Address())); head.Number > 0 {
		last = head
	}
	var batch []*format.Transition
	for i := range transitions {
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
		// A writer has a window too. Past a node's room, these calls would scatter over operators that then contend for the chain.
		if len(batch) == 32 || len(batch)*t.Size() > 1<<20 || i == transitions-1 {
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
		got := try.Value(standby.Register())
		for _, converted := range []string{upgrade.VersionKey, upgrade.ReviewedKey, upgrade.UnsweptKey, money.FlowTable} {
			want[converted] = got[converted]
		}
		if !maps.Equal(got, want) {
			t.Errorf("the register has %d records, and the first is %q", len(got), got[ledger.OwedKey(wallet(0), "USD")])
		}
		try.OK(t, standby.Close())
	}
}

// BenchmarkTakeover times a start from the key alone, until a payment under a new id is saved. The desk owes 2 million
// wallets, and has paid each under an id so many times. Its last archive is as old as one gets.
func BenchmarkTakeover(b *testing.B) {
	const wallets, each = 2_000_000, 1000
	for _, times := range []int{1, 5, 10} {
		b.Run(fmt.Sprint("paid=", times), func(b *testing.B) {
			cluster := testnet.Start(5)
			defer cluster.Close()
			c, key := cluster.Client(patient), client.GenerateKey()
			defer c.Close()
			changeOf := func(number uint64) ledger.Change {
				change := payroll(number, each)
				for i := range uint64(each) {
					wallet := sha256.Sum256(binary.AppendUvarint(nil, (number*each+i)%wallets))
					change.Edits[1+i].Key = ledger.OwedKey(wallet, "USD")
				}
				return change
			}
			commitChanges(b, c, key, times*wallets/each, changeOf)
			takeOver := func() *client.Writer {
				standby := try.Value(c.OpenWriter(b.Context(), key, client.WriterOptions{State: b.TempDir()}))
				try.Value(standby.Pay(b.Context(), rand.Text(), usd(client.GenerateKey(), 0)))
				return standby
			}
			began, first := time.Now(), takeOver()
			unarchived := time.Since(began)
			try.OK(b, pause.Until(b.Context(), time.Second/10, func() (bool, error) { return !first.Archiving(), nil }))
			archiving := time.Since(began) - unarchived
			try.OK(b, first.Close())

			archived, due, err := c.Archived(b.Context(), key)
			try.OK(b, err)
			head, sample := try.Value(c.Head(b.Context(), key, key.Address())), changeOf(1)
			sample.Registered = true
			room := int(due)/(len(codec.Encode(&sample))+2048) - int(head.Number-archived)
			commitChanges(b, c, key, max(room, 0), changeOf)
			for b.Loop() {
				standby := takeOver()
				b.StopTimer()
				try.OK(b, standby.Close())
				b.StartTimer()
			}
			b.ReportMetric(unarchived.Seconds(), "s-with-no-archive")
			b.ReportMetric(archiving.Seconds(), "s-to-archive")
		})
	}
}
