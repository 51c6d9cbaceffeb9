package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
)

// The market's traders. Those before firstWallet are the desks of one account.
const (
	standbyDesk = 1 // loses its folder to a standby every few seconds
	twinDesk    = 2 // the same, but to two that start together
	firstWallet = 3
	pickyWallet = 6 // is a bank of the account, and credits nothing
	forger      = 7 // pays with money that no desk gave it
	traders     = 8
)

// A deal is a deposit or a payment in the market, and its final answer.
type deal struct {
	Serial   uint64
	From, To int
	Amount   uint64
	Outcome  string
}

// unwanted says that the recipient must send the deal back.
func (d deal) unwanted() bool { return d.From == forger || d.To == pickyWallet }

// An arrival is a note that a trader's software found among its events.
type arrival struct {
	Trader           int
	Note             tag
	Serial, Amount   uint64
	Credited, Return bool
}

// A race is the time from starting two writers together until one had paid.
type race struct {
	span
	Survivors int
}

// A marketRecord is what the market's traders did and saw.
type marketRecord struct {
	Deals    []deal
	Arrivals []arrival
	Races    []race
	Totals   []total // the last is from after the end
	Standbys int
	Balances []uint64 // of each trader, at the end
}

// A market has desks and wallets that pay each other under the default rules of crediting.
type market struct {
	*run
	client  *client.Client
	account *client.Account
	bank    client.Key
	keys    []client.Key
	tellers []client.Key
	writers [traders]atomic.Pointer[client.Writer]
	deals   atomic.Uint64

	deposited atomic.Uint64 // at the desks, whatever the answer
}

func (r *run) runMarket(ctx, load context.Context) error {
	m := &market{run: r, bank: client.GenerateKey()}
	m.account, m.keys = r.newAccount(firstWallet)
	for range traders - firstWallet {
		m.keys = append(m.keys, client.GenerateKey())
	}
	m.account.Banks, m.tellers = []client.Address{m.keys[pickyWallet].Address()}, addTellers(m.account, 2)
	m.client = r.dialTrusting(m.account)
	defer m.client.Close()
	for _, key := range m.tellers {
		defer r.runTeller(ctx, m.client, m.account, key).Crash()
	}
	for trader := range traders {
		defer func() { m.writers[trader].Load().Crash() }()
		if err := m.takeOver(ctx, trader); err != nil {
			return err
		}
	}
	outbox := must(m.client.OpenOutbox(ctx, m.bank, ""))
	defer func() { _ = outbox.Close() }() // it is in memory

	var workers sync.WaitGroup
	failures := make([]error, traders)
	workers.Go(func() { every(load, 100*time.Millisecond, func() { m.deposit(ctx, outbox) }) })
	workers.Go(func() { every(load, 2*time.Second, func() { _ = m.readTotal(load) }) }) // it may fail during a fault
	for trader := range traders {
		workers.Go(func() { failures[trader] = m.operate(ctx, load, trader) })
		if trader != pickyWallet {
			workers.Go(func() { every(load, 100*time.Millisecond, func() { m.pay(ctx, trader) }) })
		}
	}
	workers.Wait()
	return errors.Join(errors.Join(failures...), persist(ctx, func() error { return m.closeBooks(ctx) }))
}

// open starts a writer that has only the trader's key.
func (m *market) open(trader int) *client.Writer {
	options := client.WriterOptions{State: m.newFolder()}
	if trader < firstWallet {
		options.Account, options.KeepUnhandled = m.account, true
		options.Recovery = recoveryOf(m.keys[trader]).Secret.Address()
	}
	if trader < firstWallet || trader == forger {
		options.Credit = &client.Policy{Senders: []client.Address{m.bank.Address()}}
	}
	if trader == pickyWallet {
		options.Accept = func(*client.Incoming) bool { return false }
	}
	return m.openWriter(m.client, m.keys[trader], options)
}

// install makes w the trader's writer. The earlier one's folder is never read again.
func (m *market) install(ctx context.Context, trader int, w *client.Writer) {
	go func() { _ = w.Follow(ctx) }() // if it stops early, notes do not arrive
	if earlier := m.writers[trader].Swap(w); earlier != nil {
		m.discard(earlier)
	}
}

func (m *market) takeOver(ctx context.Context, trader int) error {
	w := m.open(trader)
	err := persist(ctx, func() error { return w.Claim(ctx) })
	m.install(ctx, trader, w)
	return err
}

