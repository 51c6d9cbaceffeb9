package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func TestWideAccountsWaitForTheirRootsAndOthersDoNot(t *testing.T) {
	const accounts, commits = 12, 3
	s, n := five(t)
	treasury := boundDesks(s.Scene, 3)
	proposed, published := map[[2]any]bool{}, map[format.Hash]uint64{}
	s.Hold(func(p sim.Packet) bool {
		switch m := p.Body.(type) {
		case *wire.Propose:
			if len(m.Cut) == format.MaxPartitions {
				proposed[[2]any{m.Account.Partitions[0], m.Cut.Number(0)}] = true
			}
		case *wire.AccountState:
			if m.Published != nil {
				published[m.Published.Account] = max(published[m.Published.Account], m.Published.Height())
			}
		}
		return false
	})
	var desks []*sim.Writer
	for range accounts {
		desks = append(desks, s.crowdedDesk(format.MaxPartitions))
	}
	began := s.Now
	for range commits {
		for _, desk := range desks {
			s.Commit(n[0], desk, desk.Next(nil))
		}
		s.Commit(n[0], treasury[0], treasury[0].Next(nil))
		s.Run(2 * moment)
	}
	s.want(s.Now-began < time.Second && len(proposed) < accounts, "wide accounts are folded at a pace, and not at each commit")
	s.want(published[treasury[0].Account.ID(s.Net)] == 3+commits, "a small account's root keeps up")
	s.Run(ages)
	for _, desk := range desks {
		s.want(published[desk.Account.ID(s.Net)] == commits, "each wide account gets its root, though nobody reads it")
	}
}
