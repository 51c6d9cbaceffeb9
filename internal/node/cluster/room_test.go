package cluster

import "testing"

func TestASilentNodesHotShardIsAllowedFor(t *testing.T) {
	own := load{bytes: 1000, shards: 100}
	for want, silent := range map[float64]load{50: own, 20: {bytes: 1300, shards: 100}, -50: {bytes: 2000, shards: 100}} {
		if got := roomIn(1500, own, nil, []load{silent}).Shards; got != want {
			t.Errorf("beside %v, %v shards fit, want %v", silent, got, want)
		}
	}
}

func TestALiveSiblingsHotShardCountsOnlyForMovesFromThere(t *testing.T) {
	own := load{bytes: 1000, shards: 100}
	room := roomIn(1500, own, map[uint32]load{1: own, 2: {bytes: 1300, shards: 100}}, nil)
	if room.Shards != 50 || room.Excess[1] != 0 || room.Excess[2] != 30 {
		t.Errorf("the room is %+v", room)
	}
}

// This is expected to fail, for a known issue: each node has all its bytes in one shard, and those do not fit.
func TestKnownToLetAHotShardOntoAnHeirThatHasOneToo(t *testing.T) {
	hot := load{bytes: 350, shards: 16}
	if room := roomIn(50, hot, map[uint32]load{1: hot}, nil); room.Shards <= room.Excess[1] {
		t.Error("the shard is kept away, so make this an ordinary test and drop the known issue")
	}
}
