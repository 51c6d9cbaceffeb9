package wire

import (
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Reason is a stable code for why a request failed.
type Reason uint8

// Every reason but InDoubt means that this attempt was not admitted, and never will be.
const (
	InDoubt       Reason = 1  // admitted, but not proved in time; repeat it
	NoMajority    Reason = 2  // too few operators answer this one
	NotReady      Reason = 3  // this operator is catching up, or another is taking the chain
	Overloaded    Reason = 4  // up, but busy: try again after RetryAfter
	RateLimited   Reason = 5  // the token is over its rate
	MailboxFull   Reason = 6  // the recipient is at its quota, or this sender at its share of it
	DiskFull      Reason = 7  // this operator takes only what frees room
	Invalid       Reason = 8  // malformed, or past a limit; no operator would take it
	Denied        Reason = 9  // the token or the key gives no access
	Fenced        Reason = 10 // Claim is the newer claim
	Gap           Reason = 11 // the transition does not extend the chain
	Spent         Reason = 12 // Notes are consumed earlier in the chain
	UnknownNote   Reason = 13 // Notes are not in the mailbox, or not where their sources say
	RecipientFull Reason = 14 // Notes are outputs for recipients that too many already wait for
	Closed        Reason = 15 // Notes are for a desk that has left its account
	WrongTime     Reason = 16 // Notes are dated by a guess that this operator cannot confirm
	Behind        Reason = 17 // Notes are for a teller that is too far behind to answer soon
)

// Revoked is the detail of the Denied that a revoked token gets.
const Revoked = "the access token is revoked; ask its operator for a new one"

// Expired is the detail of the Denied that a token gets from its expiry on.
const Expired = "the access token has expired; ask its issuer for a new one"

// A Problem is the reply to a request that failed.
type Problem struct {
	Reason Reason
	Detail string
	Notes  []format.NoteID // for a Send, the notes that this answers
	Claim  format.Claim    // for Fenced
	WaitMs uint32          // for Overloaded; see RetryAfter
}

// MaxRetryAfter is the longest wait that an operator may ask for.
const MaxRetryAfter = time.Minute

// Busy returns the Problem of an operator that is up, and has no room for a request just now.
func Busy(retryAfter time.Duration, detail string) *Problem {
	return &Problem{Reason: Overloaded, Detail: detail, WaitMs: uint32(min(retryAfter, MaxRetryAfter).Milliseconds())}
}

// RetryAfter returns how long a busy operator asks its client to wait. It is 0 if it names no wait.
func (p *Problem) RetryAfter() time.Duration {
	return min(time.Duration(p.WaitMs)*time.Millisecond, MaxRetryAfter)
}

// Problemf returns a Problem with a formatted detail.
func Problemf(reason Reason, detail string, args ...any) *Problem {
	return &Problem{Reason: reason, Detail: fmt.Sprintf("%.1000s", fmt.Sprintf(detail, args...))}
}

// About returns a copy of p that answers these notes.
func (p Problem) About(notes []format.Note) *Problem {
	p.Notes = make([]format.NoteID, len(notes))
	for i := range notes {
		p.Notes[i] = notes[i].ID
	}
	return &p
}

func (p *Problem) Error() string { return p.Detail }

// Code implements codec.Value.
func (p *Problem) Code(c *codec.Coder) {
	codec.Uint(c, &p.Reason)
	c.Text(&p.Detail, 4096)
	codec.List(c, &p.Notes, format.MaxConsumed)
	p.Claim.Code(c)
	if p.Reason == Overloaded {
		codec.Uint(c, &p.WaitMs)
	}
}
