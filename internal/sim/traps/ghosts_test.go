package traps

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// claims matches the messages in which a replica that is catching up tells of its epoch.
func claims(p sim.Packet) bool { return sim.Is[*wire.AskRecord](p) || sim.Is[*wire.AskFeed](p) }

func TestALateClaimFromALostDiskOutranksNobody(t *testing.T) {
	for heard := range 3 {
		t.Run(fmt.Sprint("after ", heard, " epochs that were heard"), func(t *testing.T) {
			s, n := five(t)
			owner := s.Writer()
			note := s.Save(n[0], owner.Address)
			epochs := map[format.Epoch]bool{}
			late := s.Hold(sim.From(n[0]), claims, func(p sim.Packet) bool {
				epochs[p.Epochs[0]] = true
				return len(epochs) > heard
			})
			for range 5 { // each reboot claims a higher epoch
				n[0].PowerCut()
				n[0].Start()
				s.Run(ages)
			}
			n[0].Wipe()
			late.Stop()
			n[0].Start()
			s.untilVoting(n[0])

			each(wipe, n[1], n[2]) // a third bad replica would now stop the shard for good
			late.Release()
			s.Run(ages)
			s.want(votes(n[0]), "the catch-up stands")
			each(start, n[1], n[2])
			s.untilVoting(n...)
			s.waiting(n[1], owner, note)
		})
	}
}

func TestALateTicketFromALostDiskFreezesNobody(t *testing.T) {
	s, n, spare := pairs(t)
	late := s.Hold(func(p sim.Packet) bool {
		ask, ok := p.Body.(*wire.AskFeed)
		return ok && ask.Ticket != 0
	})
	move(n[0], spare[0])
	s.Until("the target shows its ticket", func() bool { return len(late.Held) > 0 })
	spare[0].Wipe()
	n[0].Place(0, catchup.Order{Hold: true})
	s.Run(ages)

	late.Release()
	s.want(!s.RunUntil(ages, func() bool { return !votes(n[0]) }), "the source goes on")
}

func TestAReplacedNodeThatRebootsDoesNotOutrankItsReplacement(t *testing.T) {
	s, n, spare := pairs(t)
	s.Isolate(n[0])
	replace(spare[0])
	s.untilVoting(spare[0])
	for range 2 {
		n[0].PowerCut()
		n[0].Start()
		s.Run(moment)
	}
	n[0].Place(0, catchup.Order{Hold: true, Once: true})
	s.Heal()
	s.neverVotes(n[0])
	s.want(votes(spare[0]), "the replacement goes on")
}

func TestALeapThatAPowerCutUndidOutranksNobody(t *testing.T) {
	s, n := five(t)
	answers := s.Hold(sim.To(n[0]), sim.Is[*wire.Record])
	n[0].PowerCut()
	n[0].Start()
	s.Until("the peers have recorded its claim", func() bool { return len(answers.Held) == 4 })
	s.Run(moment)
	n[0].StallDisk()
	answers.Release()
	s.Run(moment)
	gossiped := n[0].Replica(0).Mine() // as placement does, at any moment

	each(powerCut, n[:3]...)
	each(wipe, n[3:]...)
	each(start, n...)
	n[0].Outrank(0, gossiped)
	s.untilVoting(n...)
}

func TestAReplacedNodeThatIsTakenBackLearnsOfItInAnIdleShard(t *testing.T) {
	s, n, spare := pairs(t)
	replace(spare[0])
	s.untilVoting(spare[0])
	spare[0].Wipe()
	for _, peer := range n[1:] {
		peer.SetHome(0, n[0].ID)
	}
	s.Converge()
}
