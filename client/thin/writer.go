package thin

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

var errForeign = errors.New("another program has written this chain, and a thin writer cannot read it")

// A Treasury is what all thin clients of a run share.
type Treasury struct {
	Account *format.Account
	// MaxNotes caps the notes that a transition consumes, and those that it pays. 0 means the protocol's limits.
	MaxNotes int

	// None of these may block, or call a thin client.
	OnSign   func(t *format.Transition, consumed []*format.Note) // before it is first sent
	OnCommit func(*format.Transition)
	OnOrder  func(n *format.Note, began time.Time, outcome client.Outcome) // for each try
}

func (t *Treasury) homeOf(wallet format.Address) format.Address {
	return slip.WalletOf(wallet).Home(t.Account.Tellers.Addresses)
}

// A Chain is what one key's writers know, which real ones keep in a state folder. It has one Writer at a time.
type Chain struct {
	treasury *Treasury
	key      format.Key
	member   bool
	teller   bool
	public   format.Public // that each transition must state again
	marked   time.Time     // when a desk last moved its bookmark

	head   *writer.Transition   // the last that is known to be committed, with only its header
	number atomic.Uint64        // of head
	left   []*writer.Transition // unsettled when the last writer ended
}

// Chain returns the state of a chain that has not begun.
func (t *Treasury) Chain(key format.Key) *Chain {
	self := key.Address()
	return &Chain{treasury: t, key: key, member: t.Account.Index(self) >= 0, teller: t.Account.IsTeller(self)}
}

// Adopt takes a member's chain as real writers have left it. No real writer can go on from a thin one.
func (c *Chain) Adopt(ctx context.Context, through *client.Client) error {
	conn := remote.ConnOf(through)
	head, public, err := conn.LastPublic(ctx, c.key)
	if err == nil && head.Number > 0 {
		c.head = &writer.Transition{Signed: &format.Transition{Header: head}, Hash: head.Hash(conn.Net)}
		c.public = format.Public{Custody: public.Custody, Roster: public.Roster}
	}
	return err
}

// A Writer is one start of the program of a desk, a teller or a wallet. It is safe for concurrent use.
type Writer struct {
	chain *Chain
	pool  *link.Pool

	jobsMu sync.Mutex
	jobs   []func()

	mu       sync.Mutex // held through a turn, and guards the rest and the chain
	core     *writer.Machine
	intake   intake
	timer    *time.Timer
	waiters  []waiter
	lastMade time.Time
	signed   bool // the machine is yet to hear that its last Store is done
	ended    bool
}

type waiter struct {
	holds func() bool
	done  chan error
}

// Open starts a writer, which sends nothing until it is used.
func (c *Chain) Open(through *client.Client) *Writer {
	w := &Writer{chain: c, pool: remote.ConnOf(through).Pool}
	config := writer.Config{
		Network: w.pool.Network, Key: c.key, Timeout: w.pool.Timeout, MaxPayments: c.treasury.maxNotes(),
	}
	w.core = writer.New(config, host{w}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), c.left)
	w.timer = time.AfterFunc(writer.Never, w.step)
	return w
}

func (t *Treasury) maxNotes() int {
	return min(cmp.Or(t.MaxNotes, format.MaxConsumed), format.MaxConsumed)
}

// later runs a job in a turn, without waiting for that. A writer has no goroutine between its turns.
func (w *Writer) later(job func()) {
	w.jobsMu.Lock()
	defer w.jobsMu.Unlock()
	w.jobs = append(w.jobs, job)
	if len(w.jobs) == 1 {
		go w.step()
	}
}

func (w *Writer) step() { w.turn(func() {}) }

// turn runs a job and those that wait, and then all that the machine has to do.
func (w *Writer) turn(job func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.core.Now = time.Now()
	w.jobsMu.Lock()
	jobs := w.jobs
	w.jobs = nil
	w.jobsMu.Unlock()
	for _, earlier := range jobs {
		earlier()
	}
	job()
	if !w.ended {
		wait := w.core.Step()
		for ; w.signed; wait = w.core.Step() {
			w.signed = false
			w.core.Signed()
			w.core.Stored(nil)
		}
		if wait < writer.Never {
			w.timer.Reset(wait)
		} else { // a timer for each idle wallet would slow all the others
			w.timer.Stop()
		}
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool {
		err := w.core.Err()
		over := err != nil || waiting.holds()
		if over {
			waiting.done <- err
		}
		return over
	})
}

