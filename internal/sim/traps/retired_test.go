package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
)

// The peers name its siblings to a node that returns. Those names are out of date once it votes.
func TestARecoveryDoesNotWaitForASiblingThatRetiredAfterACleanRestart(t *testing.T) {
	s, n, spare := pairs(t)
	owner := s.Writer()
	note := s.Save(n[0], owner.Address)
	knowsItsSibling(n[0])
	s.Run(ages)
	s.stop(n[0])
	n[0].Start()
	s.untilVoting(n[0])
	n[0].Steer(func(core *protocol.Core) { core.SetSiblings([]uint32{0}) })
	spare[0].Crash()
	s.Run(2 * time.Second)
	for _, lost := range n[2:] {
		lost.Crash()
		lost.Wipe()
	}
	each(start, n[2:]...)
	each(consent, n...)
	each(consent, spare[1:]...)
	s.untilVoting(n...)
	s.waiting(n[2], owner, note)
}
