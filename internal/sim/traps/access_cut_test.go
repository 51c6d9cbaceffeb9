package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func TestANodeThatWasCutOffAdmitsNoWriteOfARevokedToken(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Nodes: 2})
	apart := []*sim.Node{n[4], s.Node(4, 1)} // the second forwards its calls
	s.Isolate(apart...)
	r := s.revoke(n[0])
	s.want(r.spread.Safe, "four operators have saved the revocation")
	var calls []*sim.Call
	for _, via := range apart {
		thief := s.Writer()
		thief.Token = r.name.ID
		calls = append(calls, thief.Call(via, &wire.Send{Notes: []format.Note{s.NewNote(thief.Address, 0)}}), thief.Submit(via, thief.Next(nil)))
	}
	honest := s.Offer(n[4], s.NewNote(s.Writer().Address, 0))
	s.Heal()
	for _, call := range calls {
		problem, declined := s.Await(call).(*wire.Problem)
		s.want(declined && problem.Reason == wire.NotReady, "the revoked token's write is declined")
	}
	s.saved(honest)
}

func TestAStreamOfRevocationsStopsNoOtherWrite(t *testing.T) {
	s, n := five(t)
	each(crash, n[3], n[4])
	s.Run(time.Second)
	s.startRevoking(n[0])
	call := s.Offer(n[2], s.NewNote(s.Writer().Address, 0))
	for len(call.Replies) == 0 {
		s.startRevoking(n[0])
		s.startRevoking(n[1])
		s.Run(100 * time.Microsecond)
	}
	s.saved(call)
}
