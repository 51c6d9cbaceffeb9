package teller_test

import (
	"context"
	"flag"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/teller"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var (
	accounts  = flag.Int("accounts", 250_000, "that the benchmark's teller keeps")
	orderRate = flag.Int("rate", 1900, "orders a second")
	takes     = flag.Bool("takes", false, "have each order take the shop's one offer")
	operators = flag.Int("operators", 5, "in the benchmark's process")
)

const wages = 1_000_000

// A branch is one teller with many accounts, and a shop.
type branch struct {
	*testnet.Cluster
	b         *testing.B
	client    *client.Client
	key, desk client.Key
	account   *client.Account
	wallets   []client.Key
	sold      uint64
	offer     *client.OfferLink // that the orders take, if any

	lastCommit, longestGap atomic.Int64
}

func newBranch(b *testing.B) (*branch, *teller.Host) {
	s, bank := &branch{Cluster: testnet.Start(*operators), b: b, key: client.GenerateKey(), desk: client.GenerateKey()}, client.GenerateKey()
	b.Cleanup(s.Close)
	s.client, s.wallets = s.Client(client.Options{Timeout: time.Hour}), make([]client.Key, *accounts)
	b.Cleanup(s.client.Close)
	s.account = &client.Account{Name: "treasury", Partitions: []client.Address{s.desk.Address(), s.key.Address()}, Banks: []client.Address{bank.Address()}}
	s.account.Tellers.Addresses = s.account.Partitions[1:]
	first := s.start(b.TempDir())

	deposit := try.Value(client.Seal(s.Network, bank, client.Payment{To: s.desk.Address(), Asset: "USD", Amount: 1 << 60}))
	try.OK(b, s.client.SendNotes(b.Context(), deposit)[0].Err)
	deposit = try.Value(client.Seal(s.Network, bank, client.Payment{To: s.desk.Address(), Asset: "EUR", Amount: 1 << 60}))
	try.OK(b, s.client.SendNotes(b.Context(), deposit)[0].Err)
	payroll := try.Value(s.client.OpenWriter(b.Context(), s.desk, client.WriterOptions{Account: s.account, Recovery: bank.Address(), Credit: new(client.Policy)}))
	try.OK(b, payroll.Receive(b.Context()))
	open := make(chan struct{}, 8192)
	onAllCores(len(s.wallets), func(i int) {
		s.wallets[i] = client.GenerateKey()
		open <- struct{}{}
		payroll.PayAsync("", client.Payment{To: s.wallets[i].Address(), Asset: "USD", Amount: wages}, func(client.Result) { <-open })
	})
	if *takes {
		s.offer = try.Value(payroll.Offer(b.Context(), "", client.Offer{Asset: "EUR", Amount: 1 << 50, For: "USD", Want: 1 << 50, Life: time.Hour})).Link
	}
	s.awaitBooks()
	try.OK(b, payroll.Close())
	return s, first
}

func onAllCores(count int, do func(i int)) {
	var group sync.WaitGroup
	for core := range runtime.NumCPU() {
		group.Go(func() {
			for i := core; i < count; i += runtime.NumCPU() {
				do(i)
			}
		})
	}
	group.Wait()
}

// start returns once a host has caught up.
func (s *branch) start(state string) *teller.Host {
	h := &teller.Host{Key: s.key, Options: client.WriterOptions{State: state, Account: s.account, Recovery: s.desk.Address()}}
	h.Options.OnCommit = func(e *client.Event) {
		if now := time.Now().UnixNano(); !e.Rebuilt {
			s.longestGap.Store(max(s.longestGap.Load(), now-s.lastCommit.Swap(now)))
		}
	}
	var running sync.WaitGroup
	pprof.Do(s.b.Context(), pprof.Labels("role", "teller"), func(ctx context.Context) {
		h.Client = s.Client(client.Options{})
		running.Go(func() { _ = h.Run(ctx) }) // one that stops fails whatever waits for it
	})
	s.b.Cleanup(func() { running.Wait(); h.Client.Close() })
	try.Until(s.b, "the host to catch up", func() bool { return !h.Status().Heard.IsZero() })
	return h
}

