package writer

import (
	"errors"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A route is the one operator that a writer calls. Turning to another costs a
// change of term, and means sending the whole pipeline again, in order.
type route struct {
	operator  int
	picked    bool // it may be sent to; otherwise the pool is asked first
	failures  int  // since the last commit or claim
	notBefore time.Time
	lastSent  time.Time // of any transition, to any operator
	waiter    pool.Waiter

	waits time.Duration // at the operator, or that it asks for, as of the last look at the pool
	took  time.Duration // to commit the last transition
	pace  pace

	turnedAway time.Time     // when a transition was last told "busy"
	turn       time.Duration // from the last transition's first attempt to its commit
}

// Operator returns the operator that the writer calls, or pool.None.
func (m *Machine) Operator() int { return m.route.operator }

// turnsAreLong reports whether the operators are so busy that a transition's turn takes much of a payment's time.
func (m *Machine) turnsAreLong() bool {
	return m.since(m.route.turnedAway) < m.Timeout && m.route.turn > m.longTurn()
}

// longTurn is the time of which two are more than tooLate leaves a payment.
func (m *Machine) longTurn() time.Duration { return m.Timeout / 4 }

// pickRoute picks an operator if it is time to. If there is none yet, it returns how soon to try again.
func (m *Machine) pickRoute(p *pool.Pool) time.Duration {
	r := &m.route
	if r.notBefore.After(m.Now) {
		return r.notBefore.Sub(m.Now)
	}
	operator, wait := p.Pick(r.operator, &r.waiter)
	if operator == pool.None {
		if hopeless, err := p.Trouble(); hopeless {
			m.host.Later(func() { m.Stop(err) })
		}
		return wait
	}
	if operator != r.operator {
		m.unsend(0)
	}
	r.operator, r.picked = operator, true
	return 0
}

// routeFailed has the next request wait for the pool to pick again, and after repeated failures for a pause too.
func (m *Machine) routeFailed(action retry.Action) {
	r := &m.route
	r.picked = false
	if action == retry.Hold { // the pool keeps the time
		return
	}
	r.failures++
	if action != retry.Leave || r.failures > 1 {
		r.notBefore = m.Now.Add(retry.Backoff(m.random, r.failures))
	}
}

// blame turns an answer that is not to be believed into a failure.
func (m *Machine) blame(a *pool.Attempt, fault error) pool.Answer {
	answer := pool.Answer{Action: retry.Leave}
	m.host.Operators(func(p *pool.Pool) { answer.Failure = p.Blame(a.Operator, fault) })
	return answer
}

// problemOf returns why an attempt was declined, or an InDoubt if it may have been admitted.
func problemOf(answer pool.Answer) *wire.Problem {
	if problem, answered := errors.AsType[*wire.Problem](answer.Failure); answered {
		return problem
	}
	return &wire.Problem{Reason: wire.InDoubt}
}
