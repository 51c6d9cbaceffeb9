package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const roundsOnDevice = 10

// A ringWallet is what one wallet of the ring saw of its own chain, which is in no account.
type ringWallet struct {
	Paid    []moment // when each of its payments of 1 was saved
	Seen    []link   // the commits that its writers learned of
	Chains  [][]tag  // as each operator has it in the end
	Balance uint64
}

// payInARing has each wallet pay the next and collect, from a new device every few rounds.
func (r *run) payInARing(ctx, load context.Context, size int) error {
	c := r.dial()
	defer c.Close()
	keys := make([]client.Key, size)
	for i := range keys {
		keys[i] = client.GenerateKey()
	}
	r.Ring = make([]ringWallet, size)
	failures := make([]error, size)
	var paying, ending sync.WaitGroup
	paying.Add(size)
	for i, key := range keys {
		m := &ringMember{run: r, client: c, key: key, seen: &r.Ring[i], payments: stream{ringPayments, i}}
		r.progress.reach(m.payments, 0)
		ending.Go(func() {
			m.changeDevice()
			defer func() { m.writer.Crash() }()
			failures[i] = m.trade(ctx, load, keys[(i+1)%size].Address())
			paying.Done()
			paying.Wait()
			failures[i] = errors.Join(failures[i], persist(ctx, func() error { return m.end(ctx, r.ringBalance(i)) }))
		})
	}
	ending.Wait()
	return errors.Join(failures...)
}

// ringBalance is what a wallet's own payments and its neighbour's add up to.
func (r *record) ringBalance(i int) uint64 {
	payer := (i + len(r.Ring) - 1) % len(r.Ring)
	return uint64(plenty - len(r.Ring[i].Paid) + len(r.Ring[payer].Paid))
}

type ringMember struct {
	*run
	client *client.Client
	key    client.Key
	writer *client.Writer
	seen   *ringWallet

	payments stream
}

// changeDevice goes on with only the key.
func (m *ringMember) changeDevice() {
	if m.writer != nil {
		m.writer.Crash()
	}
	m.writer = m.openWriter(m.client, m.key, client.WriterOptions{
		Credit:   &client.Policy{Anyone: true},
		OnCommit: func(e *client.Event) { add(m.record, &m.seen.Seen, link{Number: e.Number, Hash: tagOf(e.Hash)}) },
	})
}

func (m *ringMember) trade(ctx, load context.Context, next client.Address) error {
	funds := []client.Note{must(client.Seal(m.network, m.key, client.Payment{To: m.key.Address(), Asset: asset, Amount: plenty}))}
	err := persist(ctx, func() error {
		answer := make(chan error, 1)
		m.client.Repost(funds, func(_ int, result client.Result) { answer <- result.Err })
		return <-answer
	})
	if err := errors.Join(err, persist(ctx, func() error { return m.writer.Receive(ctx) })); err != nil {
		return err
	}
	round := 0
	every(load, 250*time.Millisecond, func() {
		round++
		if round%roundsOnDevice == 0 {
			m.changeDevice()
		}
		id, began := client.NewPayID(), now()
		result := decide(ctx, func() (client.Result, error) {
			return m.writer.Pay(ctx, id, client.Payment{To: next, Asset: asset, Amount: 1})
		})
		if result.Outcome == client.Saved {
			m.seen.Paid = append(m.seen.Paid, now())
			m.progress.reach(m.payments, began)
		}
		_ = m.writer.Receive(ctx) // it may fail during a fault
	})
	return nil
}

// end collects what is on its way, and then reads the chain at every operator.
func (m *ringMember) end(ctx context.Context, want uint64) error {
	if err := m.writer.Receive(ctx); err != nil {
		return err
	}
	state, err := m.client.Balance(ctx, m.key)
	m.seen.Balance = state.Balances.Of(asset).Lo
	if err != nil || m.seen.Balance != want {
		return errors.Join(err, fmt.Errorf("a wallet holds %d, and not %d", m.seen.Balance, want))
	}
	m.seen.Chains = make([][]tag, m.Operators)
	for operator, c := range m.via {
		for stretch, err := range c.Headers(ctx, m.key, m.key.Address(), 1) {
			if err != nil {
				return err
			}
			for _, header := range stretch.Headers {
				m.seen.Chains[operator] = append(m.seen.Chains[operator], m.linkOf(header).Hash)
			}
		}
		if length := uint64(len(m.seen.Chains[operator])); length < state.Number {
			return fmt.Errorf("operator %d has %d of a wallet's %d transitions", operator, length, state.Number)
		}
	}
	return nil
}
