package cluster

import (
	"maps"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestShardsShareAStoreByTheirOwnBytes(t *testing.T) {
	for store, want := range map[uint64]map[format.Shard]uint64{1000: {1: 900, 2: 100}, 400: {1: 400, 2: 0}} {
		own := map[format.Shard]uint64{1: 800, 2: 0}
		apportion(own, store)
		if !maps.Equal(own, want) {
			t.Errorf("in a store of %d bytes the shards take %v, want %v", store, own, want)
		}
	}
}
