package command

import (
	"errors"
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
