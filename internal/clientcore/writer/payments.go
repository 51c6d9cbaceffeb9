package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A writer takes no further payment while this much is open.
const (
	MaxOpenPayments = 1 << 17
	MaxOpenBytes    = 64 << 20
)

// expiryStep spaces out the searches for payments that are out of time, since each looks at all.
const expiryStep = 10 * time.Millisecond

// ErrKeyReused is the cause for a payment that differs from the first under its key.
var ErrKeyReused = errors.New("the idempotency key was already used for a different payment")

var (
	errFull   = fmt.Errorf("%w: the writer has too many payments open, and has not taken this one", pool.ErrBusy)
	errQueued = fmt.Errorf("%w: the writer did not get to the payment in time", pool.ErrBusy)

	errClosingID = fmt.Errorf("%w: a cancel of this id is under way", pool.ErrBusy)
)

// An Outcome is how a payment ended.
type Outcome uint8

// The three outcomes.
const (
	InDoubt Outcome = iota
	Saved
	Refused
)

// A Result is the answer to one request for a payment.
type Result struct {
	Outcome Outcome
	NoteID  format.NoteID // zero if no note was made
	Number  uint64        // of the transition that holds a saved payment
	Cause   error         // nil if and only if it is saved
	Earlier bool          // it was saved before this request, as the host has found
}

// KeyReused is the result of a payment whose key belongs to another. It leaves the key as it was.
func KeyReused(id string) Result {
	return Result{Outcome: Refused, Cause: fmt.Errorf("%w: %q", ErrKeyReused, id)}
}

// NotTaken is the result of a payment that a writer did not take. Another may have paid its key, and that stays open.
func NotTaken(id string, cause error) Result {
	if id == "" {
		return Result{Outcome: Refused, Cause: cause}
	}
	return Result{Outcome: InDoubt, Cause: cause}
}

// A Payment lasts from Pay until it is saved or refused.
type Payment struct {
	Content any         // the host's
	ID      string      // the idempotency key, or ""
	Terms   format.Hash // the same for a repeat, and for no other payment
	To      format.Address
	AlsoTo  []format.Address // the further recipients of a batch
	Bytes   int
	NoteID  format.NoteID // in the transition that last held it
	Refusal Result        // decided, and told once it is stored

	Fixed    bool  // its caller cannot choose another key, so nothing closes this one
	Derived  bool  // nor can this one's, so no delay closes it. A verdict still does, by a transition
	Declined error // why it must not be paid; it is refused once the operators hold that
	Aside    bool  // they hold it beside a chain that has not begun

	MayBeOrder bool // a teller may have paid its key, unless that is Reserved

	Reserved bool // for the host: its key can go to nothing outside the chain
	Searched bool // and that part of the chain which the host has skipped was searched for it
	Familiar bool // the host has probably paid its key long ago, and must search for that
	Recalled bool // and its result is the one that Recall gave

	// Roster is for the host: how its read of the account's members stands, which must begin after this was asked for.
	Roster struct {
		Since         time.Time // its first try
		Reading, Read bool
	}

	asked    moment    // when a caller last asked for it
	deadline time.Time // zero while it is in doubt and nobody waits
	waiters  []func(Result)

	postponed bool // it has waited for room at its recipient
}

// Each open payment is in the queue, in refusals, in the write under way, or in the pipeline.
type openPayments struct {
	byID     map[string]*Payment
	queue    []*Payment
	refusals []*Payment

	count, bytes int
	waiters      int
	nextExpiry   time.Time // no deadline is much earlier; zero if there is none
	hearingOut   bool      // an expired payment may yet be refused, if no new attempt is made
	postponed    map[format.Address]postponement
}

// Pay takes a request for a payment, and calls done once.
func (m *Machine) Pay(p *Payment, done func(Result)) {
	open := &m.payments
	earlier := open.byID[p.ID]
	switch {
	case m.Closing():
		done(NotTaken(p.ID, pool.ErrClosed))
		return
	case earlier != nil && earlier.Terms == keyed.AnyTerms: // whose result may be that of any payment
		done(NotTaken(p.ID, errClosingID))
		return
	case earlier != nil && earlier.Terms != p.Terms:
		done(KeyReused(p.ID))
		return
	case earlier != nil:
		p = earlier
	default:
		if result, ended := m.admit(p); ended {
			done(result)
			return
		}
	}
	p.waiters, p.asked = append(p.waiters, done), m.moment()
	open.waiters++
	m.wantFor(p)
	if len(p.waiters) == 1 { // repeats share the first caller's deadline, or they could put its answer off for ever
		m.renew(p)
	}
}

// IsOpen reports whether a payment under this idempotency key is neither saved nor refused yet.
func (m *Machine) IsOpen(id string) bool { return m.payments.byID[id] != nil }

// admit queues a payment that is not open, unless its result is known at once.
func (m *Machine) admit(p *Payment) (result Result, ended bool) {
	open := &m.payments
	if p.ID != "" {
		result, ended = m.host.Recall(p)
	}
	if ended {
		return result, true
	}
	if open.count >= MaxOpenPayments || open.bytes >= MaxOpenBytes {
		return NotTaken(p.ID, errFull), true
	}
	open.track(p)
	open.queue = append(open.queue, p)
	return result, false
}

// Withdraw ends a payment with the host's result, if it is still queued. That leaves its key as it was.
func (m *Machine) Withdraw(p *Payment, result Result) {
	open := &m.payments
	if at := slices.Index(open.queue, p); at >= 0 {
		open.queue = slices.Delete(open.queue, at, at+1)
		open.end(p, result)
	}
}