// startTwins has two new writers send messages until one is fenced.
func (m *market) startTwins(ctx context.Context) error {
	m.writers[twinDesk].Load().Crash()
	twins := []*client.Writer{m.open(twinDesk), m.open(twinDesk)}
	message := client.Payment{To: m.bank.Address(), Memo: []byte("here")}
	r := race{span: span{Start: now()}}
	messages := stream{twinMessages, twinDesk}
	m.progress.reach(messages, r.Start)
	first := sync.OnceFunc(func() {
		r.End = now()
		m.progress.reach(messages, idle)
	})
	for len(twins) == 2 && ctx.Err() == nil {
		var both sync.WaitGroup
		for _, w := range twins {
			defer func() {
				if w != m.writers[twinDesk].Load() {
					m.discard(w)
				}
			}()
			both.Go(func() {
				for w.Err() == nil && ctx.Err() == nil {
					if _, err := w.Pay(ctx, "", message); err == nil {
						first()
						return
					}
					rest(ctx, tick)
				}
			})
		}
		both.Wait()
		twins = slices.DeleteFunc(twins, func(w *client.Writer) bool { return w.Err() != nil })
	}
	first()
	r.Survivors = len(twins)
	add(m.record, &m.Market.Races, r)
	if r.Survivors != 1 {
		return m.takeOver(ctx, twinDesk)
	}
	m.install(ctx, twinDesk, twins[0])
	return nil
}

// operate plays a trader's software. That is slow, so each takeover finds notes that it has not handled.
func (m *market) operate(ctx, load context.Context, trader int) (err error) {
	for err == nil && load.Err() == nil {
		rest(load, 2*time.Second)
		err = m.handle(trader)
		rest(load, 2*time.Second)
		switch trader {
		case standbyDesk:
			m.Market.Standbys++
			err = errors.Join(err, m.takeOver(ctx, trader))
		case twinDesk:
			err = errors.Join(err, m.startTwins(ctx))
		}
	}
	return err
}

// handle records the notes past the trader's bookmark, and moves that.
func (m *market) handle(trader int) error {
	w := m.writers[trader].Load()
	last, err := w.Bookmark()
	if err != nil {
		return fmt.Errorf("trader %d: %w", trader, err)
	}
	for event, err := range w.Events(last) {
		if err != nil {
			return fmt.Errorf("trader %d: %w", trader, err)
		}
		for _, n := range event.Received {
			if !n.Silent() {
				add(m.record, &m.Market.Arrivals, arrival{trader, tagOf(n.ID), serialOf(n.Memo), n.Amount, n.Discarded == "", n.Returns != nil})
			}
		}
		last = event.Number
	}
	return w.SetBookmark(last)
}

func (m *market) deposit(ctx context.Context, outbox *client.Outbox) {
	to := []int{0, standbyDesk, twinDesk, forger}[rand.IntN(4)]
	d := deal{From: outside, To: to, Amount: 1000}
	if to < firstWallet {
		m.deposited.Add(d.Amount)
	}
	m.transact(ctx, d, outbox.Send)
}

// pay draws amounts that keep the wallets poor, so that some of their orders are refused.
func (m *market) pay(ctx context.Context, from int) {
	d := deal{From: from, To: rand.IntN(forger), Amount: 1 + rand.Uint64N(100)}
	if d.To == from {
		return
	}
	m.transact(ctx, d, func(ctx context.Context, id string, p client.Payment) (client.Result, error) {
		return m.writers[from].Load().Pay(ctx, id, p)
	})
}

func (m *market) transact(ctx context.Context, d deal, write func(context.Context, string, client.Payment) (client.Result, error)) {
	d.Serial = m.deals.Add(1)
	id := strconv.FormatUint(d.Serial, 10)
	payment := client.Payment{To: m.keys[d.To].Address(), Asset: asset, Amount: d.Amount, Memo: []byte(id)}
	if d.From == forger {
		payment.From = client.OwnBalance
	}
	d.Outcome = decide(ctx, func() (client.Result, error) { return write(ctx, id, payment) }).Outcome.String()
	add(m.record, &m.Market.Deals, d)
}

// closeBooks reads the final balances. It fails while money is on its way, so that it gets time to arrive.
func (m *market) closeBooks(ctx context.Context) (err error) {
	balances := make([]uint64, traders)
	for trader, key := range m.keys {
		for _, readErr := range m.client.Inbox(ctx, key) {
			err = errors.Join(fmt.Errorf("trader %d has notes waiting", trader), readErr)
		}
		state, readErr := m.client.Balance(ctx, key)
		if readErr != nil {
			return readErr
		}
		balances[trader] = state.Balances.Of(asset).Lo
		err = errors.Join(err, m.handle(trader))
	}
	m.Market.Balances = balances
	err = errors.Join(err, m.readTotal(ctx))
	f := &facts{record: m.record}
	for _, check := range []func(*facts, complaint){valueIsConserved, dealsReachTheSoftware, unwantedPaymentsGoBack, totalsMatchDeposits} {
		check(f, func(format string, args ...any) { err = fmt.Errorf(format, args...) })
	}
	return err
}
