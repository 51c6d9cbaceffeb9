package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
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
	banks  []client.Key // that nameBank has named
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
	try.Long(t)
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

// A treasury is a world with desks that a bank has funded, and that wallets trust.
type treasury struct {
	*world
	account *client.Account
	bank    client.Key
	desks   []client.Key

	tellers       []client.Key
	tellerWriters []*client.Writer
}

const deposit = 1000

// newTreasury founds one with two tellers, which run until the test ends.
func newTreasury(w *world, desks int) *treasury { return found(w, desks, 2) }

// newBareTreasury founds one with no tellers.
func newBareTreasury(w *world, desks int) *treasury { return found(w, desks, 0) }

func found(w *world, desks, tellers int) *treasury {
	keys := make([]client.Key, desks+tellers)
	for i := range keys {
		keys[i] = client.GenerateKey()
	}
	return foundWith(w, desks, keys...)
}

// foundWith makes desks of the first so many keys, and tellers of the rest.
func foundWith(w *world, desks int, keys ...client.Key) *treasury {
	return foundAs(w, &client.Account{Name: "treasury"}, desks, keys...)
}

// foundAs is foundWith for an account that has its settings already.
func foundAs(w *world, account *client.Account, desks int, keys ...client.Key) *treasury {
	tr := &treasury{world: w, account: account, bank: client.GenerateKey()}
	for i, key := range keys {
		tr.account.Partitions = append(tr.account.Partitions, key.Address())
		if i < desks {
			tr.desks = append(tr.desks, key)
		} else {
			tr.tellers, tr.account.Tellers.Addresses = append(tr.tellers, key), append(tr.account.Tellers.Addresses, key.Address())
		}
	}
	id := tr.account.ID(w.Network)
	w.Network.Trusted, w.Network.Tellers = []client.Hash{id}, maps.Collect(maps.All(w.Network.Tellers))
	w.Network.Tellers[id] = tr.account.Tellers.Addresses
	for _, key := range tr.tellers {
		tr.tellerWriters = append(tr.tellerWriters, tr.runTeller(key, client.WriterOptions{Account: tr.account}))
	}
	for _, key := range tr.desks {
		w.sendFrom(tr.bank, usd(key, deposit))
		credit := &client.Policy{Senders: []client.Address{tr.bank.Address()}}
		tr.receiveWith(key, client.WriterOptions{Account: tr.account, Credit: credit, KeepNothing: true}, 1)
	}
	return tr
}

// runTeller has a teller work until it is closed. It has a Network of its own, so that a test may change whom the world's trusts.
func (w *world) runTeller(key client.Key, options client.WriterOptions) *client.Writer {
	unattended := patient
	unattended.ReconcileAlone = true
	c := try.Value(client.New(new(*w.Network), w.Token, unattended))
	w.t.Cleanup(c.Close)
	writer := w.open(c, key, options)
	try.OK(w.t, writer.Claim(w.t.Context()))
	go func() { _ = writer.Follow(w.t.Context()) }() // a teller that stops fails whatever waits for it
	return writer
}

// home returns the teller that keeps a key's account.
func (tr *treasury) home(key client.Key) client.Key {
	tellers := tr.account.Tellers.Addresses
	return tr.tellers[slices.Index(tellers, slip.WalletOf(key.Address()).Home(tellers))]
}

func (w *world) sendFrom(from client.Key, p client.Payment) {
	w.t.Helper()
	expect(w.t, w.client.SendNotes(w.t.Context(), try.Value(client.Seal(w.Network, from, p)))[0], client.Saved)
}

// receiveWith waits for so many notes, and consumes them with a writer that has the key alone.
func (w *world) receiveWith(key client.Key, options client.WriterOptions, count int) (notes []client.Incoming) {
	w.t.Helper()
	w.eventually("the notes", func() bool { return len(spoken(try.All(w.client.Inbox(w.t.Context(), key)))) >= count })
	writer := w.open(w.client, key, options)
	try.OK(w.t, writer.Receive(w.t.Context()))
	for _, event := range try.All(writer.Events(0)) {
		notes = append(notes, spoken(event.Received)...)
	}
	try.OK(w.t, writer.Close())
	return notes[len(notes)-count:]
}

// spoken leaves out the answers to a wallet's own inquiries.
func spoken(notes []client.Incoming) []client.Incoming {
	return slices.DeleteFunc(notes, func(n client.Incoming) bool { return n.Kind == client.KindAdvice && n.Silent() })
}

func (w *world) receive(key client.Key, count int) []client.Incoming {
	w.t.Helper()
	return w.receiveWith(key, client.WriterOptions{}, count)
}

// pay pays with a writer that has the key alone.
func (w *world) pay(from client.Key, p client.Payment) client.NoteID {
	w.t.Helper()
	writer := w.open(w.client, from, client.WriterOptions{})
	paid := expect(w.t, result(writer.Pay(w.t.Context(), "", p)), client.Saved)
	try.OK(w.t, writer.Close())
	return paid.NoteID
}

// soleDesk returns an account with one desk, and a teller that never runs. The desk can pay wallets, and that money waits for the teller.
func soleDesk(desk client.Key) *client.Account {
	account := &client.Account{Partitions: []client.Address{desk.Address(), idleTeller(desk).Address()}}
	account.Tellers.Addresses, account.Banks = account.Partitions[1:], []client.Address{soleBank.Address()}
	return account
}

// soleBank is the bank of each such account, which its desk pays straight.
var soleBank = client.GenerateKey()

func idleTeller(desk client.Key) client.Key { return client.KeyFromSeed(desk.Address()) }

// refuses has a writer with the key alone try a payment, which must be refused for a cause.
func (w *world) refuses(from client.Key, p client.Payment, cause error) {
	w.t.Helper()
	writer := w.open(w.client, from, client.WriterOptions{})
	expect(w.t, result(writer.Pay(w.t.Context(), "", p)), client.Refused, cause)
	try.OK(w.t, writer.Close())
}

var turnDown = client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}
