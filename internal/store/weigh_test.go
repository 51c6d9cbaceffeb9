package store

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAPrefixWeighsAboutWhatItHolds(t *testing.T) {
	s := mustOpen(t, vfs.NewMem(), busy)
	defer func() { try.OK(t, s.Close()) }()
	held := map[string]struct{ keys, size int }{"aa": {3, 50_000}, "ab": {5000, 100}, "b\xff": {5000, 2000}}
	for prefix, h := range held {
		for i := range uint64(h.keys) {
			s.Insert(binary.BigEndian.AppendUint64(append([]byte(prefix), make([]byte, 32)...), i), make([]byte, h.size))
		}
	}
	s.Put([]byte("a"), []byte("shorter than a prefix"))
	try.OK(t, s.Seal().Sync())
	weights := map[string]int{}
	for ; len(weights) == 0; time.Sleep(busy.tick) { // until the checkpoint
		try.OK(t, s.Weigh(2, func(prefix []byte, bytes uint64) { weights[string(prefix)] += int(bytes) }))
	}
	for prefix, h := range held {
		if got, want := weights[prefix], h.keys*h.size; got < want*3/4 || got > want*5/4 || len(weights) != len(held) {
			t.Errorf("%q holds %d bytes, and the weights are %v", prefix, want, weights)
		}
	}
}
