package command

import (
	"cmp"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Exit statuses, which scripts rely on.
const (
	StatusDone     = 0
	StatusFailed   = 1
	StatusBadInput = 2
	StatusRefused  = 3
	StatusInDoubt  = 4
	StatusYielded  = 5 // only with --yield
)

// An ExitError is an error with its exit status.
type ExitError struct {
	Status int
	error
}

func (e *ExitError) Unwrap() error { return e.error }

// ExitWith gives err an exit status, unless it is nil or has one.
func ExitWith(status int, err error) error {
	if _, has := errors.AsType[*ExitError](err); has || err == nil {
		return err
	}
	return &ExitError{status, err}
}

// BadInput marks err as the fault of the user's arguments or files.
func BadInput(err error) error { return ExitWith(StatusBadInput, err) }

// FlagError blames a flag's value for err, unless that is nil.
func FlagError(flag string, err error) error {
	if err == nil {
		return nil
	}
	return BadInput(fmt.Errorf("--%s: %w", flag, err))
}

// Explain adds an exit status and the next step to an error of the client library.
func Explain(err error) error {
	problem, declined := errors.AsType[*client.Problem](err)
	if declined && problem.Reason == wire.Denied {
		if errors.Is(err, client.ErrInDoubt) {
			err = ExitWith(StatusInDoubt, err)
		}
		if problem.Detail == wire.Revoked || problem.Detail == wire.Expired || problem.Detail == format.ErrTokenLapsed.Error() {
			return err // it says what to do
		}
		return fmt.Errorf("%w\nCheck that --key is the current key of someone who may do this, and that --token belongs with this --network", err)
	}
	for _, kind := range Failures {
		if kind.Status != 0 && kind.Matches(err) {
			return ExitWith(kind.Status, fmt.Errorf("%w\n%s", err, cmp.Or(kind.Advice, lateAdvice(err))))
		}
	}
	return err
}

const damagedAdvice = `Move that folder aside, put a backup in its place if you have one, and repeat the command with the same --id.
Balances and ids are kept by the operators, so nothing is paid twice. Only the folder had its statement and its list of notes in doubt.`

const UnhandledAdvice = "Have the desk's or the bank's software move its bookmark. If 'receive' is all the software that you have, give it --handled."

// SaysRefused reports whether a command that ends with err would exit as for a refusal.
func SaysRefused(err error) bool {
	exit, has := errors.AsType[*ExitError](Explain(err))
	return has && exit.Status == StatusRefused
}

// HidesOutcome reports whether err keeps a command from learning what an earlier run did: an outage, or a key or token that is denied.
func HidesOutcome(err error) bool {
	problem, declined := errors.AsType[*client.Problem](err)
	return SaysRefused(err) || declined && problem.Reason == wire.Denied
}

// BeforeRepeat is for an error that comes before a write which an earlier run may have made.
func BeforeRepeat(err error) error {
	if !HidesOutcome(err) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrInDoubt, err)
}

// Unanswered is for the failure of a command whose StatusFailed means "no". It exits as in an outage instead.
func Unanswered(err error) error {
	if exit, has := errors.AsType[*ExitError](err); err == nil || has && exit.Status != StatusFailed {
		return err
	}
	return &ExitError{StatusRefused, err}
}
