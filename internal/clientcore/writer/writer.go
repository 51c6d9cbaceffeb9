// Package writer makes the decisions of a chain's one writer, as a state machine with no sockets,
// disks, clocks or goroutines. It knows nothing of what a transition holds: its Host books,
// signs and stores those. The client library and the simulator both run it.
//
//	writer.go    the Host, and one turn
//	claim.go     fencing other writers, and catching up with what they wrote
//	presume.go   a wallet's first write, which does without that
//	route.go     the operator that the writer calls
//	pipeline.go  sending transitions until they commit, and dropping those that cannot
//	window.go    how much of that may be in flight
//	build.go     when the next transition is made, and which payments it takes
//	spacing.go   how long payments gather for it
//	payments.go  open payments and their deadlines
//	refusal.go   when a payment may be refused, and not left in doubt
//
// A host makes one call at a time, and sets Now before it. After any calls it calls Step,
// and calls Step again when the time that this returns has passed.
package writer

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
)

// Never is how soon a writer with nothing to do wants its next Step.
const Never = time.Hour

// A Host gives a Machine its operators, its storage and the contents of its transitions.
// The Machine calls these methods from within its own, and none may wait for the network.
type Host interface {
	// Operators makes one call of the client's pool.
	Operators(func(*pool.Pool))
	// Later runs a job as a call of the Machine, followed by Step. The pool's callbacks call it.
	Later(job func())
	// Stopped says that the writer will write no more.
	Stopped(cause error)

	// Head returns the last transition that the writer knows to be committed.
	Head() format.Leaf
	// Recall returns the stored outcome of an idempotency key that is not open.
	// If the folder has refused the key and the chain has not, it sets Declined instead.
	Recall(*Payment) (result Result, known bool)
	// Inherited is Recall for the keys that a catch-up has found paid by other writers.
	Inherited(*Payment) (result Result, known bool)
	// Checked reports whether Inherited is sure to know the payment's key, if the chain has paid it.
	// A host that has skipped a part of the chain must first search that, and then call Searched.
	Checked(*Payment) bool

	// MayPresume reports whether the chain may be a lone one, and the host can build on a head that may be stale.
	MayPresume() bool
	// Peek starts to read a lone chain as one operator has it, and sets Head, Foreign and Found. It ends with a call of Peeked.
	Peek(*CatchUp)
	// Read starts to read what other writers have added to the chain. It ends with a call of CaughtUp.
	Read(*CatchUp)
	// Rebuild stores what Read found, with these refusals, and makes its last transition the Head.
	Rebuild(c *CatchUp, refusals []*Payment) error
	// Claimed says that the claim holds, or is presumed to. With unchanged, it was only renewed, and nothing was dropped or found.
	Claimed(c *CatchUp, unchanged bool)

	// Due returns how long until the host wants a transition for its own reasons, such as notes to consume.
	Due() time.Duration
	// KnowsTime reports whether the host can date a transition. If not, it finds out the time, and then calls Later.
	KnowsTime() bool
	// Draft begins the next transition, with as much of that work as HostRoom allows.
	Draft() Draft
	// Store starts to sign t, which may be nil, and to make it durable with the refusals. It calls Signed, and then Stored.
	// Writes must reach the disk in order, and none after one that failed.
	Store(t *Transition, refusals []*Payment)
	// Committed says that t is the new Head.
	Committed(t *Transition)
	// Dropped says that these have left the pipeline, and can never commit. The first may have been Rejected.
	Dropped([]*Transition)
}

// Config is what a Machine needs to know.
type Config struct {
	Network     *format.Network
	Key         format.Key
	Timeout     time.Duration // of a payment
	MaxPayments int           // in one transition
	PrivateIDs  bool          // no other writer is given the same idempotency keys
	Unchecked   bool          // the host may have lost some keys, and finds them only when it has Read
	Joins       bool          // it may begin a desk's chain, for which low disks keep room
	Began       time.Time     // from when its claim ranks; zero means from when it first claims

	// ReadAhead, if set, starts to read what a takeover would, before the first claim fences anyone.
	// It ends with a call of Peeked(false).
	ReadAhead func()
}

