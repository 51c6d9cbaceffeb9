package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// patient keeps a slow machine from turning a success into a timeout. Hasty is for writes that must fail.
var (
	patient = client.Options{Timeout: time.Minute}
	hasty   = client.Options{Timeout: 300 * time.Millisecond}
)

func expect(t *testing.T, r client.Result, outcome client.Outcome, causes ...error) client.Result {
	t.Helper()
	if r.Outcome != outcome || (r.Err == nil) != (outcome == client.Saved) {
		t.Fatalf("got %v (%v), want %v", r.Outcome, r.Err, outcome)
	}
	for _, cause := range causes {
		if !errors.Is(r.Err, cause) {
			t.Fatalf("got %v, want %v", r.Err, cause)
		}
	}
	return r
}

func result(r client.Result, _ error) client.Result { return r }

func usd(to client.Key, amount uint64) client.Payment {
	return client.Payment{To: to.Address(), Asset: "USD", Amount: amount}
}

// A world is five real operators and a patient client.
type world struct {
	*testnet.Cluster
	t      *testing.T
	client *client.Client
}

// All worlds share one heap and one collector, so more of them at once only starve each other.
var (
	testsAtOnce = make(chan struct{}, 8)
	admitted    sync.Map // of tests, since one may make several worlds
)

// newWorld lets its test run beside others, since they mostly wait.
func newWorld(t *testing.T, changes ...func(*node.Config)) *world {
	if _, again := admitted.LoadOrStore(t, true); !again {
		t.Parallel()
		testsAtOnce <- struct{}{}
		t.Cleanup(func() { <-testsAtOnce })
	}
	return newSoleWorld(t, changes...)
}

// newSoleWorld is for a test that must run alone.
func newSoleWorld(t *testing.T, changes ...func(*node.Config)) *world {
	w := &world{Cluster: testnet.Start(5, changes...), t: t}
	t.Cleanup(w.Close)
	w.client = w.connect(patient)
	return w
}

func (w *world) connect(options client.Options, via ...int) *client.Client {
	options.Via = via
	c := w.Client(options)
	w.t.Cleanup(c.Close)
	return c
}

// writer opens a writer that credits every note, unless the options say whom.
func (w *world) writer(c *client.Client, key client.Key, options client.WriterOptions) *client.Writer {
	if options.Accept == nil && options.Credit == nil {
		options.Accept = client.AcceptAll
	}
	return w.open(c, key, options)
}

// recoveryOf returns the recovery key with which these tests have a desk join.
func recoveryOf(desk client.Key) client.RecoveryKey {
	seed := desk.Seed()
	return client.RecoveryKey{Desk: client.KeyFromSeed(seed), Secret: client.KeyFromSeed(sha256.Sum256(seed[:]))}
}

// joining gives that to options that name an account and no recovery key.
func joining(desk client.Key, options client.WriterOptions) client.WriterOptions {
	if options.Account != nil && options.Recovery == (client.Address{}) {
		options.Recovery = recoveryOf(desk).Secret.Address()
	}
	return options
}

func (w *world) open(c *client.Client, key client.Key, options client.WriterOptions) *client.Writer {
	writer := try.Value(c.OpenWriter(w.t.Context(), key, joining(key, options)))
	w.t.Cleanup(func() { try.OK(w.t, writer.Close()) })
	return writer
}

func (w *world) send(payments ...client.Payment) (notes []client.Note) {
	w.t.Helper()
	from := client.GenerateKey()
	for _, p := range payments {
		notes = append(notes, try.Value(client.Seal(w.Network, from, p)))
	}
	for _, r := range w.client.SendNotes(w.t.Context(), notes...) {
		expect(w.t, r, client.Saved)
	}
	return notes
}

// funded returns a new key whose committed balance is amount.
func (w *world) funded(amount uint64) client.Key {
	key := client.GenerateKey()
	w.send(usd(key, amount))
	writer := w.writer(w.client, key, client.WriterOptions{})
	try.OK(w.t, errors.Join(writer.Receive(w.t.Context()), writer.Close()))
	return key
}

func (w *world) expectBalance(key client.Key, want uint64) {
	w.t.Helper()
	if got := try.Value(w.client.Balance(w.t.Context(), key)).Balances.Of("USD"); !got.Equals64(want) {
		w.t.Fatalf("the balance is %v, want %d", got, want)
	}
}

func (w *world) eventually(what string, holds func() bool) {
	w.t.Helper()
	try.Until(w.t, what, holds)
}

// payAll makes n payments of 1 at once, with the idempotency keys 0 to n-1.
func payAll(writer *client.Writer, to client.Key, n int) <-chan client.Result {
	results := make(chan client.Result, n)
	for i := range n {
		writer.PayAsync(fmt.Sprint(i), usd(to, 1), func(r client.Result) { results <- r })
	}
	return results
}
