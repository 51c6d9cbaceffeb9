package host_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/testnet/try"
)

// grantsAfter has four peers each send a node so many bytes a round, for a second. It returns their last grants.
func grantsAfter(memory int, sent [4]uint64) (grants [4]uint64) {
	own := format.GenerateKey()
	operators := []format.Operator{{Name: "own", Key: own.Address()}}
	for _, name := range []string{"a", "b", "c", "d"} {
		operators = append(operators, format.Operator{Name: name, Key: format.GenerateKey().Address()})
	}
	net := try.Value(format.NewNetwork("n", 1, operators))
	h := host.New(net, own, wire.NodeID{}, new(disk.Disk), rand.New(rand.NewPCG(1, 0)))
	h.Memory = memory
	for round := range uint64(100) {
		h.Advance(h.Now + 10*time.Millisecond)
		for i, bytes := range sent {
			e := &wire.Envelope{Session: 1, Probe: true, Credit: wire.Credit{Spent: round * bytes}}
			h.Hear(wire.NodeID{Operator: uint8(i + 1)}, e)
		}
		for _, letter := range h.Close().Peers {
			grants[letter.To.Operator-1] = letter.Envelope.Credit.Grant
		}
		h.Synced()
	}
	return grants
}

func TestAllGrantsTogetherFitTheMemory(t *testing.T) {
	const memory, pages, writes = 128 << 20, 1 << 20, 16 << 10
	sent := [4]uint64{pages, pages, pages, writes}
	small, unbounded := grantsAfter(memory, sent), grantsAfter(0, sent)
	if all := small[0] + small[1] + small[2] + small[3]; all > memory/16 || all < memory/32 {
		t.Errorf("a node with %d MiB grants %v", memory>>20, small)
	}
	if small[3] != unbounded[3] || small[3] == 0 {
		t.Errorf("beside the others' pages, a peer that writes little gets %d in place of %d", small[3], unbounded[3])
	}
	if large := grantsAfter(4<<30, sent); large != unbounded {
		t.Errorf("a node with plenty grants %v in place of %v", large, unbounded)
	}
}
