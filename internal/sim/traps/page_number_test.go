package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestAPagesNumberCoversANoteThatIsConsumedWhileItsReplicaCatchesUp(t *testing.T) {
	s := scene.New(t, sim.Config{})
	wallet, behind := s.Writer(), s.N[4]
	s.Save(s.N[0], wallet.Address)
	s.Claim(s.N[0], wallet)
	s.Converge()
	s.Hold(sim.To(behind), sim.Is[*wire.Append])
	pulls := s.Hold(sim.From(behind), sim.Is[*wire.AskRuns])
	s.Save(s.N[0], wallet.Address)
	missed := s.Fetch(s.N[0], wallet.Client)[1:]

	fetch := wallet.Call(behind, &wire.Fetch{})
	s.Run(50 * time.Millisecond) // so the chain's barrier has passed
	news := s.Hold(sim.To(behind))
	s.Commit(s.N[0], wallet, wallet.Next(missed))
	s.Until("the note is deleted", func() bool {
		for _, n := range s.N {
			if n.Durable.Holds(missed[0].Notes[0].ID) {
				return false
			}
		}
		return true
	})
	news.Stop()
	pulls.Release()
	if page := scene.Reply[*wire.Page](s, fetch); len(page.Runs) != 1 || page.Number != 1 {
		t.Errorf("a stale number: the page has %d runs after transition %d", len(page.Runs), page.Number)
	}
}
