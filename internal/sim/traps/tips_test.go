package traps

import (
	"io"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestAFetchCostsThePeersNoReadOfAChainAtRest(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	note := s.Save(n[0], w.Address)
	s.Run(ages)
	summaries := s.Hold(sim.From(n[:4]...), func(p sim.Packet) bool {
		tip, is := p.Body.(*wire.Tip)
		return is && tip.Committed > 0
	})
	s.waiting(n[4], w, note)
	s.want(len(summaries.Held) == 0, "the peers only say that nothing has changed")
}

func TestAFetchLearnsOfAMissedCommitToAChainAtRest(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Save(n[0], w.Address)
	s.Run(ages)
	s.Isolate(n[4])
	s.Commit(n[0], w, w.Next(s.Fetch(n[0], w.Client)))
	s.Run(ages)
	s.Hold(sim.Is[*wire.Feed])
	s.Heal()
	page := scene.Reply[*wire.Page](s.Scene, w.Call(n[4], &wire.Fetch{}))
	s.want(len(page.Runs) == 0, "the consumed note is left out")
}

func TestAWalletsStandingCostsNoReadOfItsTransition(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 1, Trace: io.Discard})
	w := s.Writer()
	s.Commit(n[0], w, s.nextLarge(w))
	s.Run(ages) // which unloads the chain
	before := n[0].BytesRead()
	standing := scene.Reply[*wire.Standing](s.Scene, w.Call(n[0], &wire.AskStanding{Mailbox: w.Address}))
	s.want(standing.Begun && standing.Account == format.Hash{}, "it is a wallet that has written")
	s.want(n[0].BytesRead()-before < format.MaxChange/2, "its record says enough")
}