// WithdrawIDs is Withdraw for the payments under some keys, but for those that a second caller waits for.
func (m *Machine) WithdrawIDs(ids map[string]bool, result Result) {
	open := &m.payments
	open.queue = slices.DeleteFunc(open.queue, func(p *Payment) bool {
		withdrawn := ids[p.ID] && len(p.waiters) == 1
		if withdrawn {
			open.end(p, result)
		}
		return withdrawn
	})
}

func (open *openPayments) track(p *Payment) {
	open.count++
	open.bytes += p.Bytes
	if p.ID != "" {
		open.byID[p.ID] = p
	}
}

// tell answers those who wait for a payment, which stays open.
func (open *openPayments) tell(p *Payment, result Result) {
	for _, done := range p.waiters {
		done(result)
	}
	open.waiters -= len(p.waiters)
	p.waiters, p.deadline = nil, time.Time{}
}

// end is tell for a payment that the writer now forgets.
func (open *openPayments) end(p *Payment, result Result) {
	open.count--
	open.bytes -= p.Bytes
	delete(open.byID, p.ID)
	open.tell(p, result)
}

// Searched says that the host has searched the whole chain for the keys of these payments.
func (m *Machine) Searched(payments []*Payment) {
	for _, p := range payments {
		if m.payments.byID[p.ID] != p {
			continue
		}
		if result, known := m.host.Inherited(p); known {
			m.Withdraw(p, result)
		} else {
			p.Searched, p.Familiar = true, false
		}
	}
	m.Unblocked()
}

// settleInherited answers the open payments that a catch-up found to be made already.
func (m *Machine) settleInherited() {
	open := &m.payments
	settle := func(p *Payment) bool {
		if p.ID == "" {
			return false
		}
		result, known := m.host.Inherited(p)
		if known {
			open.end(p, result)
		}
		return known
	}
	open.queue, open.refusals = slices.DeleteFunc(open.queue, settle), slices.DeleteFunc(open.refusals, settle)
}

func (m *Machine) renew(p *Payment) {
	p.deadline = m.Now.Add(m.Timeout)
	m.payments.expireBy(m.deadlineOf(p))
}

// deadlineOf is now for all that a stopped writer holds.
func (m *Machine) deadlineOf(p *Payment) time.Time {
	if m.err != nil && p.deadline.After(m.Now) {
		p.deadline = m.Now
	}
	return p.deadline
}

func (open *openPayments) expireBy(when time.Time) {
	if open.nextExpiry.IsZero() || when.Before(open.nextExpiry) {
		open.nextExpiry = when
	}
}

// expiring reports whether a payment may be out of time.
func (m *Machine) expiring() bool {
	return !m.payments.nextExpiry.IsZero() && !m.Now.Before(m.payments.nextExpiry)
}

// expire ends the waits that are out of time, and returns how soon more will be.
func (m *Machine) expire() time.Duration {
	open := &m.payments
	if m.expiring() {
		cause := m.whyLate()
		open.nextExpiry, open.hearingOut = time.Time{}, false
		m.expireSigned(cause)
		open.queue = slices.DeleteFunc(open.queue, func(p *Payment) bool {
			return m.expired(p) && m.giveUp(p, cause)
		})
	}
	if open.nextExpiry.IsZero() {
		return Never
	}
	return open.nextExpiry.Sub(m.Now)
}

// whyLate returns the likeliest reason that a payment is out of time.
func (m *Machine) whyLate() (cause error) {
	if m.err != nil {
		return m.err
	}
	m.host.Operators(func(p *pool.Pool) { cause = p.Explain() })
	moving := m.Writable() && m.route.failures == 0 && m.since(m.progress) < m.Timeout/2
	if moving && len(m.payments.postponed) == 0 {
		return errQueued
	}
	return cause
}

// expired reports whether p is out of time, and otherwise schedules the next look.
func (m *Machine) expired(p *Payment) bool {
	deadline := m.deadlineOf(p)
	if left := deadline.Sub(m.Now); left > 0 {
		m.payments.expireBy(m.Now.Add(max(left, expiryStep)))
		return false
	}
	return !deadline.IsZero()
}

// tooLate reports whether a queued payment would run out of time before its transition commits.
// Once signed it could only end in doubt, and would hold up the payments behind it meanwhile.
func (m *Machine) tooLate(p *Payment) bool {
	return !p.deadline.IsZero() && p.deadline.Sub(m.Now) < min(2*m.route.took, m.Timeout/2)
}

// givesWay reports whether a queued payment is to let newer ones go first. In an overload a desk's turn can take
// most of a timeout. If the oldest went first, each would run out of time once signed, and the desk would save none.
func (m *Machine) givesWay(p *Payment, newest time.Time) bool {
	return m.turnsAreLong() && !p.deadline.IsZero() && p.deadline.Sub(m.Now) < 2*m.route.turn && newest.Sub(p.deadline) > m.Timeout/10
}

// Abandon answers whoever still waits, when the host ends without waiting for the writer to be Finished.
func (m *Machine) Abandon() {
	all := slices.Concat(m.payments.queue, m.payments.refusals)
	for _, t := range m.pipeline {
		all = append(all, t.Payments...)
	}
	for _, p := range all {
		m.payments.tell(p, Result{Outcome: InDoubt, NoteID: p.NoteID, Cause: pool.ErrClosed})
	}
}
