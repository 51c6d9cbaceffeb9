package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestPackedTablesFindEveryRecordAndKeepToTheirLimit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	cache := offsets{limit: 3 * offsetsChunk, at: map[blockName]int64{}}
	padding := make([]byte, 1<<17)
	var tables []blockTable
	for segment := range uint64(1000) {
		slots, place := kv.Slots{rng.Uint64(), 0, math.MaxUint64, 1 << 63, 1, rng.Uint64(), math.MaxUint64, rng.Uint64()}, kv.Place{Segment: segment}
		block := appendBlock(nil, salt{}, place, slots, func(buf []byte, slot int, _ kv.Part) []byte {
			if slot == 130 {
				return append(buf, padding...)
			}
			return append(buf, padding[:rng.IntN(3)*100]...)
		})
		place.Size = uint64(len(block))
		tables = append(tables, try.Value(blockReader{bytes.NewReader(block), salt{}, place}.table()))
		cache.add(place, &tables[segment])
	}
	if len(cache.chunks) > 3 || len(cache.at) == len(tables) {
		t.Fatalf("the cache has %d tables in %d chunks", len(cache.at), len(cache.chunks))
	}
	for segment := len(tables) - len(cache.at); segment < len(tables); segment++ {
		packed, table := cache.find(kv.Place{Segment: uint64(segment)}), &tables[segment]
		for slot := range kv.BlockSlots {
			got, found := extentOf(packed, slot)
			rank := table.rank(slot, kv.Head)
			if found != table.slots.Has(slot) || found && got != (extent{table.start(rank), table.start(rank + 1), table.start(rank + 2)}) {
				t.Fatalf("slot %d of block %d is at %v, %v", slot, segment, got, found)
			}
		}
	}
}
