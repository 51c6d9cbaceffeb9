package store

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOnlyASlowDiskThatBytesKeepBusyIsBound(t *testing.T) {
	for name, c := range map[string]struct {
		sync, idle    time.Duration
		rate, written int
		bound         bool
	}{
		"slow and busy":        {time.Millisecond, 0, 8 << 20, 500_000, true},
		"slow and mostly idle": {time.Millisecond, 20 * time.Millisecond, 8 << 20, 50_000, false},
		"slow to sync":         {50 * time.Millisecond, 0, 40 << 20, 500_000, false},
		"fast and busy":        {0, 0, 200 << 20, 2_000_000, false},
	} {
		var g gauge
		now, rng := time.Unix(1, 0), rand.New(rand.NewPCG(1, 2))
		for range 200 {
			began, bytes := now.Add(c.idle), c.written/2+rng.IntN(c.written)
			now = began.Add(c.sync + time.Duration(bytes)*time.Second/time.Duration(c.rate))
			g.add(began, now, bytes)
		}
		if g.bound(now) != c.bound || g.bound(now.Add(boundFor)) {
			t.Errorf("a disk that is %s is bound: %v, or it stays so", name, g.bound(now))
		}
	}
}

func TestCrashKeepsTheBlocksOfEveryRoundThatItKeeps(t *testing.T) {
	const perRound = 2
	rng := rand.New(rand.NewPCG(1, 2))
	crashes := crashesDuring(vfs.NewCrashableMem(), 1, 1, func(fs vfs.FS, durable *atomic.Int64) {
		s := openShelf(t, fs)
		for round := range byte(4) {
			for block := round * perRound; block < (round+1)*perRound; block++ {
				b := shelved{Slots: someSlots(rng)}
				b.Place = s.Segments().WriteInRound(1+uint64(round/2), b.Slots, recordOf(block))
				s.Put([]byte{block}, try.Value(binary.Append(nil, binary.BigEndian, b)))
			}
			try.OK(t, s.Seal().Sync())
			durable.Add(perRound)
		}
		try.OK(t, s.Scrub(t.Context()))
		try.OK(t, s.Close())
	})
	for _, c := range crashes {
		s := openShelf(t, c.fs)
		s.readAll()
		if len(s.blocks()) < int(c.durable) {
			t.Errorf("%d blocks are left of %d", len(s.blocks()), c.durable)
		}
		try.OK(t, s.Close())
	}
}
