package pool

import (
	"errors"
	"fmt"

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

// timeout marks the last failure of a request that ran out of time as ErrTimeout.
type timeout struct{ error }

func (t timeout) Unwrap() []error { return []error{t.error, ErrTimeout} }

// Trouble explains why no operator takes requests. It is hopeless if the operators refuse this client.
func (p *Pool) Trouble() (hopeless bool, err error) {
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
	if refusals == 0 && busy != nil {
		return false, busy
	}
	return refusals > len(p.operators)/2, err
}

// Explain returns the likeliest reason that requests are not getting through.
func (p *Pool) Explain() error {
	hopeless, err := p.Trouble()
	if hopeless {
		return err
	}
	if p.since(p.blamedAt) < p.Timeout && !errors.Is(err, ErrBusy) {
		err = p.blamed
	}
	return timeout{err}
}
