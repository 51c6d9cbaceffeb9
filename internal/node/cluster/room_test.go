package cluster

import "testing"

func TestASilentNodesHotShardIsAllowedFor(t *testing.T) {
	own := load{bytes: 1000, shards: 100}
	for want, silent := range map[float64]load{50: own, 20: {bytes: 1300, shards: 100}, -50: {bytes: 2000, shards: 100}} {
		if got := shardsThatFit(own, 1500, []load{silent}); got != want {
			t.Errorf("beside %v, %v shards fit, want %v", silent, got, want)
		}
	}
}
