package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
)

const defaultTimeout = 5 * time.Second

// Options adjust a Client. The zero value is right for most.
type Options struct {
	// Timeout is how long a call keeps trying; 0 means 5 s. A write may take up
	// to a second longer, to hear its last attempt declined. Prefer it to a
	// context's deadline, which leaves that attempt in doubt.
	Timeout time.Duration
	// Via limits the client to these operators. Outbox.Send then really sends a saved note again.
	Via []int
	// ResendEvery, if set, also resends an unanswered note through the next
	// operator at this interval, at most Resends times, outside the hedging budget,
	// unless its operator has said that it is busy.
	ResendEvery time.Duration
	Resends     int
	// Holder is the key that the token is bound to, if it is bound. Each connection shows it.
	// With any token, it has the client begin at that key's own operator, where its writes are quickest.
	// Unless the key is marked as a desk's, or Connect comes first, the client then makes sealed visits in place of TLS.
	Holder *format.Key
	// State is the folder in which Close leaves the Holder's cards and passes, encrypted. They save its next client
	// a round trip. Memory keeps them in a *Memory instead. With neither, they go where the Holder's first Writer keeps its state.
	State  string
	Memory link.Shelf
	// OnBusy, if set, is told the address of a key whose read or transition is delayed because an operator
	// said that it is busy. The client tries again by itself. It must not block, or call the client.
	OnBusy func(format.Address)
	// OnSent, if set, is called each time that a request with new notes, direct or paid, has been written to
	// a connection. A test can close the client there, to lose the answer. It must not block.
	OnSent func()
	// OnPosted, if set, is told how the write of each note ended that the library sent to a teller. It must not block.
	OnPosted func(api.Posted)
	// ReconcileAlone has Writers answer for a recovery by themselves, and go on, if no payee shows a lost transition. It is
	// off by default, since a payment that an outsider has consumed shows nowhere: its debit stays lost, and its repeat pays again.
	// A teller repeats orders by itself, and to a key with no treasury all payees are outsiders. So turn it on only for desks that pay
	// no bank and no listed sender. They then need no person after a recovery that lost nothing of theirs. See journal/reconciling.md.
	// A bank with it credits earlier payouts without their payers' rows.
	ReconcileAlone bool
	// Now replaces the network's time, which dates a Writer's transitions and payments, for tests.
	Now func() time.Time
	// Dial replaces the TCP dialer. TLS or a sealed visit runs on top of it.
	Dial func(ctx context.Context, operator int, address string) (net.Conn, error)
	// DialUDP replaces the UDP dialer, which a sealed visit tries first. With only Dial set, the client uses no UDP.
	DialUDP func(ctx context.Context, operator int, address string) (net.Conn, error)
}

// A Conn is one user's connection to the network. It is safe for concurrent use.
type Conn struct {
	Net  *format.Network
	Pool *link.Pool
	Via  bool
	// FakeNow is Options.Now.
	FakeNow func() time.Time

	ReconcileAlone bool

	OnPosted func(api.Posted)
	Answers  mailbox.LastAnswers
	Wrote    atomic.Bool
	Signs    signsLeft

	mu    sync.Mutex
	roots map[format.Hash][]format.Leaf // of the highest root returned, by account
}

// MayHaveWritten reports whether the client has signed a transition, or begun to replace a key.
// After that, an outage that ends a call such as Receive, HandOver or Recover leaves its effect in doubt.
func (c *Conn) MayHaveWritten() bool { return c.Wrote.Load() }

// New returns a client. It dials nothing until it is used.
func New(network *format.Network, token format.Token, options Options) (*Conn, error) {
	if options.Timeout < 0 || options.ResendEvery < 0 {
		return nil, api.Invalid(errors.New("a timeout or an interval is negative"))
	}
	if key := options.Holder; key != nil && token.Bound() && key.Wallet() == token.Holder {
		options.Holder = new(key.First()) // a recovered wallet keeps its token
	}
	if token.Bound() && (options.Holder == nil || options.Holder.Address() != token.Holder) {
		return nil, api.Invalid(fmt.Errorf("the access token works only with the key of %v", token.Holder))
	}
	for _, operator := range options.Via {
		if operator < 0 || operator >= len(network.Operators) {
			return nil, api.Invalid(fmt.Errorf("there is no operator %d: they are numbered 0 to %d", operator, len(network.Operators)-1))
		}
	}
	var operators []int
	for i := range network.Operators {
		if len(options.Via) == 0 || slices.Contains(options.Via, i) {
			operators = append(operators, i)
		}
	}
	config := pool.Config{
		Network: network, Operators: link.Spread(operators, options.Holder),
		Timeout: cmp.Or(options.Timeout, defaultTimeout), ResendEvery: options.ResendEvery, Resends: options.Resends, OnBusy: options.OnBusy,
	}
	c := &Conn{Net: network, Via: len(options.Via) > 0, FakeNow: options.Now, OnPosted: options.OnPosted}
	c.ReconcileAlone = options.ReconcileAlone
	hooks := link.Hooks{Dial: options.Dial, DialUDP: options.DialUDP, OnSent: options.OnSent}
	c.Pool = link.New(config, link.Access{Token: token, Holder: options.Holder}, hooks)
	if options.Holder != nil {
		c.Remember(options.State, *options.Holder)
		if options.Memory != nil {
			c.Pool.Remember(options.Holder.Address(), options.Memory)
		}
	}
	if c.Pool.HasPass() { // so an earlier client has checked this token
		return c, nil
	}
	if err := token.Verify(network); err != nil {
		c.Close()
		return nil, api.Invalid(err)
	}
	return c, nil
}

// Load is New for a network file and a token file.
func Load(networkFile, tokenFile string, options Options) (*Conn, error) {
	network, err := api.LoadNetwork(networkFile)
	if err != nil {
		return nil, err
	}
	token, err := api.LoadToken(tokenFile)
	if err != nil {
		return nil, err
	}
	return New(network, token, options)
}

// Network returns the client's network.
func (c *Conn) Network() *format.Network { return c.Net }

// Connect dials now, and a spare operator too, so that the first call does not wait. It is optional.
func (c *Conn) Connect(ctx context.Context) error { return c.Pool.Connect(ctx) }

// Refresh asks every operator for the network's handovers, so that Network has the present keys. Calls
// that verify proofs learn them by themselves. It fails only if no operator answers.
func (c *Conn) Refresh(ctx context.Context) error {
	var failures []error
	for _, operator := range c.Status(ctx).Operators {
		if operator.Err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("operator %d: %w", operator.Operator, operator.Err))
	}
	return errors.Join(failures...)
}

// Close drops the connections. Open calls end with ErrClosed; writes among them are in doubt.
func (c *Conn) Close() { c.Pool.Close() }

// OpenStore opens the part of a state folder that belongs to this network, key and role.
func (c *Conn) OpenStore(ctx context.Context, state string, key format.Key, role string) (statestore.Store, error) {
	if state == "" {
		return statestore.InMemory(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Pool.Timeout)
	defer cancel()
	return statestore.Open(ctx, c.StorePath(state, key, role))
}

func (c *Conn) StorePath(state string, key format.Key, role string) string {
	return filepath.Join(state, c.Net.ID.String()[:16], key.Address().String(), role)
}
