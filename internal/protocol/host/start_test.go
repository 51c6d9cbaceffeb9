package host_test

import (
	"math/rand/v2"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestACounterThatNamesAnotherDiskNeverVouches(t *testing.T) {
	key := format.GenerateKey()
	net := try.Value(format.NewNetwork("n", 1, []format.Operator{{Name: "a", Key: key.Address()}}))
	siblings := &wire.DiskStamp{Disk: 5, Counter: 9}
	for name, c := range map[string]struct{ first, then *wire.DiskStamp }{
		"a sibling's, which an earlier start saw too": {siblings, siblings},
		"zeros, after a start with none":              {nil, &wire.DiskStamp{}},
	} {
		var kept disk.Disk
		start := func(seed uint64, counter *wire.DiskStamp) wire.Kind {
			h := host.New(net, key, wire.NodeID{}, &kept, rand.New(rand.NewPCG(seed, 0)))
			verdict := try.Value(h.Start(counter))
			h.Close()
			h.Synced()
			h.Disk.Delete(host.TableSegment.Key(0)) // any later round
			h.Close()
			return verdict
		}
		start(1, c.first)
		if verdict := start(2, c.then); verdict != wire.Bad {
			t.Errorf("%s: the disk is %v", name, verdict)
		}
	}
}
