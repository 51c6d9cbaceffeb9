package teller_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/teller"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A site is the hosts of one chain, on five real operators. The chain adds up a bank's deposits.
type site struct {
	*testnet.Cluster
	t         testing.TB
	client    *client.Client
	key, bank client.Key
	options   client.WriterOptions
	deposited uint64

	active chan *host // each that claims the chain
	fenced chan *host
}

type host struct{ stop func() error }

func newSite(t *testing.T) *site {
	try.Long(t)
	t.Parallel()
	s := &site{Cluster: testnet.Start(5), t: t, key: client.GenerateKey(), bank: client.GenerateKey(), active: make(chan *host, 100), fenced: make(chan *host, 100)}
	t.Cleanup(s.Close)
	s.client = s.connect()
	account := &client.Account{Name: "treasury", Partitions: []client.Address{s.key.Address()}, Banks: []client.Address{s.bank.Address()}}
	s.options = client.WriterOptions{Account: account, Recovery: client.GenerateKey().Address(), Credit: new(client.Policy)}
	return s
}

func (s *site) connect() *client.Client {
	c := s.Client(client.Options{Timeout: time.Minute})
	s.t.Cleanup(c.Close)
	return c
}

func (s *site) start() *host { return s.startIn(s.t.TempDir()) }

func (s *site) startIn(state string) *host {
	ctx, cancel := context.WithCancel(context.Background())
	h, ended := new(host), make(chan error, 1)
	run := teller.Host{
		Client: s.connect(), Key: s.key, Options: s.options,
		OnActive: func(*client.Writer) { s.active <- h },
		OnStandby: func(cause error) {
			if errors.Is(cause, client.ErrFenced) {
				s.fenced <- h
			}
		},
	}
	run.Options.State = state
	h.stop = sync.OnceValue(func() error { cancel(); return <-ended })
	go func() { ended <- run.Run(ctx) }()
	s.t.Cleanup(func() {
		if err := h.stop(); !errors.Is(err, context.Canceled) {
			s.t.Errorf("a host ended with %v", err)
		}
	})
	return h
}

func (s *site) deposit(count int) {
	var notes []client.Note
	for range count {
		notes = append(notes, try.Value(client.Seal(s.Network, s.bank, client.Payment{To: s.key.Address(), Asset: "USD", Amount: 1})))
	}
	for _, result := range s.client.SendNotes(s.t.Context(), notes...) {
		try.OK(s.t, result.Err)
	}
	s.deposited += uint64(count)
}

// awaitBalance fails unless each deposit comes to be credited, and none twice.
func (s *site) awaitBalance() {
	s.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		state := try.Value(s.client.Balance(s.t.Context(), s.key))
		if got := state.Balances.Of("USD").Lo; got == s.deposited {
			return
		} else if got > s.deposited || time.Now().After(end) {
			s.t.Fatalf("the balance is %d, after deposits of %d", got, s.deposited)
		}
	}
}

func next(t testing.TB, hosts chan *host) *host {
	t.Helper()
	select {
	case h := <-hosts:
		return h
	case <-time.After(time.Minute):
		t.Fatal("no host has changed its role")
		return nil
	}
}

func TestAStandbyTakesOverFromEachHostThatStops(t *testing.T) {
	s := newSite(t)
	s.start()
	for round := range 3 {
		active := next(t, s.active)
		s.start()
		s.deposit(200)
		s.awaitBalance()
		_ = active.stop()
		began := time.Now()
		s.deposit(1)
		s.awaitBalance()
		t.Logf("takeover %d took %v", round+1, time.Since(began))
	}
}

func TestAFencedHostStandsByAndTakesOverAgain(t *testing.T) {
	s := newSite(t)
	only := s.start()
	next(t, s.active)
	intruder := try.Value(s.client.OpenWriter(t.Context(), s.key, s.options))
	try.OK(t, intruder.Claim(t.Context()))
	try.OK(t, intruder.Close())
	s.deposit(5)
	if next(t, s.fenced) != only {
		t.Error("another host was fenced")
	}
	next(t, s.active)
	s.awaitBalance()
}

func TestHostsOutlastAnOutageOfTheOperators(t *testing.T) {
	s := newSite(t)
	s.start()
	next(t, s.active)
	s.start()
	s.deposit(50)
	s.Stop(0, 1, 2)
	s.Restart(0, 1, 2)
	s.AwaitVoting()
	s.deposit(50)
	s.awaitBalance()
	t.Logf("the outage cost %d takeovers", len(s.active))
}

func TestAHostDoesWithoutAFolderThatIsDamaged(t *testing.T) {
	s, state := newSite(t), t.TempDir()
	first := s.startIn(state)
	s.deposit(5)
	s.awaitBalance()
	_ = first.stop()
	manifests := try.Value(filepath.Glob(filepath.Join(state, "*", "*", "writer", "MANIFEST-*")))
	for _, path := range manifests {
		try.OK(t, os.WriteFile(path, bytes.Repeat([]byte("garbled"), 100), 0o600))
	}
	s.startIn(state)
	s.deposit(5)
	s.awaitBalance()
	if aside := try.Value(filepath.Glob(filepath.Join(state, "*", "*", "writer.*"))); len(aside) != 1 {
		t.Errorf("these folders were set aside: %q", aside)
	}
}

func TestAHostThatCanNeverWriteEnds(t *testing.T) {
	s := newSite(t)
	s.options.Recovery = client.Address{}
	host := teller.Host{Client: s.client, Key: s.key, Options: s.options}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := host.Run(ctx); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("with no recovery key, it ends with %v", err)
	}
}
