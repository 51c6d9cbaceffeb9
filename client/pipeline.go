package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// fullPause is how long payments to a full recipient stay out of transitions.
const fullPause = 500 * time.Millisecond

var errBeaten = errors.New("another writer's transition was committed in its place")

// A pending is a transition that is not known to be committed.
type pending struct {
	*Event
	signed   *format.Transition
	payments []*payment
	weight   int       // of its notes
	made     time.Time // zero if an earlier process made it

	lowDisks     bool // it was kept small
	statesPolicy bool

	round    int // of the route, when it was last sent
	sent     time.Time
	open     int  // attempts not yet answered
	doubt    bool // an attempt may have been admitted
	beaten   bool
	rejected *wire.Problem // about its content
}

// unheld reports whether no operator can ever commit it, unless it is sent again.
func (p *pending) unheld() bool { return p.open == 0 && !p.doubt }

// A route is the one operator that the pipeline goes to. Turning to another
// costs a change of term, and means sending all of it again, in order: a new round.
type route struct {
	operator  int
	round     int
	active    bool
	failures  int // since the last commit
	notBefore time.Time
}

type writerWaker struct{ *Writer }

func (w writerWaker) Wake() { w.post(nil) }

// carry sends what the current round lacks, and leaves an operator that has gone quiet.
func (w *Writer) carry(now time.Time) time.Duration {
	r, pool := &w.route, w.client.pool
	if len(w.pipeline) == 0 || !w.writable() {
		r.active = false
		return never
	}
	patience := pool.Patience()
	if first := w.pipeline[0]; r.active && first.round == r.round {
		age := min(now.Sub(first.sent), now.Sub(w.progress))
		if age > link.Overdue(patience) {
			pool.Blame(r.operator, fmt.Errorf("operator %d did not commit in time", r.operator))
			r.active = false
		} else if age >= patience/2 && !pool.Alive(r.operator, patience/2) {
			r.active = false
		}
	}
	if !r.active {
		if now.Before(r.notBefore) {
			return r.notBefore.Sub(now)
		}
		if !w.beginRound() {
			return patience / 4
		}
	}
	for _, p := range w.pipeline {
		if p.round != r.round && r.active {
			w.submit(now, p)
		}
	}
	return patience / 4
}

func (w *Writer) beginRound() bool {
	if w.till.hearingOut || slices.ContainsFunc(w.pipeline, func(p *pending) bool { return p.beaten || p.rejected != nil }) {
		return false
	}
	operator := w.client.pool.Pick(w.route.operator, 0, writerWaker{w})
	if operator == link.None {
		return false
	}
	w.route.operator, w.route.active = operator, true
	w.route.round++
	return true
}

// A submission is one attempt to commit a transition.
type submission struct {
	*pending
	claim    format.Claim
	operator int
	round    int
	sent     time.Time
}

func (w *Writer) submit(now time.Time, p *pending) {
	s := submission{p, w.claim.Claim, w.route.operator, w.route.round, now}
	if !w.client.pool.Send(s.operator, &w.key, &wire.Submit{Claim: s.claim, Transition: p.signed}, func(reply codec.Value) {
		w.post(func() { w.answered(s, reply) })
	}) {
		w.route.active = false
		return
	}
	p.round, p.sent = s.round, now
	p.open++
}

func (w *Writer) answered(s submission, reply codec.Value) {
	if w.crashed.Load() {
		return
	}
	stretch, ok := reply.(*Stretch)
	current := s.round == w.route.round
	if !slices.Contains(w.pipeline, s.pending) { // settled by another answer
		if ok && current {
			w.client.pool.Served(s.operator, time.Since(s.sent))
		}
		return
	}
	failure := errors.New("it answered for another transition")
	if !ok {
		failure = link.Failure(reply)
	} else if err := stretch.Verify(w.client.net, w.key.Address()); err != nil {
		failure = err
	} else if stretch.Headers[0].Number == s.Number {
		w.learn(stretch.Headers)
		if current {
			w.commits.observe(time.Since(s.sent))
			w.client.pool.Served(s.operator, time.Since(s.sent))
		}
		return
	}
	if s.claim == w.claim.Claim {
		w.failed(s, fmt.Errorf("operator %d: %w", s.operator, failure))
	}
}

