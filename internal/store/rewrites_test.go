package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/pebbleguard"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Wallets' records have random keys, so each checkpoint overlaps all of the level below it.
func TestScatteredKeysAreRewrittenOnlyAFewTimes(t *testing.T) {
	const checkpoints, keys, size, mostRewrites = 100, 200, 800, 14
	lim := fit(Budget{Memory: 128 << 20}, 0)
	tables := try.Value(openTables(vfs.NewMem(), testDir, pebbleguard.New(ErrDamaged), lim, false))
	rng, value := rand.New(rand.NewPCG(1, 2)), make([]byte, size)
	for round := range uint64(checkpoints) {
		l := newLayer()
		for range keys {
			l.apply(kindPut, binary.BigEndian.AppendUint64([]byte{'e'}, rng.Uint64()), value)
		}
		try.OK(t, tables.absorb(l, mark{Through: round}))
		try.Until(t, "the compactions end", func() bool { return tables.db.Metrics().Compact.NumInProgress == 0 })
	}
	var compacted uint64
	for _, level := range tables.db.Metrics().Levels {
		compacted += level.TableBytesCompacted
	}
	if rewrites := compacted / (checkpoints * keys * size); rewrites > mostRewrites {
		t.Errorf("each byte was written again %d times", rewrites)
	}
	try.OK(t, tables.db.Close())
}
