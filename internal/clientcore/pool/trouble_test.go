package pool

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestARefusalDoesNotSayThatItsNoteWasAdmitted(t *testing.T) {
	if err := WhyRefused(timeout{wire.Problemf(wire.InDoubt, "the note was admitted")}); strings.Contains(err.Error(), "admitted") || !errors.Is(err, ErrTimeout) {
		t.Errorf("got %v", err)
	}
}

func TestAQueueExplainsAnOperatorThatWasLeftForLateness(t *testing.T) {
	r := newRig(t, 1, time.Second)
	r.send()
	_ = r.Blame(0, errLate)
	if err := r.Explain(); !errors.Is(err, ErrBusy) || errors.Is(err, ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}
