package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Grace is how long past its deadline a write waits to hear its last attempt declined.
const Grace = wire.DeclineAfter + 300*time.Millisecond

// longPollProbe is how much silence makes a long poll ping its operator.
const longPollProbe = 400 * time.Millisecond

var errLost = errors.New("the connection was lost")

// A task is what an errand tries to get done. Its methods run under the errand's lock.
type task interface {
	// request returns what is left to ask for.
	request(a *attempt) codec.Value
	// hear takes a reply, or nil for a lost connection. It returns whether the
	// attempt is over, and what went wrong. It ends the errand once nothing is left.
	hear(a *attempt, reply codec.Value) (over bool, err error)
	// refusable reports whether hearing the open attempts out could end in a refusal.
	refusable() bool
	// giveUp ends all that is left.
	giveUp(cause error)
}

// An attempt is one request to one operator.
type attempt struct {
	operator int
	sent     time.Time
	waiting  []int // indexes of a flight's notes
	failure  error
}

// An errand carries a task from operator to operator until it is done or out of time.
type errand struct {
	pool     *Pool
	task     task
	key      *format.Key
	prefer   int
	skip     Set // avoided by the first attempt, if that costs little
	hedged   bool
	raced    bool
	longPoll bool
	oneDial  bool // gives up when a dial fails

	mu        sync.Mutex
	timer     *time.Timer
	due       time.Time // of the timer
	began     time.Time
	open      []*attempt
	tried     Set
	rival     int // of a raced errand, or None
	resends   int
	failures  int
	notBefore time.Time
	cause     error // of the last failure
	done      bool
}

func (e *errand) start() {
	e.began = time.Now()
	e.Wake()
}

// Wake implements Waker.
func (e *errand) Wake() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.advance()
}

func (e *errand) onTimer() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if late := time.Since(e.due); late >= 0 {
		ownLag.observe(late, time.Since(processStart))
	}
	e.advance()
}

func (e *errand) advance() {
	if e.done {
		return
	}
	now := time.Now()
	wait := e.step(now)
	e.due = now.Add(wait)
	switch {
	case e.done:
	case e.timer == nil:
		e.timer = time.AfterFunc(wait, e.onTimer)
	default:
		e.timer.Reset(wait)
	}
}

func (e *errand) end() {
	e.done = true
	if e.timer != nil {
		e.timer.Stop()
	}
}

func (e *errand) abort(cause error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.giveUp(cause)
}

func (e *errand) giveUp(cause error) {
	if !e.done {
		e.end()
		e.task.giveUp(cause)
	}
}

// timeout marks the last failure of an errand that ran out of time as ErrTimeout.
type timeout struct{ error }

func (t timeout) Unwrap() []error { return []error{t.error, ErrTimeout} }

func (e *errand) lastCause() error {
	_, err := e.pool.Trouble()
	return cmp.Or(e.cause, err)
}

// step does what is due, and returns how soon to look again.
func (e *errand) step(now time.Time) time.Duration {
	left := e.pool.Timeout - now.Sub(e.began)
	if e.longPoll && len(e.open) > 0 {
		left += wire.FetchWait
	}
	switch {
	case e.pool.life.Err() != nil:
		e.giveUp(ErrClosed)
	case left > 0:
		return min(left, e.pursue(now))
	case len(e.open) > 0 && left > -Grace && e.task.refusable():
		return left + Grace
	default:
		e.giveUp(timeout{e.lastCause()})
	}
	return 0
}

