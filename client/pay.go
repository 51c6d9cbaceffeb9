package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/link"
)

// A payment lasts from Pay until it is saved or refused.
type payment struct {
	Outgoing
	fingerprint Hash
	asked       time.Time // when a caller last asked for it
	deadline    time.Time // zero while it is in doubt and nobody waits
	waiters     []func(Result)
	refusal     Result // decided, and not yet stored
}

// A till holds the open payments. Each is in the queue, in refusals, in the write under way, or in the pipeline.
type till struct {
	byID       map[string]*payment
	queue      []*payment
	refusals   []*payment
	waiters    int
	nextExpiry time.Time // no deadline is earlier; zero if there is none
	hearingOut bool      // an expired payment may yet be refused, if no new attempt is made
	full       map[Address]time.Time
}

// Pay debits the partition and pays a note, in a transition shared with other
// payments. The same id, the idempotency key, pays once; "" keeps no key. The
// chain carries its keys, so they outlive the state
// folder, and a writer that cannot rule out another folder's payment answers
// InDoubt in place of Refused. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused.
func (w *Writer) Pay(ctx context.Context, id string, p Payment) (Result, error) {
	results := make(chan Result, 1)
	if ctx.Err() == nil {
		w.PayAsync(id, p, func(r Result) { results <- r })
	}
	select {
	case r := <-results:
		return r.pair()
	case <-ctx.Done():
		return inDoubt(NoteID{}, context.Cause(ctx)).pair()
	}
}

// PayAsync is Pay that returns at once. It calls done once, from any goroutine; done must not block.
func (w *Writer) PayAsync(id string, p Payment, done func(Result)) {
	check := p.Check
	if w.options.Opaque {
		check = p.checkContent
	}
	if err := errors.Join(check(), checkID(id)); err != nil {
		done(refused(NoteID{}, err))
		return
	}
	p.Memo = bytes.Clone(p.Memo)
	next := &payment{Outgoing: Outgoing{ID: id, Payment: p}}
	if id != "" {
		next.fingerprint = p.fingerprint(w.client.net)
	}
	if !w.post(func() { w.admit(next, done) }) {
		done(tooLate(id))
	}
}

// tooLate is the result of a payment to a closed writer, which cannot look its key up.
func tooLate(id string) Result {
	if id == "" {
		return refused(NoteID{}, ErrClosed)
	}
	return inDoubt(NoteID{}, ErrClosed)
}

func (w *Writer) admit(p *payment, done func(Result)) {
	if !w.closing.IsZero() || w.crashed.Load() {
		done(tooLate(p.ID))
		return
	}
	if open := w.till.byID[p.ID]; open != nil && open.fingerprint != p.fingerprint {
		done(keyReused(p.ID))
		return
	} else if open != nil {
		p = open
	} else if result, known := w.recall(p); known {
		done(result)
		return
	} else {
		w.till.track(p)
		w.till.queue = append(w.till.queue, p)
	}
	p.waiters, p.asked = append(p.waiters, done), time.Now()
	w.till.waiters++
	w.claim.wanted = true
	w.renew(p)
}

// recall returns the stored outcome of a key that is not open.
func (w *Writer) recall(p *payment) (result Result, known bool) {
	result, known = w.recallInherited(p)
	if known || p.ID == "" {
		return result, known
	}
	var e entry
	switch found, err := get(w.book.store, idPrefix+p.ID, e.code); {
	case err != nil:
		return inDoubt(NoteID{}, err), true
	case !found:
		return result, false
	case e.fingerprint != p.fingerprint:
		return keyReused(p.ID), true
	case e.number == 0:
		return refusedBefore(e.note, e.reason), true
	}
	return Result{Outcome: Saved, NoteID: e.note, Number: e.number}, true
}

func (t *till) track(p *payment) {
	if t.byID == nil {
		t.byID = map[string]*payment{}
	}
	if p.ID != "" {
		t.byID[p.ID] = p
	}
}

func (w *Writer) renew(p *payment) {
	p.deadline = time.Now().Add(w.client.pool.Timeout)
	w.till.expireBy(w.deadlineOf(p))
}

// deadlineOf is now for all that a stopped writer holds.
func (w *Writer) deadlineOf(p *payment) time.Time {
	if now := time.Now(); w.Err() != nil && p.deadline.After(now) {
		p.deadline = now
	}
	return p.deadline
}

func (t *till) expireBy(when time.Time) {
	if t.nextExpiry.IsZero() || when.Before(t.nextExpiry) {
		t.nextExpiry = when
	}
}

// recoverPayments reopens the payments of the transitions that the last process left.
func (w *Writer) recoverPayments() error {
	for _, p := range w.pipeline {
		p.doubt = true
		for i, paid := range p.Paid {
			if paid.Memo == nil && w.options.Opaque {
				paid.Memo = p.signed.Outputs[i].Sealed
			}
			var e entry
			if _, err := get(w.book.store, idPrefix+paid.ID, e.code); err != nil {
				return err
			}
			p.payments = append(p.payments, &payment{Outgoing: paid, fingerprint: e.fingerprint})
			w.till.track(p.payments[i])
		}
	}
	return nil
}

// tell answers those who wait for a payment. In doubt, it stays open.
func (t *till) tell(p *payment, result Result) {
	for _, done := range p.waiters {
		done(result)
	}
	t.waiters -= len(p.waiters)
	p.waiters, p.deadline = nil, (time.Time{})
	if result.Outcome != InDoubt {
		delete(t.byID, p.ID)
	}
}

// expire ends the waits that are out of time.
func (w *Writer) expire(now time.Time) time.Duration {
	t := &w.till
	if !t.nextExpiry.IsZero() && !now.Before(t.nextExpiry) {
		cause := cmp.Or(w.Err(), w.client.pool.Explain())
		t.nextExpiry, t.hearingOut = time.Time{}, false
		w.expireSigned(cause)
		t.queue = slices.DeleteFunc(t.queue, func(p *payment) bool {
			expired := w.expired(p)
			if expired {
				w.refuse(p, cause)
			}
			return expired
		})
	}
	if t.nextExpiry.IsZero() {
		return never
	}
	return t.nextExpiry.Sub(now)
}

// expired reports whether p is out of time, and otherwise schedules the next look.
func (w *Writer) expired(p *payment) bool {
	deadline := w.deadlineOf(p)
	if time.Now().Before(deadline) {
		w.till.expireBy(deadline)
		return false
	}
	return !deadline.IsZero()
}

// expireSigned handles the pipeline. A payment there can be refused only if no
// operator may hold its transition, or one that it descends from.
func (w *Writer) expireSigned(cause error) {
	unheld, hopeful := -1, false
	for i, p := range w.pipeline {
		if p.unheld() && unheld < 0 {
			unheld = i
		}
		hopeful = hopeful || !p.doubt
		for _, payment := range p.payments {
			switch {
			case !w.expired(payment):
			case unheld >= 0:
				w.drop(unheld, nil)
				return
			case (hopeful || w.Err() != nil) && time.Since(payment.deadline) < link.Grace:
				w.till.hearingOut = true
				w.till.expireBy(time.Now().Add(10 * time.Millisecond))
			default:
				w.till.tell(payment, inDoubt(payment.NoteID, cause))
			}
		}
	}
}

// abandonPayments answers whoever still waits when the loop ends.
func (w *Writer) abandonPayments() {
	open := slices.Concat(w.till.queue, w.till.refusals)
	for _, p := range w.pipeline {
		open = append(open, p.payments...)
	}
	for _, p := range open {
		w.till.tell(p, inDoubt(p.NoteID, ErrClosed))
	}
}
