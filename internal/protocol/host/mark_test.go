package host

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnEarlierReleasesMarkIsToldToReadersAndFencesNobody(t *testing.T) {
	const recorded = 2_000_000
	key, kept := format.GenerateKey(), new(disk.Disk)
	net := try.Value(format.NewNetwork("n", 1, []format.Operator{{Name: "a", Key: key.Address()}}))
	start := func() *Host {
		h := New(net, key, wire.NodeID{}, kept, rand.New(rand.NewPCG(1, 0)))
		h.Wall = func() time.Time { return time.UnixMilli(recorded / 2) }
		h.LoadMark()
		return h
	}
	expect := func(h *Host, readers, writers uint64) {
		t.Helper()
		told := new(wire.Standing).WithMark(h.Mark())
		if told.Recovered != readers || told.Fences != (writers > 0) || h.Mark().Fence != writers {
			t.Errorf("the mark is %+v, want %d for readers and %d for writers", h.Mark(), readers, writers)
		}
	}
	start().Disk.Save(tableNode.Key(9), new(Count(recorded)))
	expect(start(), recorded, 0)

	start().MarkRecovery(0)
	expect(start(), recorded+1, recorded+1)
	start().LearnMark(wire.RecoveryMark{Last: 5, Fence: 5})
	expect(start(), recorded+1, recorded+1)
}
