package command

import (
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
		if problem.Detail == wire.Revoked || problem.Detail == wire.Expired || problem.Detail == format.ErrTokenLapsed.Error() {
			return err // it says what to do
		}
		return fmt.Errorf("%w\nCheck that --key is the current key of someone who may do this, and that --token belongs with this --network", err)
	}
	lateAdvice := seeStatus
	if errors.Is(err, client.ErrBusy) {
		lateAdvice = "Nothing is down. Wait a little, or allow more time with --timeout."
	}
	for _, kind := range []struct {
		is     error
		status int
		advice string
	}{
		{client.ErrKeyReused, StatusBadInput, "Repeat the first command exactly, or choose a new --id."},
		{client.ErrInvalid, StatusBadInput, "The command's --help says what it takes."},
		{client.ErrDamaged, StatusFailed, damagedAdvice},
		{client.ErrLocked, StatusFailed, "Another command is using this key's state. Stop it, or wait longer with --timeout."},
		{client.ErrFenced, StatusFailed, "Run one writer for each key. To take the partition back, run this again."},
		{client.ErrUnhandled, StatusFailed, UnhandledAdvice},
		{client.ErrOverdraft, StatusRefused, "'noterelay balance' shows what is there, and 'noterelay receive' credits waiting notes."},
		{client.ErrAudit, StatusFailed, "Keep the --state folder, which holds the last good root, and tell the operators."},
		{client.ErrTellerSilent, StatusRefused, "The operators are up. Tell the treasury, which runs that teller."},
		{client.ErrInDoubt, StatusInDoubt, lateAdvice},
		{client.ErrRefused, StatusRefused, lateAdvice},
		{client.ErrBusy, StatusRefused, lateAdvice},
		{client.ErrUnreachable, StatusRefused, seeStatus},
	} {
		if errors.Is(err, kind.is) {
			return ExitWith(kind.status, fmt.Errorf("%w\n%s", err, kind.advice))
		}
	}
	if declined { // a read, which has no outcome of its own
		return ExitWith(StatusRefused, fmt.Errorf("%w\n%s", err, seeStatus))
	}
	return err
}

const damagedAdvice = `Move that folder aside, put a backup in its place if you have one, and repeat the command with the same --id.
Balances and ids are kept by the operators, so nothing is paid twice. Only the folder had its statement and its list of notes in doubt.`

const UnhandledAdvice = "Have the desk's software move its bookmark. If 'receive' is all the software that you have, give it --handled."

const seeStatus = "'noterelay status' shows which operators answer."

// SaysRefused reports whether a command that ends with err would exit as for a refusal.
func SaysRefused(err error) bool {
	exit, has := errors.AsType[*ExitError](Explain(err))
	return has && exit.Status == StatusRefused
}
