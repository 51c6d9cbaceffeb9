package pool

import (
	"errors"
	"fmt"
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

// These are busy with no operator's saying so.
var (
	errQueued = fmt.Errorf("%w: it waited behind other requests", ErrBusy)
	errBehind = fmt.Errorf("%w, in this program, which is short of CPU", errQueued)
)

// timeout marks the last failure of a request that ran out of time as ErrTimeout.
type timeout struct{ error }

func (t timeout) Unwrap() []error { return []error{t.error, ErrTimeout} }

// turnedAway is an operator's refusal of this client. It counts as ErrUnreachable, but does not say that nobody answered.
type turnedAway struct{ error }

func (t turnedAway) Unwrap() []error { return []error{t.error, ErrUnreachable} }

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
			err = turnedAway{fmt.Errorf("operator %d: %w", o.number, o.err)}
		} else if o.err != nil && err == ErrUnreachable {
			err = fmt.Errorf("%w: operator %d: %w", ErrUnreachable, o.number, o.err)
		}
		if answered && saysBusy(problem) {
			busy = fmt.Errorf("%w: operator %d: %w", ErrBusy, o.number, problem)
		} else if o.ready() && (o.busy(notesClass) || o.busy(chainClass) || o.busy(readClass)) {
			busy = o.errBusy()
		}
	}
	if busy == nil && !p.outageSince(began) {
		busy = p.queueSince(began)
	}
	if refusals == 0 && busy != nil {
		return false, busy
	}
	return refusals > len(p.operators)/2, err
}

// outageSince reports whether an operator's last word, since about then, is that it cannot serve.
func (p *Pool) outageSince(began time.Time) bool {
	return p.declinedAt.After(began.Add(-p.Timeout / 2))
}

// queueSince returns the queue in which requests have spent the time since began, or nil if none has shown itself.
func (p *Pool) queueSince(began time.Time) error {
	running := false
	for _, c := range p.conns {
		if c.owner.dialing == c {
			running = running || c.owner.failures == 0 && p.since(c.began) < p.Timeout/2
			continue
		}
		if p.since(c.socket.Held()) <= 0 && p.since(c.heard) > heardWithin {
			return errBehind
		}
		if c.silence() > p.Timeout/2 {
			continue
		}
		running = true
		if c.heard.After(began) && tellsOfQueue(&c.owner.grant) {
			return c.owner.errBusy()
		}
		if !c.granted && c.load[notesClass] > batchNotes { // its first grant may itself be in the queue
			return errQueued
		}
	}
	if running && p.queuedAt.After(began) {
		return errQueued
	}
	return nil
}

// waitedForUs reports whether a request that was never sent would have been, had this process kept up.
// The operator is ready for it, or its ping has only just left.
func (o *operator) waitedForUs() bool {
	return o.ready() || o.up() && o.pool.since(o.conn.socket.Held()) < heardWithin
}

// Explain returns the likeliest reason that requests are not getting through.
func (p *Pool) Explain() error {
	hopeless, err := p.Trouble()
	if hopeless {
		return err
	}
	// A queue that no operator told of explains only lateness.
	explained := errors.Is(err, ErrBusy) && (!errors.Is(err, errQueued) || errors.Is(p.blamed, errLate))
	if p.since(p.blamedAt) < p.Timeout && !explained {
		err = p.blamed
	}
	return timeout{err}
}

// WhyRefused returns a cause as the reason for a refusal. Explain may have borrowed the answer to another write, which was admitted.
func WhyRefused(cause error) error {
	if problem, answered := errors.AsType[*wire.Problem](cause); answered && problem.Reason == wire.InDoubt {
		return timeout{errors.New("no operator took it, while earlier writes waited for a majority")}
	}
	return cause
}
