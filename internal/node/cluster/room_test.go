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
