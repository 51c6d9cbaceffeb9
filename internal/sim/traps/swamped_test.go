package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
)

// Its probes wait behind the notes. To give it up would drop their receipts, and bring them all again.
func TestASiblingThatStillSavesNotesIsNotTakenToHang(t *testing.T) {
	s, n, spare := pairs(t)
	to := s.NewKey().Address()
	s.Save(spare[0], to)
	n[0].SetHardware(sim.Hardware{Note: 20 * time.Millisecond})
	var calls []*sim.Call
	for range 200 {
		calls = append(calls, s.Offer(spare[0], s.NewNote(to, 0)))
		s.Run(12 * time.Millisecond)
	}
	for _, call := range calls {
		problem, declined := s.Await(call).(*wire.Problem)
		s.want(!declined || problem.Detail != protocol.SiblingDown, "it is not called down")
	}
}
