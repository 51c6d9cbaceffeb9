package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
)

// recoversOnceRetired retires the first spare, and then needs a recovery to end without it.
func (s stage) recoversOnceRetired(n, spare []*sim.Node) {
	s.t.Helper()
	owner := s.Writer()
	note := s.Save(n[0], owner.Address)
	n[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0}) })
	spare[0].Crash()
	s.Run(2 * time.Second)
	each((*sim.Node).Wipe, n[2:]...)
	each(start, n[2:]...)
	each(consent, n...)
	each(consent, spare[1:]...)
	s.Until("the recovery ends", func() bool { return votes(n[2]) && votes(n[3]) && votes(n[4]) })
	s.waiting(n[2], owner, note)
}

func TestARecoveryDoesNotWaitForASiblingThatRetiredAfterACatchUp(t *testing.T) {
	s, n, spare := pairs(t)
	knowsItsSibling(n[0])
	s.Run(ages)
	boot(n[0])
	s.untilVoting(n[0])
	s.recoversOnceRetired(n, spare)
}

// Three answers to its last leap let it vote, and the fourth comes afterwards.
func TestARecoveryDoesNotWaitForARetiredSiblingThatALateAnswerNamed(t *testing.T) {
	s, n, spare := pairs(t)
	knowsItsSibling(n[0])
	s.Run(ages)
	s.stop(n[0])
	n[0].Start()
	s.Until("it takes its first leap", func() bool { return n[0].Replica(0).Spending() })
	first := n[0].Replica(0).Mine()
	late := s.Hold(sim.From(n[4]), sim.Is[*wire.Record], func(p sim.Packet) bool { return p.Epochs[0] > first })
	s.untilVoting(n[0])
	late.Release()
	s.Run(ages)
	s.recoversOnceRetired(n, spare)
}

// The peers name the sibling during a catch-up that never ends, since the sibling takes the shard.
func TestARecoveryDoesNotWaitForARetiredSiblingThatHandedTheShardBack(t *testing.T) {
	s, n, spare := pairs(t)
	knowsItsSibling(n[0])
	s.Run(ages)
	pages := s.Hold(sim.From(n[0]), sim.Is[*wire.AskFeed])
	boot(n[0])
	s.Run(ages)
	s.want(!votes(n[0]), "it is still catching up")
	n[0].Place(0, catchup.Order{})
	pages.Stop()
	spare[0].Place(0, catchup.Order{Hold: true})
	s.untilVoting(spare[0])
	move(spare[0], n[0])
	s.untilVoting(n[0])
	s.want(n[0].Replica(0).Inherited() != 0, "it has inherited the shard")
	s.Run(ages)
	s.recoversOnceRetired(n, spare)
}
