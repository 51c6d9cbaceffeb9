package pool

import (
	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Call is a request with one reply, that is safe to repeat.
type Call struct {
	Body    codec.Value
	Key     *format.Key
	Prefer  *int // an operator to stay with, or None
	OneDial bool // give up as soon as a dial fails
	// UnlessFull gives up once every operator has said that its disk is full, for a write that is not worth a wait for room.
	UnlessFull bool
	// Setback, if not nil, is set when a reply comes only after a failure: to the error with which the call would have timed out.
	Setback *error
}

// A Calling is a Call under way.
type Calling struct {
	retrier
	body     codec.Value
	report   func(reply codec.Value, operator int, err error)
	answered int // the operator whose reply was reported
	setback  *error

	unlessFull bool
	full       set
}

// Call starts a call. It reports the first reply that is no Problem, or else why there is none.
func (p *Pool) Call(call Call, report func(reply codec.Value, operator int, err error)) *Calling {
	c := &Calling{body: call.Body, report: report, setback: call.Setback, unlessFull: call.UnlessFull}
	c.retrier = retrier{pool: p, task: c, kind: retry.KindOf(call.Body), key: call.Key, prefer: None, oneDial: call.OneDial}
	if call.Prefer != nil {
		c.prefer = *call.Prefer
	}
	if fetch, is := call.Body.(*wire.Fetch); is {
		c.drains = fetch.Cursor.Session != 0
	}
	if c.kind == retry.History {
		c.prefer = p.Swift(c.prefer)
	}
	c.start()
	return c
}

// Reject says that the reported reply is wrong. The call goes on at another operator, and reports again.
func (c *Calling) Reject(cause error) {
	c.open = nil
	c.failed(c.answered, c.pool.Blame(c.answered, cause), retry.Leave)
	c.resume()
}

// Abort ends the call with this error, unless it has reported.
func (c *Calling) Abort(cause error) { c.giveUp(cause) }

func (c *Calling) request() (codec.Value, func(*Attempt)) { return c.body, func(*Attempt) {} }

func (c *Calling) take(a *Attempt, answer Answer) {
	switch {
	case answer.Failure == nil:
		c.answered = a.Operator
		if c.setback != nil && c.cause != nil {
			*c.setback = timeout{c.cause}
		}
		c.crown(a)
		c.end()
		c.report(answer.Reply, a.Operator, nil)
	case answer.Action == retry.Stop, c.unlessFull && c.allFull(a.Operator, answer.Reply):
		c.end()
		c.report(nil, a.Operator, answer.Reply.(error))
	}
}

// allFull takes a failed attempt's reply, and reports whether that was the last operator to say that its disk is full.
func (c *Calling) allFull(operator int, reply codec.Value) bool {
	problem, declined := reply.(*wire.Problem)
	if !declined || problem.Reason != wire.DiskFull {
		return false
	}
	c.full |= 1 << operator
	return c.full == 1<<len(c.pool.operators)-1
}

func (c *Calling) absorb(task, int) bool { return false }

func (c *Calling) refusable() bool { return c.kind == retry.Chain }

func (c *Calling) abandon(cause error) { c.report(nil, None, cause) }
