package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
)

// The traffic is light enough for five nodes and all the clients to share two cores.
const (
	asset         = "USD"
	wallets       = 100
	tickEvery     = 20 * time.Millisecond
	ordersPerTick = 4
	maxOrder      = 50_000 // cents
	maxPayment    = 100
)

// A market is the wallets and desks, which use only the public client library.
type market struct {
	watcher *client.Client // the auditor's
	traders *client.Client
	account *client.Account
	keys    []client.Key
	desks   []*client.Writer
	book    *book

	ctx       context.Context
	cancel    context.CancelFunc
	following sync.WaitGroup
	online    map[int]context.CancelFunc
}

func openMarket(ctx context.Context, local *devnet.Net) (*market, error) {
	m := &market{book: newBook(), online: map[int]context.CancelFunc{}}
	var failures [3]error
	m.account, failures[0] = client.LoadAccount(local.AccountFile())
	m.watcher, failures[1] = local.Client(client.Options{Timeout: patience})
	m.traders, failures[2] = local.Client(client.Options{Timeout: patience})
	if err := errors.Join(failures[:]...); err != nil {
		return nil, err
	}
	m.ctx, m.cancel = context.WithCancel(ctx)
	for desk := range local.Shape.Desks {
		if err := m.openDesk(local.DeskKeyFile(desk)); err != nil {
			m.close()
			return nil, err
		}
	}
	return m, nil
}

func (m *market) openDesk(keyFile string) error {
	key, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	writer, err := m.traders.OpenWriter(m.ctx, key, client.WriterOptions{Accept: client.AcceptAll, OnCommit: m.book.committed})
	if err != nil {
		return err
	}
	m.keys, m.desks = append(m.keys, key), append(m.desks, writer)
	return nil
}

func (m *market) close() {
	m.cancel()
	m.traders.Close()
	m.watcher.Close()
	for _, desk := range m.desks {
		desk.Crash() // their state is in memory
	}
	m.following.Wait()
}

func (m *market) goOnline(desk int) {
	ctx, stop := context.WithCancel(m.ctx)
	m.online[desk] = stop
	m.following.Go(func() {
		if err := m.desks[desk].Follow(ctx); ctx.Err() == nil {
			m.book.fail(fmt.Errorf("desk %d stopped: %w", desk, err))
		}
	})
}

func (m *market) goOffline(desk int) { m.online[desk]() }

// startTraffic offers notes at a steady rate, whether or not they are answered, until stop is called.
func (m *market) startTraffic() (stop func()) {
	senders := make([]client.Key, wallets)
	for i := range senders {
		senders[i] = client.GenerateKey()
	}
	ctx, cancel := context.WithCancel(m.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		ticks := time.NewTicker(tickEvery)
		defer ticks.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case due := <-ticks.C:
				m.sendOrders(senders, due)
				m.payAnotherDesk(due)
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

// someDesk favours low numbers.
func (m *market) someDesk() int { return rand.N(1 + rand.N(len(m.desks))) }

func (m *market) sendOrders(senders []client.Key, due time.Time) {
	notes := make([]client.Note, ordersPerTick)
	for i := range notes {
		order := client.Payment{To: m.keys[m.someDesk()].Address(), Asset: asset, Amount: 1 + rand.Uint64N(maxOrder), Memo: []byte("an order")}
		var err error
		notes[i], err = client.Seal(m.traders.Network(), senders[rand.N(len(senders))], order)
		if err != nil {
			m.book.fail(err)
			return
		}
	}
	m.book.offer(len(notes))
	m.traders.Post(notes, func(_ int, result client.Result) { m.book.answered(result, due) })
}

func (m *market) payAnotherDesk(due time.Time) {
	from, to := m.someDesk(), m.someDesk()
	// The margin covers payments that are not committed yet.
	if from == to || m.desks[from].State().Balances.Of(asset).Cmp64(maxOrder) < 0 {
		return
	}
	payment := client.Payment{To: m.keys[to].Address(), Asset: asset, Amount: 1 + rand.Uint64N(maxPayment), Memo: []byte("a settlement")}
	m.book.offer(1)
	m.desks[from].PayAsync("", payment, func(result client.Result) { m.book.answered(result, due) })
}