// orders returns some for 1 USD each. One in a hundred is tried twice.
func (s *branch) orders(count int) []client.Note {
	tries := make([][]client.Note, count)
	onAllCores(count, func(i int) {
		now, wallet := time.Now(), s.wallets[rand.N(1+rand.N(len(s.wallets)))]
		order := &slip.Order{Ref: keyed.NewSource(client.Hash{}, now).Ref, Deadline: slip.At(now.Add(time.Hour)), Payee: s.desk.Address(), Asset: "USD", Amount: 1}
		order.Enclosure = make([]byte, 256) // which a teller does not open
		var says slip.Slip = order
		if s.offer != nil {
			says = &slip.Take{Ref: order.Ref, Deadline: order.Deadline, Maker: order.Payee, Offer: s.offer.Ref, Asset: "USD", Amount: 1, For: "EUR", Least: 1}
		}
		for len(tries[i]) == 0 || len(tries[i]) == 1 && i%100 == 0 {
			note := format.NewNote(s.key.Address(), now, nil)
			if err := seal.NewSealer(s.Network, wallet).Direct(&note, says); err != nil {
				s.b.Error(err)
			}
			tries[i] = append(tries[i], note)
		}
	})
	s.sold += uint64(count)
	return slices.Concat(tries...)
}

// send offers notes at a rate.
func (s *branch) send(notes []client.Note, rate int) {
	var sending sync.WaitGroup
	tick := time.Tick(time.Second / 50)
	for batch := range slices.Chunk(notes, rate/50) {
		<-tick
		sending.Go(func() {
			for _, result := range s.client.SendNotes(s.b.Context(), batch...) {
				if result.Err != nil {
					s.b.Error(result.Err)
				}
			}
		})
	}
	sending.Wait()
}

// awaitBooks fails unless each order comes to be paid, and none twice.
func (s *branch) awaitBooks() {
	try.Until(s.b, "the teller's books to add up", func() bool {
		time.Sleep(20 * time.Millisecond)
		return !try.Value(s.client.HasMail(s.b.Context(), s.key)) &&
			try.Value(s.client.Balance(s.b.Context(), s.key)).Balances.Of("USD").Equals64(uint64(len(s.wallets))*wages-s.sold)
	})
}

func mebibytes(dir string) (size int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size >> 20
}

// BenchmarkTakeover crashes the active host under load, and times the gap between two commits. Each standby begins with an empty folder.
func BenchmarkTakeover(b *testing.B) {
	s, active := newBranch(b)
	for b.Loop() {
		notes, began := s.orders(8**orderRate), time.Now()
		standby := s.start(b.TempDir())
		started := time.Since(began)
		s.lastCommit.Store(time.Now().UnixNano())
		s.longestGap.Store(0)
		time.AfterFunc(3*time.Second, active.Crash)
		s.send(notes, *orderRate)
		s.awaitBooks()
		b.Logf("the standby started in %v, and the longest gap was %v", started, time.Duration(s.longestGap.Load()))
		active = standby
	}
}

// BenchmarkBacklog has a teller book 100,000 orders that wait. A CPU profile has its samples under the label role=teller.
func BenchmarkBacklog(b *testing.B) {
	const backlog = 100_000
	s, host := newBranch(b)
	for b.Loop() {
		time.Sleep(time.Second) // so that its folder has the head, and it need not stand by
		host.Crash()
		s.send(s.orders(backlog), 50_000)
		began := time.Now()
		host = s.start(host.Options.State)
		s.awaitBooks()
		b.Logf("%.0f orders a second; after %d the folder has %d MiB", backlog/time.Since(began).Seconds(), s.sold, mebibytes(host.Options.State))
	}
}
