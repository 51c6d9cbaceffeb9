package traps

import (
	"io"
	"strconv"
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

func TestAReaderOfManyAccountsWaitsAndOtherReadersDoNot(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 1, Trace: io.Discard})
	var reads []*sim.Call
	for range 120 {
		desk := s.crowdedDesk(128)
		desk.Token = format.TokenID{1}
		reads = append(reads, desk.Call(n[0], &wire.ReadRoot{Account: *desk.Account}))
	}
	s.Root(n[0], s.crowdedDesk(130))
	s.fails(reads[len(reads)-1], wire.Overloaded)
}

func TestManyTinyAccountsLeaveATreasuryItsPace(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 3, Trace: io.Discard})
	s.Hold(sim.Is[*wire.Propose], func(p sim.Packet) bool { return len(p.Body.(*wire.Propose).Cut) == 1 }) // so they stay behind
	for range 300 {
		desk := s.crowdedDesk(1)
		s.Commit(n[0], desk, desk.Next(nil))
	}
	treasury := s.crowdedDesk(60)
	for height := range uint64(3) {
		s.Commit(n[0], treasury, treasury.Next(nil))
		s.Run(4 * moment)
		s.want(s.Root(n[0], treasury).Height() == height+1, "each commit is soon in a root")
	}
}

func TestAccountsThatListAChainDoNotEachReadIt(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 1, Trace: io.Discard})
	w := s.Writer()
	s.Commit(n[0], w, s.nextLarge(w))
	s.Run(ages) // which unloads the chain
	before := n[0].BytesRead()
	for i := range 20 {
		w.Account = &format.Account{Name: strconv.Itoa(i), Partitions: []format.Address{w.Address}}
		s.Root(n[0], w)
	}
	s.want(n[0].BytesRead()-before < 2*format.MaxChange, "its transition is read once")
}
