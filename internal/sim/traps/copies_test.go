package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
)

func TestAfterACleanStopANodeIsLevelOnlyWithWhatItMissed(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Run(time.Second)
	s.stop(n[4])
	s.Commit(n[0], w, w.Next(nil))
	referees, pages := s.Hold(sim.Is[*wire.Record]), s.Hold(sim.Is[*wire.ChainState], sim.To(n[4]))
	n[4].Start()
	s.Run(100 * time.Millisecond)
	referees.Release()
	s.untilVoting(n[4])
	s.want(!n[4].Core.HasAll(), "it does not call itself level")
	pages.Stop()
	s.Until("it is level", n[4].Core.HasAll)
	s.want(n[4].Core.Certificate(w.Address).Number == 1, "it has what it missed")
}

func TestASourceKeepsItsCopyWhileItsHeirsArchiveFails(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	move(n[0], heir)
	p.untilVoting(heir)
	for _, down := range []bool{true, false} {
		heir.Archive.Down = down
		p.Run(ages)
		var word host.Word
		for range 2 { // the first only asks
			n[0].Steer(func(core *protocol.Core) { word = core.Word(1, 0) })
			p.Run(100 * time.Millisecond)
		}
		p.want(word.Votes && word.MayOwe == down, "the heir vouches only for an archive that it has checked")
	}
}
