package command

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestARevokedTokenIsNotBlamedOnTheNetwork(t *testing.T) {
	for detail, advised := range map[string]bool{wire.Revoked: false, "another network's token": true} {
		if err := Explain(&wire.Problem{Reason: wire.Denied, Detail: detail}); strings.Contains(err.Error(), "--network") != advised {
			t.Errorf("got %q", err)
		}
	}
}

func TestNoFailureOfAQuestionExitsAsItsNo(t *testing.T) {
	for cause, want := range map[error]int{
		client.ErrLocked:                         StatusRefused,
		client.ErrDamaged:                        StatusRefused,
		errors.New("the desk is still starting"): StatusRefused,
		client.ErrInvalid:                        StatusBadInput,
	} {
		if exit, _ := errors.AsType[*ExitError](Unanswered(Explain(cause))); exit == nil || exit.Status != want {
			t.Errorf("%q ends with %+v, want status %d", cause, exit, want)
		}
	}
}
