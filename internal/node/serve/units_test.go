package serve

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestATransitionIsChargedForTheWidthOfItsAccount(t *testing.T) {
	for _, c := range []struct{ desks, outputs, want int }{{0, 0, 1}, {68, 0, 1}, {68, 9, 10}, {1024, 0, 57}, {1024, 99, 100}} {
		transition := &format.Transition{Outputs: make([]format.Note, c.outputs)}
		transition.Marks = make([]uint64, c.desks)
		if got := units(&wire.Submit{Transition: transition}); got != c.want {
			t.Errorf("%d outputs among %d desks cost %d units, not %d", c.outputs, c.desks, got, c.want)
		}
	}
}
