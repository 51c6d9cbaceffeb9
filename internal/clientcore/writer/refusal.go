package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/wire"
)

// A refusal says that no writer will ever make a payment, and tells the caller to pay under a new idempotency key.
// So a key is refused as it is paid: by a transition that commits. Every later writer of the chain reads that first,
// and a transition that another folder has signed for the key can no longer follow the head.
//
// A chain is not begun for that alone, since a key whose chain has begun can never join an account. There the host
// sets the refusal aside, where writers look once they have claimed. It stands if a later claim still finds no chain.
//
// A payment with no key, or with one that no other folder is given, needs neither. It is refused as soon
// as no operator can hold a transition that pays it: see expireSigned. Any other failure is in doubt.

const (
	disksFullFor   = 3 * time.Second                          // after the operators said so
	declinedWithin = wire.DeclineAfter + 200*time.Millisecond // by an operator that has no majority
)

// A Place is where a host has put the refusal of a key.
type Place uint8

// The places of a refusal.
const (
	Nowhere Place = iota // for now; the payment waits
	InDraft
	Aside // the chain has not begun, and whoever claims it from now on finds the refusal
)

// SetAside says that the host has put a payment's refusal Aside. Only a claim that follows makes it stand.
func (m *Machine) SetAside(p *Payment) { p.Aside, p.asked = true, m.moment() }

// sure reports whether the writer has held its claim since p was last asked for.
func (m *Machine) sure(p *Payment) bool { return m.Writable() && m.confirmedAt > p.asked }

// dropFirstKeys takes apart the transitions with keyed payments that an earlier process left for a chain that has
// still not begun. Another folder may have set their refusals aside since, so each must be drafted anew.
// The claim has just ruled out that they commit.
func (m *Machine) dropFirstKeys() {
	shared := func(p *Payment) bool { return p.ID != "" && (!m.PrivateIDs || len(p.waiters) == 0) }
	i := slices.IndexFunc(m.pipeline, func(t *Transition) bool { return t.made == 0 && slices.ContainsFunc(t.Payments, shared) })
	if i >= 0 {
		m.drop(i, errBeaten) // which leaves the keys open
	}
}

// disksAreFull reports whether operators would reject a transition for its refusals, and with it the notes that it consumes.
func (m *Machine) disksAreFull() bool { return m.since(m.disksFull) <= disksFullFor }

// giveUp ends a queued payment that is out of time. If only its recipient was in the way, the chain can
// still take its refusal, so it stays in the queue for that. It reports whether the payment has ended.
func (m *Machine) giveUp(p *Payment, cause error) (ended bool) {
	if p.postponed && p.Declined == nil && p.ID != "" && !p.Fixed && !p.Derived && len(p.waiters) > 0 && m.Writable() && !m.disksAreFull() {
		p.Declined = cause
		m.renew(p)
		return false
	}
	m.fail(p, cause)
	return true
}

// fail ends a payment that is in no live transition, and whose refusal the operators do not hold.
// If another folder may have paid its key, or may yet, its callers hear that it is in doubt.
func (m *Machine) fail(p *Payment, cause error) {
	rivalled := errors.Is(cause, ErrFenced) || errors.Is(cause, errBeaten)
	mayBePaid := p.Familiar || p.MayBeOrder && !p.Reserved
	if p.ID == "" || m.PrivateIDs && !mayBePaid && !p.Derived && !rivalled {
		m.refuse(p, cause)
		return
	}
	p.Refusal = Result{Outcome: InDoubt, Cause: fmt.Errorf("%w; this writer has not paid it, and cannot tell whether another has, or will", cause)}
	m.payments.refusals = append(m.payments.refusals, p)
}

// refuse ends a payment that nobody can make any more. Its callers hear once that is stored.
func (m *Machine) refuse(p *Payment, cause error) {
	p.Refusal = Result{Outcome: Refused, NoteID: p.NoteID, Cause: pool.WhyRefused(cause)}
	m.payments.refusals = append(m.payments.refusals, p)
}

func (open *openPayments) takeRefusals() []*Payment {
	refusals := open.refusals
	open.refusals = nil
	return refusals
}

// tellRefusals reports the refusals of a finished write. A failed one stops the writer.
func (m *Machine) tellRefusals(refusals []*Payment, err error) {
	if err != nil {
		m.Stop(err)
	}
	for _, p := range refusals {
		if err != nil {
			m.payments.tell(p, Result{Outcome: InDoubt, NoteID: p.NoteID, Cause: err})
		} else {
			m.payments.end(p, p.Refusal)
		}
	}
}

// expireSigned handles the payments in the pipeline that are out of time. One can be refused only
// if its transition, or one that it descends from, is unheld. While an answer may still make it so,
// the writer hears the open attempts out, and makes no new ones.
func (m *Machine) expireSigned(cause error) {
	unheld, hopeful := -1, false
	for i, t := range m.pipeline {
		if t.unheld() && unheld < 0 {
			unheld = i
		}
		hopeful = hopeful || !t.doubt
		for _, p := range t.Payments {
			switch {
			case !m.expired(p):
			case unheld >= 0:
				m.drop(unheld, nil)
				return
			case (hopeful || m.err != nil) && m.mayYetHear(p):
				m.payments.hearingOut = true
				m.payments.expireBy(m.Now.Add(expiryStep))
			default:
				m.stopHoping(i)
				m.payments.tell(p, Result{Outcome: InDoubt, NoteID: p.NoteID, Cause: cause})
			}
		}
	}
}

// mayYetHear reports whether an expired payment's attempts may still be declined in good time.
// Nothing expires while the folder is written, so after a slow sync the last of them has left well past the deadline.
func (m *Machine) mayYetHear(p *Payment) bool {
	return m.since(p.deadline) < pool.Grace || m.since(m.route.lastSent) < declinedWithin
}

// stopHoping counts the unanswered attempts up to index i as in doubt, so that they are heard out only once.
// Otherwise callers who ask again in turn would keep the writer listening to a silent operator for ever.
func (m *Machine) stopHoping(i int) {
	for _, t := range m.pipeline[:i+1] {
		t.doubt = true
	}
}
