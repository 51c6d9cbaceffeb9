package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
)

func TestAForwardedWriteIsAnsweredOnce(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.Writer()
	early := s.Offer(spare[0], s.NewNote(w.Address, 0))
	s.saved(early)

	answers := s.Hold(sim.Is[*wire.Answer])
	late := []*sim.Call{s.Offer(spare[0], s.NewNote(w.Address, 0)), w.Submit(spare[0], w.Next(nil))}
	s.Until("the holder has answered both", func() bool { return len(answers.Held) == len(late) })
	spare[0].Steer(func(c *protocol.Core) { c.Lose(n[0].ID) })
	answers.Release()
	s.Run(ages)
	for _, call := range late {
		s.fails(call, wire.InDoubt)
		s.want(len(call.Replies) == 1, "the late answer is dropped")
	}
	s.want(len(early.Replies) == 1, "what was answered is not doubted")
}

// Only the forwarder has seen the holder's disk go further than its image, and it first hears of the restore with the answer.
func TestACallerDoesNotWaitForAnAnswerThatWasDropped(t *testing.T) {
	s, n, spare := pairs(t)
	w, image := s.Writer(), n[0].Snapshot()
	s.Claim(spare[0], w)
	for _, fault := range []func(){func() {}, func() { n[0].RollBack(image) }} {
		fault()
		n[0].PowerCut()
		n[0].Start()
		s.untilVoting(n[0])
	}
	w.Claim.Counter++
	call := w.Call(spare[0], &wire.Claim{Claim: w.Claim})
	s.Run(2 * moment)
	s.want(len(call.Replies) == 1, "the caller is told at once")
	s.fails(call, wire.InDoubt)
	s.Claim(spare[0], w)
}
