package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// BenchmarkClose closes the books of 60 running desks and 8 tellers, in three assets, after ever more payments. The five nodes share the process.
func BenchmarkClose(b *testing.B) {
	const desks, tellers = 60, 8
	nodes, auditor, assets := testnet.Start(5), client.GenerateKey(), []string{"EUR", "GOLD", "USD"}
	defer nodes.Close()
	c := nodes.Client(patient)
	defer c.Close()
	account, keys := &client.Account{Auditors: []client.Address{auditor.Address()}, Banks: []client.Address{soleBank.Address()}}, make([]client.Key, desks+tellers)
	for i := range keys {
		keys[i] = client.GenerateKey()
		account.Partitions = append(account.Partitions, keys[i].Address())
	}
	account.Tellers.Addresses = account.Partitions[desks:]
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	writers := make([]*client.Writer, len(keys))
	for i, key := range keys {
		for j := 0; j < len(assets) && i < desks; j++ {
			try.OK(b, c.SendNotes(ctx, try.Value(client.Seal(nodes.Network, soleBank, client.Payment{To: key.Address(), Asset: assets[j], Amount: 1 << 40})))[0].Err)
		}
		writers[i] = try.Value(c.OpenWriter(ctx, key, joining(key, client.WriterOptions{Account: account, Credit: new(client.Policy)})))
		try.OK(b, writers[i].Receive(ctx))
		go func() { _ = writers[i].Follow(ctx) }() // one that stops fails the close
	}
	paid := 0
	for _, payments := range []int{30_000, 300_000} {
		var paying sync.WaitGroup
		const atOnce = 10 * desks
		for i := range atOnce {
			paying.Go(func() {
				for range (payments - paid) / atOnce {
					to := []client.Address{keys[rand.N(desks)].Address(), client.GenerateKey().Address()}[rand.N(2)]
					try.Value(writers[i%desks].Pay(ctx, "", client.Payment{To: to, Asset: assets[rand.N(len(assets))], Amount: 1 + rand.Uint64N(9999)}))
				}
			})
		}
		paying.Wait()
		paid = payments
		b.Run(fmt.Sprint(payments, " payments"), func(b *testing.B) {
			for b.Loop() {
				verdict, report, err := c.CloseBooks(ctx, auditor, account, client.CloseOptions{Wait: time.Minute})
				if err != nil || report == nil || len(verdict.Faults) > 0 || verdict.Totals[0].Total.String() != fmt.Sprint(desks<<40) {
					b.Fatal(verdict, err)
				}
				b.ReportMetric(float64(len(codec.Encode(report))), "report-bytes")
			}
		})
	}
}
