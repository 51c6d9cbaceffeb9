package traps

import (
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
)

// crowdedDesk returns the one real desk of an account with that many partitions.
func (s stage) crowdedDesk(partitions int) *sim.Writer {
	desk := s.Desks(1)[0]
	for i := 1; i < partitions; i++ {
		desk.Account.Partitions = append(desk.Account.Partitions, format.Address{byte(i), byte(i >> 8)})
	}
	return desk
}

func TestAFoldWritesOnlyTheLeavesThatChanged(t *testing.T) {
	s, n := five(t)
	desk := s.crowdedDesk(600)
	s.Commit(n[0], desk, desk.Next(nil))
	s.Run(time.Second)
	before := n[1].Snapshot()
	s.Commit(n[0], desk, desk.Next(nil))
	s.Run(time.Second)
	changed := 0
	for _, table := range []host.Table{host.TableAccount, host.TableFolded} {
		n[1].Snapshot().Scan([]byte{byte(table)}, []byte{byte(table) + 1}, func(key, value []byte) bool {
			if string(before.Get(key)) != string(value) {
				changed += len(value)
			}
			return true
		})
	}
	s.want(changed > 0 && changed < 4<<10, "one payment changed a few KiB of the account")
	each(restart, n...)
	s.untilVoting(n...)
	s.want(s.Root(n[1], desk).Height() == 2, "the root outlives a restart")
}

func TestAccountsPastTheMemoryLimitLeaveAndComeBack(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Operators: 1, Trace: io.Discard})
	first := s.crowdedDesk(format.MaxPartitions)
	s.Commit(n[0], first, first.Next(nil))
	for range 80 {
		desk := s.crowdedDesk(format.MaxPartitions)
		s.Commit(n[0], desk, desk.Next(nil))
		s.Run(time.Second / 2) // at the pace of loads
	}
	s.want(n[0].Core.AccountMemory() > 40<<20, "accounts fill their budget")
	s.want(n[0].Core.AccountMemory() <= 50<<20, "accounts keep to their budget")
	s.Commit(n[0], first, first.Next(nil))
	s.Run(time.Second)
	s.want(s.Root(n[0], first).Height() == 2, "an account that had left is folded again")
}
