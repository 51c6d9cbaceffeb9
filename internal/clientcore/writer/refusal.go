package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
)

// A refusal says that a payment will never take effect, and tells the caller to pay under a new idempotency key.
// Two things must hold for that. No operator may hold a transition that pays it: see expireSigned. And no other
// state folder may have paid its key. A writer may be fenced and not have heard, so it knows this only once
// a majority has honoured its claim after the request came: by a commit, or by a new claim.
//
// Another folder may also hold a signed transition for the key, which it sends when it is next opened. Only a
// transition in its place rules that out. So a writer commits one, empty if need be, before it first refuses a key.
// It does not begin a chain for that alone, since a key whose chain has begun can never join an account.
// There the other folder gives way instead: see dropFirstKeys.
//
// On a lone chain the other writer may have signed with no claim, on this writer's own head: see presume.go.
// So there the transition in its place must be newer than the request.

const disksFullFor = 3 * time.Second // after an operator said so

// sure reports whether the writer knows that no other folder had paid p when it was last asked for.
// With nobody waiting it cannot: the caller may have gone on to a standby.
func (m *Machine) sure(p *Payment) bool {
	return p.ID == "" || m.Writable() && len(p.waiters) > 0 && m.confirmedAt > p.asked && !m.mustExtend(p) && m.host.Checked(p)
}

// mustExtend reports whether another folder's transition for p could still follow the head.
func (m *Machine) mustExtend(p *Payment) bool {
	return (m.extendedAt == 0 || m.lone && m.extendedAt < p.asked) && m.host.Head().Number > 0
}

// awaitsExtension reports whether a caller waits for a key that cannot be refused until the writer has committed.
func (m *Machine) awaitsExtension() bool {
	return slices.ContainsFunc(m.payments.queue, func(p *Payment) bool { return p.ID != "" && len(p.waiters) > 0 && m.mustExtend(p) })
}

// dropFirstKeys forgets the keyed payments that an earlier process left for a chain that has still not begun.
// Another folder may have refused those keys since, with no transition to show for it. The claim has just
// ruled out that they commit, so they are paid only if they are asked for again.
func (m *Machine) dropFirstKeys() {
	unasked := func(p *Payment) bool { return p.ID != "" && len(p.waiters) == 0 }
	i := slices.IndexFunc(m.pipeline, func(t *Transition) bool { return t.made == 0 && slices.ContainsFunc(t.Payments, unasked) })
	if i >= 0 {
		m.drop(i, errBeaten) // which leaves the keys open
	}
}

// needsEmpty reports whether a transition is needed only so that a key can be refused.
// Operators with full disks would reject it, and with it the notes that are consumed after it.
func (m *Machine) needsEmpty() bool {
	return len(m.pipeline) == 0 && m.since(m.disksFull) > disksFullFor && m.awaitsExtension()
}

// refuse ends a payment that is in no live transition. Its callers hear once that is stored.
// If another folder may have paid it, they hear that it is in doubt, and its key stays open.
func (m *Machine) refuse(p *Payment, cause error) {
	switch {
	case m.sure(p):
		p.Refusal = Result{Outcome: Refused, NoteID: p.NoteID, Cause: cause}
	case m.PrivateIDs && !errors.Is(cause, ErrFenced) && !errors.Is(cause, errBeaten):
		cause = fmt.Errorf("%w; this answer is for this state folder alone, so ask any other that was given the same id", cause)
		p.Refusal = Result{Outcome: Refused, NoteID: p.NoteID, Cause: cause}
	default:
		p.Refusal = Result{Outcome: InDoubt, Cause: fmt.Errorf("%w; this writer has not paid it, and cannot tell whether another has", cause)}
	}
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
			case (hopeful || m.err != nil) && m.since(p.deadline) < pool.Grace:
				m.payments.hearingOut = true
				m.payments.expireBy(m.Now.Add(expiryStep))
			default:
				m.stopHoping(i)
				m.payments.tell(p, Result{Outcome: InDoubt, NoteID: p.NoteID, Cause: cause})
			}
		}
	}
}

// stopHoping counts the unanswered attempts up to index i as in doubt, so that they are heard out only once.
// Otherwise callers who ask again in turn would keep the writer listening to a silent operator for ever.
func (m *Machine) stopHoping(i int) {
	for _, t := range m.pipeline[:i+1] {
		t.doubt = true
	}
}
