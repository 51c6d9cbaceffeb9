package client

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Each transition costs every node about as much as 20 notes, so under load a
// writer spaces them out. The first after a pause never waits.
const (
	payEvery     = 5 * time.Millisecond
	maxPayEvery  = 50 * time.Millisecond
	consumeEvery = 80 * time.Millisecond
)

// commitTimes tells queueing from distance: the fastest commit shows the distance.
type commitTimes struct{ fastest, usual time.Duration }

func (c *commitTimes) observe(took time.Duration) {
	if c.fastest == 0 {
		c.fastest, c.usual = took, took
	}
	c.fastest = min(took, c.fastest+(took-c.fastest)/1024) // it drifts up, in case the route has changed
	c.usual += (took - c.usual) / 4
}

// spacing grows with the queueing, so that busy operators get fewer and larger transitions.
func (c *commitTimes) spacing() time.Duration {
	return min(max(2*(c.usual-c.fastest), payEvery), maxPayEvery)
}

// tip returns the newest transition, committed or not.
func (w *Writer) tip() *Event {
	if n := len(w.pipeline); n > 0 {
		return w.pipeline[n-1].Event
	}
	head, _ := w.book.head()
	return head
}

// build starts the next write if one is due: a transition, refusals, or both.
func (w *Writer) build(now time.Time) time.Duration {
	var next *pending
	tip, wait := w.tip(), w.due(now)
	if wait <= 0 {
		next, wait = w.draft(now, tip), payEvery
	}
	if next == nil && len(w.till.refusals) == 0 {
		return wait
	}
	refusals, edits := w.takeUnstored()
	account := w.account
	w.storing, w.storingNotes = true, next != nil && next.receives()
	go func() {
		err := w.store(next, tip, account, edits)
		w.post(func() {
			w.storing, w.storingNotes = false, false
			w.stored(refusals, err)
			if next != nil {
				w.enqueue(next, err)
			}
		})
	}()
	return never
}

func (w *Writer) enqueue(p *pending, failure error) {
	for i, payment := range p.payments {
		payment.NoteID = p.Paid[i].NoteID
		if failure != nil { // it may be on the disk all the same
			w.till.tell(payment, inDoubt(payment.NoteID, failure))
		}
	}
	if failure == nil {
		w.pipeline = append(w.pipeline, p)
	}
}

// due returns how long until the next transition should be made.
func (w *Writer) due(now time.Time) time.Duration {
	if !w.writable() || len(w.pipeline) == wire.MaxPipeline || w.till.hearingOut {
		return never
	}
	wait := w.untilRelease(now)
	if queued := len(w.till.queue); queued > 0 {
		wait = min(wait, w.commits.spacing()-now.Sub(w.lastPaid))
		if queued >= min(w.options.MaxNotes, format.MaxOutputs) && len(w.till.full) == 0 {
			return 0
		}
	}
	switch waiting, urgent := w.intake.waiting(w.options.MaxNotes); {
	case w.mustWrite(now), waiting && w.roomForNotes() && urgent:
		return 0
	case waiting && w.roomForNotes():
		return min(wait, consumeEvery-now.Sub(w.lastMade))
	}
	return wait
}

func (w *Writer) roomForNotes() bool {
	weight := 0
	for _, p := range w.pipeline {
		weight += p.weight
	}
	return weight < 4*intakeWeight && w.closing.IsZero()
}

// draft books the next transition's notes and payments, or returns nil if it would be empty.
func (w *Writer) draft(now time.Time, tip *Event) *pending {
	d := w.beginDraft(now, tip)
	p := &pending{Event: d.Event, signed: new(format.Transition), made: now, lowDisks: d.lowDisks, statesPolicy: w.duties.policyDue}
	if w.roomForNotes() {
		d.Received = slices.Grow(d.Received, min(w.options.MaxNotes, w.intake.waitingCount()))
		p.signed.Sources, p.weight = w.intake.take(w.options.MaxNotes, d.consume)
	}
	unsure := false
	if len(w.till.queue) > 0 {
		w.lastPaid = now
		unsure = w.draftPayments(now, d, p)
	}
	if d.err != nil {
		w.halt(d.err)
		w.till.queue = append(p.payments, w.till.queue...)
		return nil
	}
	if len(p.Received)+len(p.Paid)+len(p.Relayed) == 0 && !w.mustWrite(now) {
		if unsure && len(w.pipeline) == 0 { // no commit is coming to show that the claim stands
			w.claim.held, w.claim.probing = false, true
		}
		return nil
	}
	w.lastMade = now
	w.endDraft(now, d)
	return p
}

// draftPayments reports whether an overdraft was left waiting, since a newer writer may have paid it.
func (w *Writer) draftPayments(now time.Time, d *draft, p *pending) (unsure bool) {
	t, room := &w.till, true
	maps.DeleteFunc(t.full, func(_ Address, until time.Time) bool { return now.After(until) })
	t.queue = slices.DeleteFunc(t.queue, func(next *payment) bool {
		if _, full := t.full[next.To]; full || !room || len(p.payments) == w.options.MaxNotes {
			return false
		}
		var err error
		room, err = d.pay(next.Outgoing)
		switch {
		case !room:
			return false
		case err == nil:
			p.payments = append(p.payments, next)
		case len(next.waiters) > 0 && !w.sure(next):
			unsure = true
			return false
		default:
			w.refuse(next, err)
		}
		return true
	})
	return unsure
}

// takeUnstored returns what the next write must hold.
func (w *Writer) takeUnstored() (refusals []*payment, edits []statestore.Edit) {
	refusals, edits, w.till.refusals, w.unstored = w.till.refusals, w.unstored, nil, nil
	for _, p := range refusals {
		if p.ID != "" && p.refusal.Outcome == Refused {
			e := entry{fingerprint: p.fingerprint, note: p.NoteID, reason: p.refusal.reason()}
			edits = append(edits, put(idPrefix+p.ID, e.code))
		}
	}
	return refusals, edits
}

// stored reports the refusals of a finished write. A failed one stops the writer.
func (w *Writer) stored(refusals []*payment, err error) {
	if err != nil {
		w.halt(err)
	}
	for _, p := range refusals {
		if err != nil {
			p.refusal = inDoubt(p.NoteID, err)
		} else {
			delete(w.till.byID, p.ID) // even if in doubt, since it leaves the till
		}
		w.till.tell(p, p.refusal)
	}
}

// store signs a draft, if there is one, and writes it with the edits. It runs outside the loop.
func (w *Writer) store(p *pending, tip *Event, account *Account, edits []statestore.Edit) error {
	if p != nil {
		if err := w.sign(p, tip, account); err != nil {
			return err
		}
		if w.options.OnSign != nil {
			w.options.OnSign(p.Event)
		}
		edits = append(edits, putPending(p)...)
	}
	if w.crashed.Load() {
		return ErrClosed
	}
	return w.book.write(edits...)
}
