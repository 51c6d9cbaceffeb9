// Package pool is a client's view of the operators, as a state machine with no sockets,
// clocks or goroutines. It picks and dials operators, and carries each request from one
// to another as package retry says, until it is done or out of time.
//
//	pool.go      what its driver must do, and the timers
//	conn.go      one connection: its requests, replies and signs of life
//	operator.go  what is known of one operator
//	pick.go      which operator to use, and when to dial
//	sockets.go   how many sockets a client holds, and which gives way
//	visitor.go   the dials that a short-lived client does without
//	diary.go     what a wallet's next pool should know: the lost operators, and the usual wait
//	attempt.go   one request at one operator, and what its fate teaches
//	grant.go     what an operator says of its queues, and which operators to prefer
//	gate.go      holding requests back, to keep within a grant
//	retrier.go   one request's attempts
//	call.go      requests with one reply
//	send.go      direct notes, and whether one is refused or in doubt
//	race.go      finding a faster operator
//	trouble.go   why requests fail
//
// A driver makes one call at a time. Before each it sets Now. After each it calls Step,
// and calls Step again at the time that this returns. Callbacks run inside these calls.
package pool

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
)

// None stands for no operator.
const None = -1

// A set of operators has bit i for operator i.
type set uint32

func (s set) has(operator int) bool { return s>>operator&1 == 1 }

// Config is what a Pool needs to know.
type Config struct {
	Network     *format.Network
	Operators   []int // in order of preference
	Timeout     time.Duration
	ResendEvery time.Duration
	Resends     int
	OnBusy      func(format.Address) // may be nil; is told whose request met a busy operator
	Diary       Diary                // nil unless it is a wallet's

	// Bulk is for a pool that only drains a backlog. It keeps no spare connection, and
	// is slow to leave an operator, since a drain would start again from the front.
	Bulk bool
}

// A Pool holds one client's connections and open requests.
type Pool struct {
	Config
	Now time.Time

	// Sockets, unless it is 0, is the most that the process can spare for this client.
	Sockets int

	dial      func(*Conn) Socket
	random    *rand.Rand
	operators []*operator // in order of preference
	conns     []*Conn     // every one that holds a socket
	retriers  map[*retrier]struct{}
	waiting   []*Waiter
	timers    timers
	serial    uint64 // of requests and timers
	closed    bool
	opened    bool // it has had a connection
	writes    bool // it has sent a write, or is about to
	visit
	crowd

	hedges    float64 // the budget
	lastDial  time.Time
	usualWait time.Duration // from Expect
	evicted   int           // sockets closed to make room, since a dial last succeeded
	nextTidy  time.Time
	races     races
	reposts   reposts
	blamed    error // the last failed attempt
	blamedAt  time.Time

	declined   error
	declinedAt time.Time // when an operator last said that it cannot serve; a later "busy" or a saved note voids that
	cutOffAt   time.Time // when one last said that it reaches no majority
	queuedAt   time.Time // when an operator last served a request, or told of a queue

	waryUntil [classes]time.Time // after a "busy" that no grant explains
}

// New returns a pool that has dialled nothing yet. It calls dial to start a connection,
// and the driver then tells the Conn what becomes of it, but never from within dial.
func New(config Config, random *rand.Rand, dial func(*Conn) Socket) *Pool {
	p := &Pool{Config: config, dial: dial, random: random, retriers: map[*retrier]struct{}{}, hedges: firstHedges}
	for _, number := range config.Operators {
		p.operators = append(p.operators, newOperator(p, number))
	}
	return p
}

// Close drops the connections, and ends all that is open with ErrClosed.
func (p *Pool) Close() {
	p.closed = true
	for r := range p.retriers {
		r.giveUp(ErrClosed)
	}
	for len(p.conns) > 0 {
		p.conns[0].Closed(ErrClosed)
	}
	p.wakeAll()
}

// Connected reports whether the pool holds any socket.
func (p *Pool) Connected() bool { return len(p.conns) > 0 }

func (p *Pool) operator(number int) *operator {
	return p.operators[slices.Index(p.Operators, number)]
}

// minority is how many operators may be down.
func (p *Pool) minority() int { return len(p.Network.Operators) - p.Network.Majority() }

func (p *Pool) since(t time.Time) time.Duration { return p.Now.Sub(t) }

func (p *Pool) jitter(d time.Duration) time.Duration { return retry.Jitter(p.random, d) }

// A Waiter is told once when an operator may have become usable.
type Waiter struct {
	Wake   func()
	listed bool
}

func (p *Pool) await(w *Waiter) {
	if !w.listed {
		w.listed = true
		p.waiting = append(p.waiting, w)
	}
}

func (p *Pool) wakeAll() {
	waiting := p.waiting
	p.waiting = nil
	for _, w := range waiting {
		w.listed = false
		w.Wake()
	}
}

// Step does all that is due. It returns when more will be, or zero if nothing waits for a time.
func (p *Pool) Step() time.Time {
	for len(p.timers) > 0 {
		t := p.timers[0]
		if t.at.After(p.Now) {
			return t.at
		}
		p.cancel(t)
		t.fire()
	}
	return time.Time{}
}

type timer struct {
	fire   func()
	at     time.Time
	serial uint64 // orders the timers of one moment
	place  int    // in the heap, from 1; 0 if it is not set
}

func (p *Pool) after(wait time.Duration, t *timer) {
	p.serial++
	t.at, t.serial = p.Now.Add(wait), p.serial
	if t.place == 0 {
		heap.Push(&p.timers, t)
	} else {
		heap.Fix(&p.timers, t.place-1)
	}
}

func (p *Pool) cancel(t *timer) {
	if t.place != 0 {
		heap.Remove(&p.timers, t.place-1)
	}
}

// timers implements heap.Interface.
type timers []*timer

func (h timers) Len() int { return len(h) }

func (h timers) Less(i, j int) bool {
	order := h[i].at.Compare(h[j].at)
	return order < 0 || order == 0 && h[i].serial < h[j].serial
}

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timers) Push(t any) {
	*h = append(*h, t.(*timer))
	t.(*timer).place = len(*h)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.place = 0
	*h = slices.Delete(*h, last, last+1)
	return t
}