// await returns once a test holds at the end of a turn, or the writer has stopped.
func (w *Writer) await(ctx context.Context, holds func() bool) error {
	done := make(chan error, 1)
	w.turn(func() { w.waiters = append(w.waiters, waiter{holds, done}) })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		w.turn(func() {
			w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool { return waiting.done == done })
		})
		return context.Cause(ctx)
	}
}

// Claim returns once the writer holds its chain, and a member's is bound to the account.
func (w *Writer) Claim(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, w.pool.Timeout, link.ErrTimeout)
	defer cancel()
	w.turn(w.core.Claim)
	return w.await(ctx, func() bool { return w.core.Confirmed() && (!w.chain.member || w.chain.head != nil) })
}

// PayAsync pays a desk, or a wallet through its teller, and calls done once.
// A thin payment has no id, so that is ignored.
func (w *Writer) PayAsync(_ string, p client.Payment, done func(client.Result)) {
	g, to, treasury := gistFor(transfer, NewRef(), &p), p.To, w.chain.treasury
	if !w.chain.member {
		g.kind, g.wallet = unbacked, w.chain.key.Address()
	} else if treasury.Account.Index(to) < 0 {
		g.kind, g.wallet, to = payout, to, treasury.homeOf(to)
	}
	w.later(func() {
		w.core.Pay(&writer.Payment{Content: &g, To: to, Bytes: g.memo}, func(r writer.Result) {
			result := api.ResultOf(r)
			result.Ref = g.Ref
			done(result)
		})
	})
}

// Err returns why the writer has stopped, or nil.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.core.Err()
}

// Close lets the open payments end, and stops the writer.
func (w *Writer) Close() error {
	defer w.Crash()
	w.turn(w.core.Close)
	return w.await(w.pool.Life(), w.core.Finished)
}

// Crash stops the writer at once. The chain's next one settles what is in flight.
func (w *Writer) Crash() {
	w.turn(func() {
		if w.ended {
			return
		}
		w.ended, w.chain.left = true, nil
		for _, t := range w.core.Pipeline() {
			w.chain.left = append(w.chain.left, &writer.Transition{Signed: t.Signed, Hash: t.Hash})
		}
		w.timer.Stop()
		w.core.Close()
		w.core.Stop(link.ErrClosed)
		w.core.Abandon()
	})
}

// A host is a Writer as its machine sees it.
type host struct{ *Writer }

func (w host) Operators(call func(*pool.Pool)) { w.pool.With(call) }

func (w host) Later(job func()) {
	w.later(func() {
		if !w.ended {
			job()
		}
	})
}

func (w host) Stopped(error) { w.intake.endPass() }

func (w host) Head() format.Leaf {
	if head := w.chain.head; head != nil {
		return format.Leaf{Number: head.Signed.Number, Hash: head.Hash}
	}
	return format.Leaf{}
}

// KnowsTime is true, since nothing reads the dates of a thin chain.
func (host) KnowsTime() bool { return true }

// Thin payments have no ids.

func (host) Recall(*writer.Payment) (writer.Result, bool)    { return writer.Result{}, false }
func (host) Inherited(*writer.Payment) (writer.Result, bool) { return writer.Result{}, false }
func (host) Checked(*writer.Payment) bool                    { return true }

// The Chain knows all that was ever written, so there is nothing to read.

func (w host) MayPresume() bool                               { return !w.chain.member }
func (w host) Peek(*writer.CatchUp)                           { w.Later(func() { w.core.Peeked(true) }) }
func (host) Rebuild(*writer.CatchUp, []*writer.Payment) error { return errForeign }

func (w host) Read(c *writer.CatchUp) {
	var err error
	if c.Foreign {
		err = errForeign
	}
	w.Later(func() { w.core.CaughtUp(err) })
}

func (w host) Claimed(_ *writer.CatchUp, unchanged bool) {
	if !unchanged {
		w.restartIntake()
	}
}

func (w host) Committed(t *writer.Transition) {
	w.chain.head = &writer.Transition{Signed: &format.Transition{Header: t.Signed.Header}, Hash: t.Hash}
	w.chain.number.Store(t.Signed.Number)
	w.intake.committed(t.Signed)
	w.chain.treasury.OnCommit(t.Signed)
}

// Dropped has the notes fetched again. A thin writer has no way round a full mailbox or disk, so those stop it.
func (w host) Dropped(dropped []*writer.Transition) {
	if problem := dropped[0].Rejected; problem != nil && problem.Reason != wire.UnknownNote {
		w.core.Stop(problem)
	} else {
		w.restartIntake()
	}
}
