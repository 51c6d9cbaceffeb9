package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Grace is how long past its deadline a write waits to hear its last attempt declined.
const Grace = wire.DeclineAfter + 300*time.Millisecond

// longestReply is how long past its deadline a read waits, while its reply is coming in.
const longestReply = wire.MaxFrame / slowestLine * time.Second

// A task is what a retrier tries to get done.
type task interface {
	// request returns what is left to ask for, and a function to call if that is sent.
	request() (body codec.Value, sent func(*Attempt))
	// take takes an answer. It ends the retrier once nothing is left.
	take(*Attempt, Answer)
	// absorb takes over the work of another task, if one request of this size can carry both.
	absorb(other task, size int) bool
	// refusable reports whether hearing the open attempts out could end in a refusal.
	refusable() bool
	// abandon ends all that is left.
	abandon(cause error)
}

// A retrier carries a task from operator to operator until it is done or out of time.
type retrier struct {
	pool    *Pool
	task    task
	kind    retry.Kind
	key     *format.Key
	prefer  int
	skip    set  // avoided by the first attempt, if that costs little
	drains  bool // it goes on reading a mailbox, where it prefers
	awaited bool // as in a wire.Send
	oneDial bool // gives up when a dial fails

	began     time.Time
	open      []*Attempt
	tried     set
	rival     int // of a race, or None
	resends   int
	failures  int
	notBefore time.Time
	cause     error // of the last failure
	heldBy    *gate
	done      bool

	timer  timer
	waiter Waiter
}

func (r *retrier) start() {
	r.began, r.rival = r.pool.Now, None
	r.timer.fire, r.waiter.Wake = r.advance, r.wake
	r.resume()
}

func (r *retrier) resume() {
	r.done = false
	r.pool.retriers[r] = struct{}{}
	r.advance()
}

// wake has the retrier look at its state again, once the pool's present call has done its work.
func (r *retrier) wake() {
	if !r.done {
		r.pool.after(0, &r.timer)
	}
}

func (r *retrier) end() {
	r.done = true
	r.pool.cancel(&r.timer)
	delete(r.pool.retriers, r)
}

func (r *retrier) giveUp(cause error) {
	if !r.done {
		r.end()
		r.task.abandon(cause)
	}
}

// timeLeft returns how long new attempts may still be made.
func (r *retrier) timeLeft() time.Duration {
	left := r.pool.Timeout - r.pool.since(r.began)
	if len(r.open) > 0 {
		left += r.kind.Held()
	}
	return left
}

func (r *retrier) expired() bool { return r.timeLeft() <= 0 }

// advance does what is due, and sets the timer.
func (r *retrier) advance() {
	p, left := r.pool, r.timeLeft()
	var wait time.Duration
	switch {
	case p.closed:
		r.giveUp(ErrClosed)
	case left > 0:
		wait = min(left, r.pursue())
	case left > -Grace && len(r.open) > 0 && r.task.refusable():
		wait = left + Grace
	case left > -longestReply && r.kind != retry.Notes && slices.ContainsFunc(r.open, r.comingIn):
		wait = Grace
	default:
		r.giveUp(timeout{r.lastCause()})
	}
	if !r.done {
		p.after(max(wait, time.Millisecond), &r.timer)
	}
}

func (r *retrier) comingIn(a *Attempt) bool { return r.pool.since(a.conn.receiving) < Grace }

func (r *retrier) lastCause() error {
	if r.heldBy != nil {
		return cmp.Or(r.heldBy.cause, r.heldBy.owner.errBusy())
	}
	hopeless, trouble := r.pool.troubleSince(r.began)
	if !hopeless && !errors.Is(trouble, ErrBusy) && r.pool.outageSince(r.began) { // an operator has answered, if not this request
		return cmp.Or(r.cause, r.pool.declined)
	}
	if r.tried == 0 && !hopeless && !errors.Is(trouble, ErrBusy) && slices.ContainsFunc(r.pool.operators, (*operator).waitedForUs) {
		return errBehind
	}
	for _, a := range r.open {
		if a.conn.heard.After(a.Sent) && !a.conn.silent() && !errors.Is(trouble, ErrBusy) {
			trouble = fmt.Errorf("%w in time: operator %d answers only pings", ErrUnreachable, a.Operator)
		}
	}
	return cmp.Or(r.cause, trouble)
}

// pursue makes an attempt if one is called for, and returns how soon to look again.
func (r *retrier) pursue() time.Duration {
	p := r.pool
	switch {
	case r.heldBy != nil:
		return r.timeLeft()
	case r.notBefore.After(p.Now):
		r.checkHopeless()
		return r.notBefore.Sub(p.Now)
	}
	open := len(r.open)
	action, wait := r.decide()
	switch action {
	case retry.Leave:
		wait = p.LookEvery()
		if !r.launch(r.inUse(), true) {
			r.checkHopeless()
		}
	case retry.Hedge:
		if r.launch(r.inUse(), false) {
			p.hedges--
		}
	case retry.Resend:
		if r.launch(r.inUse(), false) {
			r.resends++
		}
	case retry.Race:
		r.race()
	}
	if len(r.open) > open {
		_, wait = r.decide()
		return wait
	}
	if r.kind.Held() > 0 && action == retry.Wait {
		return wait
	}
	// An old request looks up less often, or a backlog of them would take all the client's CPU.
	return max(wait, min(p.since(r.began)/4, p.Timeout/16))
}

