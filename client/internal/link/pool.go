// Package link is a client's view of the operators: which to dial, which to
// trust with a request now, and when to turn to another. journal/hedging.md has the reasons.
package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Why a request ended without an answer.
var (
	ErrUnreachable = errors.New("no operator answered")
	ErrTimeout     = errors.New("out of time")
	ErrClosed      = errors.New("the client or writer is closed")
)

// None stands for no operator.
const None = -1

// A Set of operators has bit i for operator i.
type Set uint32

// Has reports whether the operator is in the set.
func (s Set) Has(operator int) bool { return s>>operator&1 == 1 }

// Config is what a Pool needs to know.
type Config struct {
	Network     *format.Network
	Token       format.Token
	Operators   []int // in order of preference
	Timeout     time.Duration
	ResendEvery time.Duration
	Resends     int
	Dial        func(ctx context.Context, operator int, address string) (net.Conn, error)
}

// A Waker waits for an operator to become usable.
type Waker interface{ Wake() }

// A Pool holds one client's connections. It is safe for concurrent use.
type Pool struct {
	Config
	life context.Context
	end  context.CancelFunc

	mu       sync.Mutex // never held while calling out
	peers    []*peer    // in order of preference
	waiting  map[Waker]struct{}
	pace     pace
	races    races
	lastID   uint64
	nextTidy time.Time
	lone     bool // keeps no spare connection
	reposts  reposts
	blamed   error // the last failed attempt
	blamedAt time.Time
}

var nextHome atomic.Uint32

func init() { nextHome.Store(rand.Uint32() >> 1) }

// Spread puts operators in an order of preference. First choices take turns
// within a process, and the rest are random, so that a lost operator's clients scatter.
func Spread(operators []int) []int {
	order := slices.Clone(operators)
	home := int(nextHome.Add(1) % uint32(len(order)))
	order[0], order[home] = order[home], order[0]
	rest := order[1:]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return order
}

// New returns a pool that has dialled nothing yet.
func New(config Config) *Pool { return newPool(context.Background(), config) }

func newPool(parent context.Context, config Config) *Pool {
	p := &Pool{Config: config, waiting: map[Waker]struct{}{}, pace: pace{hedges: firstHedges}}
	p.life, p.end = context.WithCancel(parent)
	for _, operator := range config.Operators {
		p.peers = append(p.peers, &peer{operator: operator, seed: rand.IntN(1 << 20)})
	}
	context.AfterFunc(p.life, func() { p.change(func() {}) })
	return p
}

// Aside returns a pool with connections of its own to these operators, and no spare. It closes with p.
func (p *Pool) Aside(operators ...int) *Pool {
	config := p.Config
	config.Operators = operators
	aside := newPool(p.life, config)
	aside.lone = true
	aside.pace.mean = max(p.Patience(), bulkPace) // it makes no writes to learn from
	return aside
}

// Close drops the connections, and ends all that is open with ErrClosed.
func (p *Pool) Close() { p.end() }

// Life ends when the pool is closed.
func (p *Pool) Life() context.Context { return p.life }

func (p *Pool) peer(operator int) *peer { return p.peers[slices.Index(p.Operators, operator)] }

// change makes a change that may let waiters go on, and wakes them.
func (p *Pool) change(do func()) {
	p.mu.Lock()
	do()
	var waiting map[Waker]struct{}
	if len(p.waiting) > 0 {
		waiting, p.waiting = p.waiting, map[Waker]struct{}{}
	}
	p.mu.Unlock()
	for w := range waiting {
		w.Wake()
	}
}

// Send queues a request for an operator from Pick, and reports whether it did.
// It then calls hear with each reply, or with nil if the connection is lost first.
func (p *Pool) Send(operator int, key *format.Key, body codec.Value, hear func(codec.Value)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peer(operator)
	if peer.conn == nil || p.life.Err() != nil {
		return false
	}
	peer.used = time.Now()
	p.lastID++
	return peer.conn.enqueue(p.lastID, key, body, hear)
}

// Connect waits for one operator, and then dials a spare in the background.
func (p *Pool) Connect(ctx context.Context) error {
	_, _, err := Do[*wire.Pong](ctx, p, Call{Body: &wire.Ping{}}, nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tidy(time.Now())
	return err
}

// Trouble explains why no operator can be reached. It is hopeless if the operators refuse this client.
func (p *Pool) Trouble() (hopeless bool, err error) {
	if p.life.Err() != nil {
		return true, ErrClosed
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	err = ErrUnreachable
	refusals := 0
	for _, peer := range p.peers {
		problem, refused := errors.AsType[*wire.Problem](peer.err)
		refused = refused && final(problem)
		if refused {
			refusals++
		}
		if refused || peer.err != nil && err == ErrUnreachable {
			err = fmt.Errorf("%w: operator %d: %w", ErrUnreachable, peer.operator, peer.err)
		}
	}
	return refusals > len(p.peers)/2, err
}

// Explain returns the likeliest reason that requests are not getting through.
func (p *Pool) Explain() error {
	hopeless, err := p.Trouble()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !hopeless && time.Since(p.blamedAt) < p.Timeout {
		err = p.blamed
	}
	if hopeless {
		return err
	}
	return timeout{err}
}
