package chain

import (
	"encoding/binary"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

func TestTheRestingRecordsFitTheNodesOwnMemory(t *testing.T) {
	const machine = 128 << 30
	for _, own := range []int{host.LeastMemory, 128 << 20, 1 << 30} {
		h := &host.Host{Memory: machine, OwnMemory: own}
		records := newResting(h, newAtHand(h))
		var wallet format.Address
		for i := range uint32(100_000) {
			binary.BigEndian.PutUint32(wallet[:], i)
			records.Add(wallet, nil)
		}
		if bytes := records.Len() * restingBytes; bytes > own/10 || bytes < own/20 {
			t.Errorf("a node with %d MiB keeps %d MiB of records", own>>20, bytes>>20)
		}
	}
}
