package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// Each answer lists all its sender's shards, so a starved peer would never work off a repeat every 100 ms.
func TestASlowPeerIsAskedForItsRevocationsOnce(t *testing.T) {
	s, n := fiveWith(t, sim.Config{})
	s.Run(time.Second)
	questions := s.Hold(sim.From(n[0]), sim.To(n[1]), func(p sim.Packet) bool {
		notice, is := p.Body.(*wire.Notice)
		return is && notice.Topic == wire.TopicAskRevoked
	})
	each((*sim.Node).Pause, n[1:]...)
	serves := s.learn(n[0])
	s.Run(time.Second / 2)
	s.want(len(questions.Held) == 1, "it asks once")
	questions.Release()
	each((*sim.Node).Resume, n[1:]...)
	s.Until("it has learnt", serves)
}
