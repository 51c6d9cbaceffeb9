package pool

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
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

func TestAProcessThatFellBehindDoesNotCallItsOperatorUnreachable(t *testing.T) {
	for frozen, want := range map[set]error{0: ErrBusy, 0b11111: ErrUnreachable} {
		r := newRig(t, 5, 2*time.Second)
		r.send()
		r.run(10 * time.Second)
		r.frozen = frozen
		var verdict Verdict
		r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { verdict = v })
		r.Now = r.Now.Add(r.Timeout) // it reads the answer to its ping only now
		r.run(time.Millisecond)
		if !errors.Is(verdict.Err, want) {
			t.Errorf("with %05b frozen, got %v, want %v", frozen, verdict.Err, want)
		}
	}
}