// decide asks the policy about the newest attempt.
func (r *retrier) decide() (retry.Action, time.Duration) {
	p := r.pool
	if len(r.open) == 0 {
		return retry.Leave, 0
	}
	newest := r.open[len(r.open)-1]
	s, wait := newest.situation(p.since(newest.Sent))
	s.Earlier = len(r.open) - 1
	if r.kind == retry.Notes && p.ResendEvery > 0 && r.resends < p.Resends {
		s.ResendEvery = p.ResendEvery
		wait = min(wait, p.ResendEvery/4)
	}
	if r.kind == retry.History {
		wait = min(wait, retry.RaceAfter/4)
	}
	return newest.judge(s), wait
}

// inUse returns the operators that have an open attempt, on a connection that is still theirs.
func (r *retrier) inUse() (operators set) {
	for _, a := range r.open {
		if a.conn == a.conn.owner.conn {
			operators |= 1 << a.Operator
		}
	}
	return operators
}

func (r *retrier) checkHopeless() {
	if len(r.open) > 0 {
		return
	}
	hopeless, err := r.pool.Trouble()
	if hopeless || r.crowdedOut() && errors.Is(err, ErrBusy) || r.oneDial && err != ErrUnreachable && !errors.Is(err, errQueued) {
		r.giveUp(err)
	}
}

// launch makes an attempt outside avoid. One that is needed waits at a busy operator's gate, and an extra one is not made.
func (r *retrier) launch(avoid set, needed bool) bool {
	p := r.pool
	if p.since(r.began) < reachGrace {
		avoid |= r.skip
	}
	if r.kind == retry.Await && p.resting() && p.orders && p.saved == 0 {
		p.await(&r.waiter)
		return false
	}
	if r.passesRefusedReads(avoid) {
		return r.send(p.operator(r.prefer))
	}
	o := p.pick(r.prefer, avoid, &r.waiter)
	if o == nil {
		return false
	}
	g := &o.gates[classOf(r.kind)]
	if g.passes() || r.kind == retry.Await { // which takes no part of a window
		return r.send(o)
	}
	if needed {
		g.hold(r)
	}
	return needed
}

// passesRefusedReads reports whether a mailbox's next page may ignore that its operator refuses other reads as busy.
// A node puts it far ahead of those, and a desk's routine looks at other chains would otherwise stop its intake.
func (r *retrier) passesRefusedReads(avoid set) bool {
	if !r.drains || r.tried != 0 || r.prefer == None || avoid.has(r.prefer) {
		return false
	}
	o := r.pool.operator(r.prefer)
	return r.pool.Now.Before(o.gates[readClass].busyUntil) && o.up() && !o.isUnable()
}

func (r *retrier) send(o *operator) bool {
	body, sent := r.task.request()
	a := r.pool.Send(o.number, r.key, body, r.hear)
	if a == nil {
		return false
	}
	a.began, a.awaited = r.began, r.awaited
	sent(a)
	r.open, r.skip = append(r.open, a), 0
	r.tried |= 1 << o.number
	return true
}

func (r *retrier) hear(a *Attempt, answer Answer) {
	if r.done {
		return
	}
	r.task.take(a, answer)
	if answer.Failure != nil && answer.Failure != errUnheard {
		r.failed(a.Operator, answer.Failure, answer.Action)
		if problem, declined := answer.Reply.(*wire.Problem); declined && !r.done {
			if until := r.putOff(a.conn.owner, problem.Reason); until.After(r.notBefore) {
				r.notBefore = until
			}
		}
	}
	if a.left == 0 {
		r.open = slices.DeleteFunc(r.open, func(other *Attempt) bool { return other == a })
		r.wake()
	}
}

// failed decides where and when the next attempt goes.
func (r *retrier) failed(operator int, cause error, action retry.Action) {
	p := r.pool
	r.cause = cause
	if action == retry.Hold && r.kind != retry.Await { // the gate keeps the time
		r.prefer = operator
		return
	}
	if problem, declined := errors.AsType[*wire.Problem](cause); declined && problem.Reason == wire.Behind {
		r.prefer, r.notBefore = operator, p.Now.Add(retry.BehindPause(p.random, p.since(r.began)))
		return
	}
	r.failures++
	if action != retry.Leave || r.failures > 1 {
		r.notBefore = p.Now.Add(retry.Backoff(p.random, r.failures))
	}
}
