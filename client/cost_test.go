package client_test

import (
	"context"
	"fmt"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// BenchmarkMembers has a desk pay b.N new wallets, their teller credit those and pay their orders, and a shop take the money.
// Each step works through a backlog by itself, and is timed. The five nodes share the process, so for
// what a step costs its member, take a CPU profile and see 'go tool pprof -tags'.
func BenchmarkMembers(b *testing.B) {
	nodes, ctx, memo := testnet.Start(5), b.Context(), make([]byte, 64)
	defer nodes.Close()
	payroll, shop, teller := client.GenerateKey(), client.GenerateKey(), client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{payroll.Address(), shop.Address(), teller.Address()}, Banks: []client.Address{soleBank.Address()}}
	account.Tellers.Addresses = account.Partitions[2:]
	c := nodes.Client(patient)
	defer c.Close()
	send := func(notes ...client.Note) {
		for some := range slices.Chunk(notes, 256) {
			for _, r := range c.SendNotes(ctx, some...) {
				try.OK(b, r.Err)
			}
		}
	}
	state := b.TempDir()
	step := func(name string, key client.Key, work func(*client.Writer)) {
		pprof.Do(ctx, pprof.Labels("step", name), func(context.Context) {
			c := nodes.Client(patient)
			defer c.Close()
			w := try.Value(c.OpenWriter(ctx, key, joining(key, client.WriterOptions{State: state, Account: account, Credit: new(client.Policy)})))
			try.OK(b, w.Claim(ctx))
			began := time.Now()
			work(w)
			b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), name+"/s")
			try.OK(b, w.Close())
		})
	}
	until := func(balance int) func(*client.Writer) {
		return func(w *client.Writer) {
			for !w.State().Balances.Of("USD").Equals64(uint64(balance)) {
				try.OK(b, w.Receive(ctx))
			}
		}
	}
	wallets, orders := make([]client.Key, b.N), make([]client.Note, b.N)
	for i := range wallets {
		wallets[i] = client.GenerateKey()
		orders[i], _ = orderNote(nodes.Network, wallets[i], teller, withMemo(usd(shop, 1), string(memo)))
	}

	step("sales", shop, until(0)) // it must have joined
	send(try.Value(client.Seal(nodes.Network, soleBank, usd(payroll, uint64(2*b.N)))))
	step("payouts", payroll, func(w *client.Writer) {
		until(2 * b.N)(w)
		results := make(chan error, b.N)
		for i, wallet := range wallets {
			w.PayAsync(fmt.Sprint(i), withMemo(usd(wallet, 2), string(memo)), func(r client.Result) { results <- r.Err })
		}
		for range wallets {
			try.OK(b, <-results)
		}
	})
	step("credits", teller, until(2*b.N))
	send(orders...)
	step("orders", teller, until(b.N))
	step("sales", shop, until(b.N))
}
