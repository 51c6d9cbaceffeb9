package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// Why a request ended without an answer.
var (
	ErrUnreachable = errors.New("no operator answered")
	ErrBusy        = errors.New("busy, try again later")
	ErrTimeout     = errors.New("out of time")
	ErrClosed      = errors.New("the client or writer is closed")
)

var errQueued = fmt.Errorf("%w: it waited behind other requests, at an operator or in this program", ErrBusy)

// timeout marks the last failure of a request that ran out of time as ErrTimeout.
type timeout struct{ error }

func (t timeout) Unwrap() []error { return []error{t.error, ErrTimeout} }

// Trouble explains why no operator takes requests. It is hopeless if the operators refuse this client.
func (p *Pool) Trouble() (hopeless bool, err error) { return p.troubleSince(p.Now.Add(-p.Timeout / 2)) }

// troubleSince is Trouble for a request that has waited since then. What held it up may have passed by now.
func (p *Pool) troubleSince(began time.Time) (hopeless bool, err error) {
	if p.closed {
		return true, ErrClosed
	}
	err = ErrUnreachable
	refusals := 0
	var busy error
	for _, o := range p.operators {
		problem, answered := errors.AsType[*wire.Problem](o.err)
		refused := answered && retry.Decide(retry.Situation{Failure: problem}) == retry.Stop
		if refused {
			refusals++
		}
		if refused || o.err != nil && err == ErrUnreachable {
			err = fmt.Errorf("%w: operator %d: %w", ErrUnreachable, o.number, o.err)
		}
		if answered && saysBusy(problem) {
			busy = fmt.Errorf("%w: operator %d: %w", ErrBusy, o.number, problem)
		} else if o.busy() && o.ready() {
			busy = fmt.Errorf("%w: operator %d", ErrBusy, o.number)
		}
	}
	hadQueue := func(o *operator) bool { return o.hadQueue(began) }
	outage := p.declinedAt.After(began.Add(-p.Timeout / 2))
	if busy == nil && !outage && slices.ContainsFunc(p.operators, hadQueue) {
		busy = errQueued
	}
	if refusals == 0 && busy != nil {
		return false, busy
	}
	return refusals > len(p.operators)/2, err
}

// hadQueue reports whether requests have most likely spent the time since began in a queue for this operator.
// That can happen before it has said "busy", and in the client's own process.
func (o *operator) hadQueue(began time.Time) bool {
	p, c := o.pool, o.conn
	ownDelay := p.ownDelay()
	if c == nil || p.since(c.heard) > p.Timeout/2+ownDelay { // the client's own delay does not explain this silence
		return false
	}
	moved := func(g gate) bool { return g.served.After(began) || g.busyUntil.After(began) }
	return ownDelay > 0 || c.load[notesClass] > batchNotes || c.calls >= wire.MaxOpen/2 || slices.ContainsFunc(o.gates[:], moved)
}

// ownDelay is how long an answer may wait to be read in a client that is short of CPU, or 0 if it is not.
func (p *Pool) ownDelay() time.Duration {
	if p.since(p.starvedAt) > p.Timeout {
		return 0
	}
	return p.starvedFor
}

// Explain returns the likeliest reason that requests are not getting through.
func (p *Pool) Explain() error {
	hopeless, err := p.Trouble()
	if hopeless {
		return err
	}
	saidBusy := errors.Is(err, ErrBusy) && err != errQueued
	if p.since(p.blamedAt) < p.Timeout && !saidBusy {
		err = p.blamed
	}
	return timeout{err}
}
