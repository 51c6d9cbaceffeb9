// Package retry is a client's one policy for a request that is late or has failed.
// Notes, reads and transitions all go through Decide. journal/hedging.md has the reasons.
package retry

import (
	"errors"
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// stallAfter is how long an operator that answers pings may finish nothing.
	stallAfter = time.Second
	// BusyLimit is how long a busy operator may finish nothing, before another is tried.
	// It is also how long an order waits for room. Orders that waited longer would keep an overload going after its cause.
	BusyLimit = 2 * time.Second
	// behindPause is the least that an order waits before it asks again whether its teller has room.
	behindPause = 400 * time.Millisecond
	// RaceAfter is the age at which a read of history is also asked of another operator.
	RaceAfter = 100 * time.Millisecond
)

// A Kind of request says what it costs to ask a second operator.
type Kind uint8

// The kinds of request.
const (
	Notes    Kind = iota // every operator stores each further copy
	Chain                // a claim or a transition, which costs a change of term
	Read                 // a fetch starts again from the front
	LongPoll             // a read that the operator may hold for wire.FetchWait
	History              // costs only the page
	Await                // for the answer to a note, which the operator may hold for wire.AwaitFor
)

// Held returns how long an operator may hold a request of this kind on purpose.
func (k Kind) Held() time.Duration {
	switch k {
	case LongPoll:
		return wire.FetchWait
	case Await:
		return wire.AwaitFor
	}
	return 0
}

// KindOf returns the kind of a request's body.
func KindOf(body codec.Value) Kind {
	switch body := body.(type) {
	case *wire.Send:
		return Notes
	case *wire.Claim, *wire.Submit, *wire.Close:
		return Chain
	case *wire.ReadChain:
		if body.From != wire.FromSnapshot { // that one is a wallet's, whose write follows it to the same operator
			return History
		}
	case *wire.Await:
		return Await
	case *wire.Fetch:
		if body.Wait {
			return LongPoll
		}
	}
	return Read
}

// A Situation is all that is known of a request's newest attempt.
type Situation struct {
	Kind    Kind
	Failure error         // nil while the attempt is unanswered
	Age     time.Duration // of the attempt
	Longer  time.Duration // that it may be held, than is usual for its kind
	Earlier int           // attempts of the same request that are still open

	// Of an order that has failed.
	Lasted        time.Duration // since its first attempt was due
	BusyElsewhere bool          // another operator has said that it is overloaded

	// Of the attempt's operator.
	Patience time.Duration // about the p99 of its writes
	Told     time.Duration // the patience that its door has asked for, or 0
	Silent   bool          // it has not answered a ping in time
	Busy     bool          // it has told of a queue, or said "busy" lately
	Outdone  bool          // another answers far better
	Unserved time.Duration // for how long it has finished nothing, although it was asked

	Timeout     time.Duration // of the whole request
	MayHedge    bool          // the budget has a hedge left
	ResendEvery time.Duration // that the application asked for; 0 if none is left
}

// An Action is what to do about an attempt.
type Action uint8

// The actions.
const (
	Wait   Action = iota // for its answer
	Hedge                // ask another operator too, and pay for it from the budget
	Resend               // ask another too, because the application said so
	Race                 // ask another too, to find out whether it is faster
	Leave                // turn to another operator
	Hold                 // ask the same operator again, once its wait is over
	Pause                // ask again after a pause: another operator would say the same
	Stop                 // no operator will ever take it
)

// Decide returns what to do.
func Decide(s Situation) Action {
	if s.Failure != nil {
		return afterFailure(s)
	}
	return whileUnanswered(s)
}

func afterFailure(s Situation) Action {
	problem, answered := errors.AsType[*wire.Problem](s.Failure)
	if !answered {
		return Leave
	}
	switch problem.Reason {
	case wire.Invalid, wire.Denied, wire.Fenced, wire.Closed, wire.WrongTime:
		return Stop
	case wire.MailboxFull, wire.RecipientFull, wire.Spent, wire.Gap:
		return Pause
	case wire.Behind: // every operator sees the same mailbox
		if s.Lasted < BusyLimit {
			return Pause
		}
		return Stop
	case wire.Overloaded, wire.RateLimited:
		if s.BusyElsewhere && problem.Reason == wire.Overloaded && s.Lasted >= BusyLimit {
			return Stop
		}
		// Every operator stores every write, so the others are most likely just as busy.
		if s.Unserved+problem.RetryAfter() < BusyLimit {
			return Hold
		}
	}
	return Leave
}

func whileUnanswered(s Situation) Action {
	age := s.Age - s.Kind.Held() - s.Longer
	// Each further copy waits longer. If many operators seem to fail, they are more likely overloaded.
	doubling := min(s.Earlier, 4)
	stalled := max(stallAfter, min(6*s.Patience, s.Timeout/4))
	switch {
	case s.Silent && s.Age >= s.Patience/2<<(2*doubling):
		return Leave // this adds no load, so it needs no budget
	case age >= (wire.DoubtAfter+s.Patience)<<doubling:
		return Leave // a running node would have answered by now
	case s.Outdone && s.Kind.Held() == 0 && s.Earlier == 0 && age >= 2*Noticeable:
		return Leave // only what was on its way moves, so this needs no budget either
	case s.Kind == Chain, s.Busy:
		return Wait
	case s.Kind == Notes && s.ResendEvery > 0 && age >= s.ResendEvery:
		return Resend
	case age >= stalled<<doubling && s.Unserved >= stallAfter:
		return Leave
	case s.Kind == Notes && s.MayHedge && age >= s.Patience<<doubling:
		return Hedge
	case s.Kind == History && age >= max(RaceAfter, s.Told):
		return Race
	}
	return Wait
}

// BehindPause returns how long an order that has lasted so long waits to ask again whether its teller has room.
// It asks for the last time at BusyLimit.
func BehindPause(random *rand.Rand, lasted time.Duration) time.Duration {
	return min(Jitter(random, max(behindPause, lasted)), BusyLimit-lasted)
}
