package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// Each move costs a term and a second copy of the pipeline, and the load only follows.
func TestAWriterDoesNotFleeFromItsOwnLoad(t *testing.T) {
	r, at, moves := newRig(t, 5, time.Minute), 0, 0
	r.grant = func(operator int) *wire.Grant {
		if operator == at {
			return &wire.Grant{Windows: wire.Widest, Disk: 300}
		}
		return &wire.Grant{Windows: wire.Widest}
	}
	for range 150 {
		if operator, _ := r.Pick(at, &Waiter{Wake: func() {}}); operator != None {
			if operator != at {
				at, moves = operator, moves+1
			}
			r.Send(at, nil, new(wire.Ping), func(*Attempt, Answer) {})
		}
		r.run(100 * time.Millisecond)
	}
	if moves != 1 {
		t.Errorf("it moved %d times in 15 s, and should have tried once", moves)
	}
}
