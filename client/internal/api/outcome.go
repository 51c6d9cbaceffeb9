package api

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// An Outcome is how a write ended.
type Outcome uint8

// The three outcomes of a write.
const (
	InDoubt Outcome = iota // it takes effect whole or not at all; repeating it is safe, and settles the matter
	Saved                  // a majority has it, and the proof was verified
	Refused                // it will never take effect
)

// String returns "in_doubt", "saved" or "refused".
func (o Outcome) String() string { return [...]string{"in_doubt", "saved", "refused"}[o] }

// MarshalText returns String.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// Test for these errors with errors.Is. The error of a write that was not saved
// is ErrRefused or ErrInDoubt, and may be one of the others as well.
var (
	ErrRefused = errors.New("refused")
	ErrInDoubt = errors.New("in doubt")

	ErrInvalid      = errors.New("invalid input")
	ErrKeyReused    = writer.ErrKeyReused
	ErrUnknownKey   = errors.New("no note was sent under this idempotency key")
	ErrOverdraft    = ledger.ErrOverdraft
	ErrFenced       = writer.ErrFenced
	ErrAstray       = writer.ErrAstray // operators have lost a transition that the state folder has, so Reconcile with it
	ErrAudit        = errors.New("the audit failed")
	ErrEmptyRoot    = errors.New("the root is empty, so nothing was checked")
	ErrTrimmed      = errors.New("the event log was trimmed past that transition")
	ErrUnhandled    = errors.New("unhandled notes fill the room that operators keep for them, so further notes wait in the mailbox")
	ErrTellerSilent = errors.New("the teller has not answered")
	ErrNotOrdered   = errors.New("no operator took this try's order")
	// ErrNoRoomForAnswer comes with ErrTellerSilent if that is the key's own doing.
	ErrNoRoomForAnswer = errors.New("this key's mailbox has no room for the answer, so receive its notes first")
	ErrUnreachable     = link.ErrUnreachable
	ErrBusy            = link.ErrBusy // the operators, or this writer, are up and have no room just now
	ErrLocked          = statestore.ErrLocked
	ErrDamaged         = statestore.ErrDamaged
	ErrClosed          = link.ErrClosed
)

// A NotOrderedError is ErrNotOrdered, with what kept the order from leaving.
type NotOrderedError struct{ Cause error }

func (e NotOrderedError) Error() string   { return fmt.Sprintf("%v; %v", e.Cause, ErrNotOrdered) }
func (e NotOrderedError) Unwrap() []error { return []error{e.Cause, ErrNotOrdered} }

// A Result is the end of one note's or payment's write.
type Result struct {
	Outcome Outcome
	NoteID  format.NoteID  // zero if no note was made
	Err     error          // nil if and only if Outcome is Saved
	Receipt format.Receipt // of a saved direct note
	Number  uint64         // of the transition that holds a saved payment
	Ref     slip.Ref       // of a payment; its payee sees that too, and so does its return

	Acked  time.Time    // when a wallet's order was saved for its teller
	Advice *slip.Advice // the teller's verdict on that
	// Treasury has the account that such an order was given to.
	Treasury format.Hash
	// BeforeRecovery says that the teller decided it before the operators' last recovery. That may have lost
	// the money on its way, and nothing shows whether it did. So ask the payee, and do not pay under a new id.
	BeforeRecovery bool

	inner Source
}

// Settled reports whether the call has told its id's outcome. ErrInvalid and ErrKeyReused come as Refused, but turn
// down only that call: whatever else was sent under the id may still take effect.
func (r Result) Settled() bool {
	return r.Outcome != InDoubt && !errors.Is(r.Err, ErrInvalid) && !errors.Is(r.Err, ErrKeyReused)
}

// Source is the part of Result that only the library sees.
type Source struct {
	Payer Payer
}

// SourceOf returns it.
func SourceOf(v *Result) *Source { return &v.inner }

// WithSource returns v with that part set.
func WithSource(v Result, inner Source) Result {
	v.inner = inner
	return v
}

func RefusalError(id format.NoteID, cause error) Result {
	return Result{Outcome: Refused, NoteID: id, Err: fmt.Errorf("%w: %w", ErrRefused, cause)}
}

func DoubtError(id format.NoteID, cause error) Result {
	return Result{Outcome: InDoubt, NoteID: id, Err: fmt.Errorf("%w: %w", ErrInDoubt, cause)}
}

func Invalid(err error) error { return fmt.Errorf("%w: %w", ErrInvalid, err) }

// RefusedBefore is the result of repeating an idempotency key that a refusal closed.
func RefusedBefore(id format.NoteID, reason string) Result {
	return RefusalError(id, ClosedKey(reason))
}

func ClosedKey(reason string) error {
	return fmt.Errorf("%s (an earlier answer, which closed this idempotency key; use a new one)", reason)
}

func KeyReused(id string) Result { return ResultOf(writer.KeyReused(id)) }

// ResultOf returns the public form of a payment's result.
func ResultOf(r writer.Result) Result {
	switch r.Outcome {
	case writer.Saved:
		return Result{Outcome: Saved, NoteID: r.NoteID, Number: r.Number}
	case writer.Refused:
		return RefusalError(r.NoteID, r.Cause)
	}
	return DoubtError(r.NoteID, r.Cause)
}

func Pair(r Result) (Result, error) { return r, r.Err }

// Reason is what to store of a refusal.
func Reason(r Result) string {
	if r.Err == nil {
		return ""
	}
	return strings.TrimPrefix(r.Err.Error(), ErrRefused.Error()+": ")
}