func (e *errand) pursue(now time.Time) time.Duration {
	patience := e.pool.Patience()
	probe := patience / 2
	if e.longPoll {
		probe = max(probe, longPollProbe)
	}
	var busy Set
	var hope *attempt // the newest at an operator that is alive
	for i, a := range e.open {
		busy |= 1 << a.operator
		// Each further operator gets four times as long: if many seem frozen, they are more likely overloaded.
		if now.Sub(a.sent) < probe<<(2*min(i, 4)) || e.pool.Alive(a.operator, probe) {
			hope = a
		}
	}
	if e.pool.ResendEvery > 0 && e.hedged {
		probe = min(probe, max(e.pool.ResendEvery/4, time.Millisecond))
	}
	if e.raced {
		probe = min(probe, raceAfter/4)
	}
	switch {
	case now.Before(e.notBefore):
		return e.notBefore.Sub(now)
	case hope == nil: // moving a note off a dead operator adds no load, so it needs no budget
		if !e.launch(now, busy) {
			e.checkHopeless()
			probe = patience / 4
		}
	default:
		e.hedge(now, hope, patience, busy)
	}
	if e.longPoll && hope != nil {
		return probe
	}
	// An old errand looks up less often, or a backlog of them would take all the client's CPU.
	return max(probe, min(now.Sub(e.began)/4, time.Second))
}

// hedge makes a further attempt if the last, at a live operator, is old enough.
func (e *errand) hedge(now time.Time, last *attempt, patience time.Duration, busy Set) {
	age := now.Sub(last.sent)
	if e.longPoll {
		age -= wire.FetchWait
	}
	doubling := len(e.open) - 1
	switch {
	case e.hedged && e.pool.ResendEvery > 0 && e.resends < e.pool.Resends && age >= e.pool.ResendEvery:
		if e.launch(now, busy) {
			e.resends++
		}
	case age >= Overdue(patience)<<doubling, e.hedged && e.pool.stalled(last.operator, age):
		e.launch(now, busy)
	case e.hedged && age >= patience<<doubling && e.pool.spendHedge(1):
		if !e.launch(now, busy) {
			e.pool.spendHedge(-1)
		}
	case e.raced:
		e.race(now)
	}
}

func (e *errand) checkHopeless() {
	if len(e.open) > 0 {
		return
	}
	if hopeless, err := e.pool.Trouble(); hopeless || e.oneDial && err != ErrUnreachable {
		e.giveUp(err)
	}
}

func (e *errand) launch(now time.Time, avoid Set) bool {
	if now.Sub(e.began) < dialGrace {
		avoid |= e.skip
	}
	operator := e.pool.Pick(e.prefer, avoid, e)
	if operator == None {
		return false
	}
	a := &attempt{operator: operator, sent: now}
	if !e.pool.Send(operator, e.key, e.task.request(a), func(reply codec.Value) { e.hear(a, reply) }) {
		return false
	}
	e.open, e.skip = append(e.open, a), 0
	e.tried |= 1 << operator
	return true
}

func (e *errand) hear(a *attempt, reply codec.Value) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.done {
		return
	}
	over, err := e.task.hear(a, reply)
	if err != nil {
		a.failure = fmt.Errorf("operator %d: %w", a.operator, err)
	}
	if !over || e.done {
		return
	}
	e.open = slices.DeleteFunc(e.open, func(b *attempt) bool { return b == a })
	if a.failure != nil {
		e.cause = a.failure
		e.failures++
		if elsewhere := e.pool.Blame(a.operator, a.failure); !elsewhere || e.failures > 1 {
			e.notBefore = time.Now().Add(Backoff(e.failures))
		}
	}
	e.advance()
}

// Blame shuns an operator if the failure was its own, and reports whether another may do better at once.
func (p *Pool) Blame(operator int, failure error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blamed, p.blamedAt = failure, time.Now()
	if problem, ok := errors.AsType[*wire.Problem](failure); ok {
		switch problem.Reason {
		case wire.RateLimited, wire.MailboxFull, wire.RecipientFull, wire.Spent:
			return false
		case wire.Overloaded:
			p.peer(operator).shun(p.blamedAt, 50*time.Millisecond)
			return false
		}
	}
	p.peer(operator).shun(p.blamedAt, time.Second)
	return true
}

// final reports whether every operator would give the same answer.
func final(problem *wire.Problem) bool {
	return problem.Reason == wire.Invalid || problem.Reason == wire.Denied || problem.Reason == wire.Fenced
}

// Failure returns the error of a reply that is not the kind hoped for.
func Failure(reply codec.Value) error {
	switch reply := reply.(type) {
	case nil:
		return errLost
	case *wire.Problem:
		return reply
	}
	return fmt.Errorf("unexpected reply %T", reply)
}