func (w *Writer) failed(s submission, failure error) {
	s.open--
	problem, declined := errors.AsType[*wire.Problem](failure)
	if !declined || problem.Reason == wire.InDoubt {
		s.doubt, problem = true, &wire.Problem{Reason: wire.InDoubt}
	}
	switch problem.Reason {
	case wire.Fenced:
		if problem.Claim.Compare(s.claim) > 0 {
			w.halt(ErrFenced)
		}
	case wire.Invalid, wire.Denied:
		w.halt(failure)
	case wire.Spent, wire.UnknownNote, wire.RecipientFull, wire.DiskFull:
		s.rejected = problem
	}
	r := &w.route
	follows := problem.Reason == wire.Gap && s.pending != w.pipeline[0] // the fault is with one before it
	atOnce := !follows && w.client.pool.Blame(s.operator, failure)
	if s.round != r.round || !r.active {
		return
	}
	r.active = false
	r.failures++
	if !atOnce || r.failures > 1 {
		r.notBefore = time.Now().Add(link.Backoff(r.failures))
	}
	if problem.Reason == wire.Gap && !follows && r.failures > 2 {
		w.claim.held = false
	}
}

// learn compares committed headers with the pipeline.
func (w *Writer) learn(headers []Header) {
	for i := range headers {
		h := &headers[i]
		at := slices.IndexFunc(w.pipeline, func(p *pending) bool { return p.Number == h.Number })
		switch {
		case at < 0:
		case w.pipeline[at].Hash == h.Hash(w.client.net):
			w.commit(at + 1)
		default:
			w.pipeline[at].beaten, w.route.active = true, false
			if w.pipeline[at].Previous == h.Previous {
				w.commit(at)
			}
			return
		}
	}
}

// commit settles the first n of the pipeline.
func (w *Writer) commit(n int) {
	for _, p := range w.pipeline[:n] {
		w.intake.committed(p.Number, p.signed.Consumed)
		w.announce(p.Event)
		for _, payment := range p.payments {
			w.till.tell(payment, Result{Outcome: Saved, NoteID: payment.NoteID, Number: p.Number})
		}
		if p.made.After(w.honoured) {
			w.honoured = p.made
		}
		w.route.failures, w.progress = 0, time.Now()
	}
	w.pipeline = slices.Delete(w.pipeline, 0, n)
}

func (w *Writer) announce(e *Event) {
	if w.options.OnCommit != nil {
		w.options.OnCommit(e)
	}
	w.book.advance(e)
}

func (w *Writer) dropBeaten() {
	i := slices.IndexFunc(w.pipeline, func(p *pending) bool { return p.beaten })
	if i >= 0 {
		w.claim.held = false
		w.drop(i, errBeaten) // the winner may have made the same payments
	}
}

// weed takes out the transitions that cannot commit as they are.
func (w *Writer) weed(now time.Time) {
	w.dropBeaten()
	i := slices.IndexFunc(w.pipeline, func(p *pending) bool { return p.rejected != nil })
	if i < 0 || !w.writable() {
		return
	}
	p := w.pipeline[i]
	if !p.unheld() { // another operator may still commit it, and only a new claim rules that out
		w.claim.held = false
		return
	}
	if p.rejected.Reason == wire.Spent {
		w.intake.committed(p.Number, p.rejected.Notes)
	}
	w.avoid(now, p)
	w.drop(i, nil)
}

// drop forgets the pipeline from index i on, which can never commit. Its notes
// are fetched again. Its payments go back in the queue, or are refused for cause.
// One that is awaited, and has a key, always goes back: the next claim tells if it was paid.
func (w *Writer) drop(i int, cause error) {
	var again []*payment
	notes := false
	for _, p := range w.pipeline[i:] {
		w.unstored = append(w.unstored, deletePending(p)...)
		notes = notes || len(p.Received) > 0
		for _, payment := range p.payments {
			if cause == nil || payment.ID != "" && len(payment.waiters) > 0 {
				again = append(again, payment)
			} else {
				w.refuse(payment, cause)
			}
		}
	}
	w.pipeline = slices.Delete(w.pipeline, i, len(w.pipeline))
	for _, p := range again {
		if p.deadline.IsZero() {
			w.renew(p)
		}
	}
	w.till.queue = append(again, w.till.queue...)
	w.reviewDuties()
	if notes {
		w.restartIntake()
	}
}