// A Machine is one writer of one chain.
type Machine struct {
	Config
	Now time.Time

	host   Host
	random *rand.Rand
	err    error

	claim    claimState
	route    route
	pipeline []*Transition // signed, in order, from the head on
	payments openPayments
	writes   []*write // under way, oldest first
	lastPaid time.Time

	moments     moment
	confirmedAt moment    // no other writer had claimed the chain by then
	checkedFor  uint64    // the last recovery after which the host has Read
	disksFull   time.Time // when the operators last said so
	progress    time.Time // of the last commit, or step of a catch-up or of a slow upload
	closing     time.Time // when Close was called
}

// New returns a writer that has sent nothing. It takes over the transitions that the last process stored and left unsettled.
func New(config Config, host Host, random *rand.Rand, left []*Transition) *Machine {
	m := &Machine{Config: config, host: host, random: random, pipeline: left}
	m.route = route{operator: pool.None}
	m.route.waiter.Wake = func() { host.Later(func() {}) }
	m.payments.byID = map[string]*Payment{}
	for _, t := range left {
		t.doubt = true
		for _, p := range t.Payments {
			m.payments.track(p)
		}
	}
	return m
}

// Step does all that is due, and returns how soon to call it again.
func (m *Machine) Step() time.Duration {
	wait := Never
	if len(m.writes) == 0 { // these change the pipeline's end, which a write under way builds on
		m.adopt()
		m.stopPresuming()
		m.dropBeaten()
		m.dropRejected()
		if m.expiring() {
			// A transition gets its try first. Under a steady run of deadlines, each would otherwise be dropped as soon as it is signed.
			m.sendPipeline()
		}
		wait = m.expire()
	}
	if len(m.writes) == 0 || m.mayOverlap() {
		wait = min(wait, m.build())
	}
	if len(m.writes) == 0 {
		m.beginClaim()
		if m.claim.phase == caughtUp { // it presumes its folder's head
			wait = 0
		}
	}
	if m.Closing() {
		wait = min(wait, pool.Grace/4)
	}
	return min(wait, m.sendClaim(), m.sendPipeline())
}

func (m *Machine) since(t time.Time) time.Duration { return m.Now.Sub(t) }

// A moment orders the writer's own acts, whatever the clock says.
type moment uint64

func (m *Machine) moment() moment {
	m.moments++
	return m.moments
}

// Stop ends all writing. Open payments get their answers as soon as those are known.
func (m *Machine) Stop(cause error) {
	if m.err == nil {
		m.err, m.payments.nextExpiry = cause, m.Now
		m.host.Stopped(cause)
	}
}

// Err returns why the writer has stopped, or nil.
func (m *Machine) Err() error { return m.err }

// Close takes no further payment. The open ones go on until the writer is Finished.
func (m *Machine) Close() {
	if !m.Closing() {
		m.closing = m.Now
	}
}

// Closing reports whether Close was called.
func (m *Machine) Closing() bool { return !m.closing.IsZero() }

// Finished reports whether a closed writer has no more to do. Transitions in flight get a moment to commit.
func (m *Machine) Finished() bool {
	flying := len(m.pipeline) > 0 && m.Writable() && m.route.failures == 0 && m.since(m.closing) < pool.Grace
	return m.Closing() && len(m.writes) == 0 && m.payments.waiters == 0 && !flying
}

// Progress returns when the writer last committed, claimed or got a part of a transition through.
// A catch-up counts for as long as it lasts, since each of its reads fails by itself once nothing comes.
func (m *Machine) Progress() time.Time {
	if m.claim.phase == reading || m.claim.phase == caughtUp {
		return m.Now
	}
	return m.progress
}
