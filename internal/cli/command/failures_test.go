package command

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/pool"
)

func TestATimeoutHasTheStatusOfItsOutcome(t *testing.T) {
	for cause, want := range map[error]int{
		errors.New("the connection was lost"):                  StatusRefused,
		client.ErrAudit:                                        StatusFailed,
		errors.Join(client.ErrInDoubt, client.ErrTellerSilent): StatusInDoubt,
	} {
		if exit, _ := errors.AsType[*ExitError](Explain(errors.Join(cause, pool.ErrTimeout))); exit == nil || exit.Status != want {
			t.Errorf("%q ends with %+v, want status %d", cause, exit, want)
		}
	}
}

func TestAFullMailboxIsNotBlamedOnTheTreasury(t *testing.T) {
	text := Explain(errors.Join(client.ErrInDoubt, client.ErrTellerSilent, client.ErrNoRoomForAnswer)).Error()
	if strings.Contains(text, "treasury") || !strings.Contains(text, "noterelay receive") {
		t.Errorf("it says %q", text)
	}
}
