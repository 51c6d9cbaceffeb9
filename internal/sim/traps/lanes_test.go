package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/wire"
)

// age leaves a note in each of many old lanes.
func (s stage) age(owner *sim.Writer) (notes []format.Note) {
	for i := range 30 {
		n := s.N[i%len(s.N)]
		n.PowerCut()
		n.Start()
		s.untilVoting(n)
		notes = append(notes, s.Save(n, owner.Address))
		s.Run(moment)
	}
	s.Run(ages)
	return notes
}

func TestOldLanesAreInNoMessage(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	notes, most := s.age(owner), 0
	s.watch(func(p sim.Packet) {
		switch m := p.Body.(type) {
		case *wire.Survey:
			most = max(most, len(m.Lanes))
		case *wire.Lengths:
			most = max(most, len(m.Lanes))
		case *wire.Feed:
			most = max(most, len(m.Lanes))
		}
	})
	s.waiting(n[0], owner, append(notes, s.Save(n[1], owner.Address))...)
	s.Commit(n[0], owner, owner.Next(nil))
	s.Run(ages)
	s.want(most == 1, "only the lane that grew is listed")
}

func TestOldLanesReachAReplicaThatHasForgottenThem(t *testing.T) {
	s, n := five(t)
	owner := s.Writer()
	notes := s.age(owner)
	restart(n[0]) // forgets what its peers told, and so which runs are on a majority
	s.waiting(n[0], owner, notes...)

	n[1].Wipe() // no longer holds what it told them
	n[1].Start()
	s.untilVoting(n[1])
	s.want(n[1].Durable.Holds(notes[0].ID), "it has the oldest lane")
	s.waiting(n[1], owner, notes...)
}
