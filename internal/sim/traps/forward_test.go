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
