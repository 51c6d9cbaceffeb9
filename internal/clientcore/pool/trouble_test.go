package pool

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestARefusalDoesNotSayThatItsNoteWasAdmitted(t *testing.T) {
	if err := WhyRefused(timeout{wire.Problemf(wire.InDoubt, "the note was admitted")}); strings.Contains(err.Error(), "admitted") || !errors.Is(err, ErrTimeout) {
		t.Errorf("got %v", err)
	}
}
