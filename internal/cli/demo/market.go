package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
)

// The traffic is light enough for five nodes and all the clients to share two cores.
const (
	asset      = "USD"
	wallets    = 100
	tickEvery  = 20 * time.Millisecond
	forgeEvery = 25 // ticks
	takeEvery  = 10

	// In cents.
	deposit  = 100_000_000 // that the bank gives each desk
	wages    = 50_000
	maxOrder = 2_000
)

// A market is the wallets and desks, which use only the public client library.
type market struct {
	watcher *client.Client // the auditor's
	traders *client.Client
	account *client.Account
	keys    []client.Key
	desks   []*client.Writer
	wallets []wallet
	forger  wallet
	bank    client.Key
	book    *book
	offer   *client.OfferLink

	ctx       context.Context
	cancel    context.CancelFunc
	following sync.WaitGroup
	online    map[int]context.CancelFunc
}

type wallet struct {
	*client.Writer
	key client.Key
}

func openMarket(ctx context.Context, local *devnet.Net) (*market, error) {
	m := &market{book: newBook(), online: map[int]context.CancelFunc{}}
	var failures [4]error
	m.bank, failures[3] = client.LoadKey(local.BankKeyFile())
	m.account, failures[0] = client.LoadAccount(local.AccountFile())
	m.watcher, failures[1] = local.Client(client.Options{Timeout: patience})
	m.traders, failures[2] = local.Client(client.Options{Timeout: patience})
	if err := errors.Join(failures[:]...); err != nil {
		return nil, err
	}
	m.ctx, m.cancel = context.WithCancel(ctx)
	if err := m.open(local); err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

// open has the bank fund the desks, and the payroll desk pay the wallets their wages.
func (m *market) open(local *devnet.Net) error {
	m.keys, m.desks = make([]client.Key, local.Shape.Desks), make([]*client.Writer, local.Shape.Desks)
	var desks errgroup.Group
	for desk := range m.desks {
		desks.Go(func() (err error) {
			m.keys[desk], err = client.LoadKey(local.DeskKeyFile(desk))
			if err == nil {
				m.desks[desk], err = m.openFunded(m.keys[desk], m.bank, new(client.Policy))
			}
			return err
		})
	}
	if err := desks.Wait(); err != nil {
		return err
	}
	if err := m.makeOffer(); err != nil {
		return err
	}
	for range wallets {
		key := client.GenerateKey()
		writer, err := m.traders.OpenWriter(m.ctx, key, client.WriterOptions{OnCommit: m.book.committed})
		if err != nil {
			return err
		}
		m.wallets = append(m.wallets, wallet{writer, key})
		m.follow(m.ctx, writer)
		m.pay(m.desks[payroll], key.Address(), wages, "wages", time.Now())
	}
	key := client.GenerateKey()
	writer, err := m.openFunded(key, key, &client.Policy{Senders: []client.Address{key.Address()}})
	m.forger = wallet{writer, key}
	if err == nil {
		m.follow(m.ctx, writer)
	}
	return err
}

func (m *market) deposit(sender, to client.Key, asset string) error {
	note, err := client.Seal(m.traders.Network(), sender, client.Payment{To: to.Address(), Asset: asset, Amount: deposit})
	if err != nil {
		return err
	}
	m.book.offer(1)
	due := time.Now()
	sent := m.traders.SendNotes(m.ctx, note)[0]
	m.book.answered(sent, due)
	return sent.Err
}

// openFunded has a sender make a deposit, and opens a writer that takes it.
func (m *market) openFunded(key, sender client.Key, credit *client.Policy) (*client.Writer, error) {
	if err := m.deposit(sender, key, asset); err != nil {
		return nil, err
	}
	writer, err := m.traders.OpenWriter(m.ctx, key, client.WriterOptions{Credit: credit, OnCommit: m.book.committed})
	if err != nil {
		return nil, err
	}
	return writer, writer.Receive(m.ctx)
}

func (m *market) close() {
	m.cancel()
	m.traders.Close()
	m.watcher.Close()
	writers := append(slices.Clone(m.desks), m.forger.Writer)
	for _, wallet := range m.wallets {
		writers = append(writers, wallet.Writer)
	}
	for _, writer := range writers {
		if writer != nil {
			writer.Crash() // their state is in memory
		}
	}
	m.following.Wait()
}

// restartPayroll starts that desk again, with only its key.
func (m *market) restartPayroll() (err error) {
	m.desks[payroll], err = m.traders.OpenWriter(m.ctx, m.keys[payroll], client.WriterOptions{OnCommit: m.book.committed})
	if err == nil {
		m.goOnline(payroll)
	}
	return err
}

func (m *market) goOnline(desk int) {
	ctx, stop := context.WithCancel(m.ctx)
	m.online[desk] = stop
	m.follow(ctx, m.desks[desk])
}

func (m *market) follow(ctx context.Context, writer *client.Writer) {
	m.following.Go(func() {
		if err := writer.Follow(ctx); ctx.Err() == nil {
			m.book.fail(fmt.Errorf("a desk or a wallet stopped: %w", err))
		}
	})
}

func (m *market) goOffline(desk int) { m.online[desk]() }

// startTraffic offers notes at a steady rate, whether or not they are answered, until stop is called.
func (m *market) startTraffic() (stop func()) {
	ctx, cancel := context.WithCancel(m.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		ticks := time.NewTicker(tickEvery)
		defer ticks.Stop()
		for tick := 0; ; tick++ {
			select {
			case <-ctx.Done():
				return
			case due := <-ticks.C:
				m.payOnce(tick, due)
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

// someDesk favours low numbers.
func (m *market) someDesk() int { return rand.N(1 + rand.N(len(m.desks))) }

// payOnce makes one tick's payments.
func (m *market) payOnce(tick int, due time.Time) {
	shopper, shop, amount := m.wallets[rand.N(wallets)], m.keys[m.someDesk()].Address(), 1+rand.Uint64N(maxOrder)
	payer := m.desks[max(m.someDesk(), payroll+1)]
	if tick%forgeEvery == 0 {
		m.pay(m.forger.Writer, shop, amount, "a forged purchase", due)
	} else if tick%takeEvery == 1 {
		m.book.offer(1)
		m.following.Go(func() { _, _ = m.take(shopper, amount+1, due) }) // the book has the outcome; a cent would buy nothing
	} else {
		m.pay(shopper.Writer, shop, amount, "a purchase", due)
	}
	if tick%2 == 0 {
		m.pay(payer, shopper.key.Address(), 2*amount, "a refund", due)
	} else {
		m.pay(payer, shop, amount, "a settlement", due)
	}
}

func (m *market) pay(from *client.Writer, to client.Address, amount uint64, memo string, due time.Time) {
	m.book.offer(1)
	payment := client.Payment{To: to, Asset: asset, Amount: amount, Memo: []byte(memo)}
	if from == m.forger.Writer {
		payment.From = client.OwnBalance
	}
	from.PayAsync("", payment, func(result client.Result) { m.book.answered(result, due) })
}
