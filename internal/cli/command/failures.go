package command

import (
	"errors"
	"net/http"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Failure is a kind of error, with what the commands and the desk's API make of it. Each skips those that have nothing for it.
type Failure struct {
	Is   error            // which is also what a command makes of the API's Code
	Test func(error) bool // finds others of the kind, if it is not nil

	Status int // of the command
	Advice string

	Code string
	HTTP int
}

// Matches reports whether err is of this kind.
func (f *Failure) Matches(err error) bool {
	return errors.Is(err, f.Is) || f.Test != nil && f.Test(err)
}

// ErrOverLimit is what a running desk's answer is, where client.IsOverLimit holds at the desk.
var ErrOverLimit = errors.New("the payment is over a limit")

// Failures gives the client's errors their exit statuses and their codes. The first that matches wins.
var Failures = []Failure{
	{Is: client.ErrUnknownKey, Code: "unknown_id", HTTP: http.StatusNotFound},
	{Is: client.ErrNotPaid, Code: "not_paid", HTTP: http.StatusNotFound},
	{Is: client.ErrKeyReused, Code: "id_reused", HTTP: http.StatusConflict, Status: StatusBadInput, Advice: "Repeat the first command exactly, or choose a new --id."},
	{Is: client.ErrDamaged, Status: StatusFailed, Advice: damagedAdvice},
	{Is: client.ErrLocked, Status: StatusFailed, Advice: "Another command is using this key's state. Stop it, or wait longer with --timeout."},
	{Is: client.ErrFenced, Status: StatusFailed, Advice: "Run one writer for each key. To take the partition back, run this again."},
	{Is: client.ErrUnhandled, Status: StatusFailed, Advice: UnhandledAdvice},
	{Is: client.ErrAudit, Status: StatusFailed, Advice: "Keep the --state folder, which holds the last good root, and tell the operators."},
	{Is: client.ErrInDoubt, Code: "in_doubt", HTTP: http.StatusServiceUnavailable, Status: StatusInDoubt},
	{Is: client.ErrInvalid, Code: "invalid", HTTP: http.StatusBadRequest, Status: StatusBadInput, Advice: "The command's --help says what it takes."},
	{
		Is: client.ErrOverdraft, Code: "overdraft", HTTP: http.StatusUnprocessableEntity, Status: StatusRefused,
		Advice: "'noterelay balance' shows what is there, and 'noterelay receive' credits waiting notes.",
	},
	{Is: client.ErrOverRefund, Code: "over_refund", HTTP: http.StatusUnprocessableEntity},
	{Is: ErrOverLimit, Test: client.IsOverLimit, Code: "over_limit", HTTP: http.StatusUnprocessableEntity},
	{Is: client.ErrClaimed, Code: "claimed", HTTP: http.StatusUnprocessableEntity},
	{Is: client.ErrTooSoon, Code: "too_soon", HTTP: http.StatusUnprocessableEntity},
	{Is: client.ErrRefused, Code: "refused", HTTP: http.StatusUnprocessableEntity, Status: StatusRefused},
	{Is: client.ErrTrimmed, Code: "trimmed", HTTP: http.StatusGone},
	{Is: client.ErrTellerSilent, Status: StatusRefused},
	{Is: client.ErrUnreachable, Test: IsOutage, Code: "cut_off", HTTP: http.StatusServiceUnavailable, Status: StatusRefused},
	{Is: client.ErrBusy, Code: "busy", HTTP: http.StatusServiceUnavailable, Status: StatusRefused},
}

// IsOutage reports a call that ran out of time, whatever its last cause was, or that operators could not serve.
func IsOutage(err error) bool {
	problem, declined := errors.AsType[*client.Problem](err)
	if errors.Is(err, client.ErrBusy) || declined && problem.Reason == wire.Denied {
		return false
	}
	return declined || errors.Is(err, pool.ErrTimeout)
}

// lateAdvice is that of a Failure with none of its own.
func lateAdvice(err error) string {
	switch {
	case errors.Is(err, client.ErrKeyReplaced):
		return "The wallet was recovered from its words. Use the key that 'noterelay wallet recover' made."
	case errors.Is(err, client.ErrNoRoomForAnswer):
		return "Run 'noterelay receive', and then repeat this."
	case errors.Is(err, client.ErrTellerSilent):
		return "The operators are up. Tell the treasury, which runs that teller."
	case errors.Is(err, client.ErrBusy):
		return "Nothing is down. Wait a little, or allow more time with --timeout."
	}
	return "'noterelay status' shows which operators answer."
}
