package cli

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Exit statuses, which scripts rely on.
const (
	statusDone     = 0
	statusFailed   = 1
	statusBadInput = 2
	statusRefused  = 3
	statusInDoubt  = 4
	statusYielded  = 5 // only with --yield
)

// An exitError is an error with its exit status.
type exitError struct {
	status int
	error
}

func (e *exitError) Unwrap() error { return e.error }

// exitWith gives err an exit status, unless it is nil or has one.
func exitWith(status int, err error) error {
	if _, has := errors.AsType[*exitError](err); has || err == nil {
		return err
	}
	return &exitError{status, err}
}

// badInput marks err as the fault of the user's arguments or files.
func badInput(err error) error { return exitWith(statusBadInput, err) }

// flagError blames a flag's value for err, unless that is nil.
func flagError(flag string, err error) error {
	if err == nil {
		return nil
	}
	return badInput(fmt.Errorf("--%s: %w", flag, err))
}

// explain adds an exit status and the next step to an error of the client library.
func explain(err error) error {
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
		{client.ErrKeyReused, statusBadInput, "Repeat the first command exactly, or choose a new --id."},
		{client.ErrInvalid, statusBadInput, "The command's --help says what it takes."},
		{client.ErrDamaged, statusFailed, damagedAdvice},
		{client.ErrLocked, statusFailed, "Another command is using this key's state. Stop it, or wait longer with --timeout."},
		{client.ErrFenced, statusFailed, "Run one writer for each key. To take the partition back, run this again."},
		{client.ErrUnhandled, statusFailed, unhandledAdvice},
		{client.ErrOverdraft, statusRefused, "'noterelay balance' shows what is there, and 'noterelay receive' credits waiting notes."},
		{client.ErrAudit, statusFailed, "Keep the --state folder, which holds the last good root, and tell the operators."},
		{client.ErrTellerSilent, statusRefused, "The operators are up. Tell the treasury, which runs that teller."},
		{client.ErrInDoubt, statusInDoubt, lateAdvice},
		{client.ErrRefused, statusRefused, lateAdvice},
		{client.ErrBusy, statusRefused, lateAdvice},
		{client.ErrUnreachable, statusRefused, seeStatus},
	} {
		if errors.Is(err, kind.is) {
			return exitWith(kind.status, fmt.Errorf("%w\n%s", err, kind.advice))
		}
	}
	if declined { // a read, which has no outcome of its own
		return exitWith(statusRefused, fmt.Errorf("%w\n%s", err, seeStatus))
	}
	return err
}

const damagedAdvice = `Move that folder aside, put a backup in its place if you have one, and repeat the command with the same --id.
Balances and ids are kept by the operators, so nothing is paid twice. Only the folder had its statement and its list of notes in doubt.`

const unhandledAdvice = "Have the desk's software move its bookmark. If 'receive' is all the software that you have, give it --handled."

const seeStatus = "'noterelay status' shows which operators answer."
