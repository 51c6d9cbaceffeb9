package host_test

import (
	"math/rand/v2"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
)

func TestOnlyAFirstDiskThatFollowsAnotherIsRefused(t *testing.T) {
	const first, secondFirst, later, other = 2, 4, 3, 5 // disk ids
	key := format.GenerateKey()
	net, err := format.NewNetwork("n", 1, []format.Operator{{Name: "a", Key: key.Address()}, {Name: "b", Key: format.GenerateKey().Address()}})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		met, then uint64
		heard     bool
	}{
		"a restart":                                  {first, first, true},
		"a reboot, a restore or a wipe":              {first, later, true},
		"a number that is used again":                {later, other, true},
		"a second first disk":                        {first, secondFirst, false},
		"after an empty disk, or an earlier build's": {later, secondFirst, false},
	} {
		t.Run(name, func(t *testing.T) {
			var kept disk.Disk
			hear := func(session, id uint64) bool { // each time after a restart of its own
				h := host.New(net, key, wire.NodeID{}, &kept, rand.New(rand.NewPCG(session, 0)))
				stamp := wire.DiskStamp{Disk: id, Counter: 1}
				return h.Hear(wire.NodeID{Operator: 1}, &wire.Envelope{Session: session, Boot: stamp, Stamp: stamp})
			}
			if !hear(1, c.met) || hear(2, c.then) != c.heard {
				t.Fatalf("want the first heard, and the second heard: %t", c.heard)
			}
		})
	}
}
