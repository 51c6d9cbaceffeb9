package cluster

import (
	"maps"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol/placement"
)

func TestANodeRemembersTheSizeOfASilentSiblingsShard(t *testing.T) {
	data := t.TempDir()
	start := func() *Cluster {
		c := &Cluster{Config: Config{Data: data}, saver: saver{folder: data, wake: pause.NewSignal(), unsaved: map[string][]byte{}}}
		c.planner.Table = placement.First(4, 2)
		c.loadSizes()
		return c
	}
	c := start()
	for version := range uint64(3) {
		sizes := placement.Sizes{{Shard: 2, Version: version + 1, Bytes: 100 << 20 << version}}
		c.planner.MergeSizes(sizes)
		c.saveSizes()
		c.saver.flush(true)
		if got := start().planner.Sizes(); !slices.Equal(got, sizes) {
			t.Errorf("after a restart it knows %v, want %v", got, sizes)
		}
	}
}

func TestShardsShareAStoreByTheirOwnBytes(t *testing.T) {
	for store, want := range map[uint64]map[format.Shard]uint64{1000: {1: 900, 2: 100}, 400: {1: 400, 2: 0}} {
		own := map[format.Shard]uint64{1: 800, 2: 0}
		apportion(own, store)
		if !maps.Equal(own, want) {
			t.Errorf("in a store of %d bytes the shards take %v, want %v", store, own, want)
		}
	}
}
