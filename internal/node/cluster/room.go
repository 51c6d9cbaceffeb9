package cluster

import (
	"math"
	"slices"
	"time"
)

const (
	measureEvery  = time.Second // while shards may come
	measureSeldom = 5 * time.Second
	warnEvery     = 30 * time.Second

	// passingBytes bounds what a copy takes for a while beyond its own size, in the logs: up to twice that size.
	passingBytes = 1 << 30
)

// A roomGauge is when the disk was last measured, and when a lack of room was last logged.
type roomGauge struct{ measured, warned time.Time }

// A load is the size of a node's store, and how many whole replicas are in it.
type load struct{ bytes, shards uint64 }

// shardsThatFit counts the shards of the usual size that fit into spare bytes. What a silent node
// has above the usual is set aside first, since it may all be in the first shard that is taken.
func shardsThatFit(own load, spare int64, silent []load) float64 {
	if own.shards == 0 && spare > 0 {
		return math.Inf(1)
	}
	usual, left := float64(max(own.bytes, 1))/float64(max(own.shards, 1)), float64(max(spare/3, spare-passingBytes))
	for _, other := range silent {
		left -= max(float64(other.bytes)-usual*float64(other.shards), 0)
	}
	return left / usual
}

// measureRoom tells the planner how many more shards fit.
func (c *Cluster) measureRoom() {
	c.mu.Lock()
	every, cramped := measureEvery, c.planner.Cramped()
	if c.planner.Settled() {
		every = measureSeldom
	}
	c.mu.Unlock()
	if c.Gossip == "" || time.Since(c.room.measured) < every {
		return
	}
	c.room.measured = time.Now()
	used, spare, err := c.Usage()
	if err != nil { // the disk's own watcher reports that
		return
	}
	if cramped && time.Since(c.room.warned) >= warnEvery {
		c.room.warned = time.Now()
		c.Log.Warn("the disk has no room for more of the operator's shards; grow it, or add or start a node", "spare_mib", max(spare, 0)>>20)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own = load{uint64(used), uint64(c.whole)}
	var silent []load
	holders := c.planner.Table.Homes()
	for index, said := range c.loads {
		if _, lives := c.members[index]; !lives && slices.Contains(holders, index) {
			silent = append(silent, said)
		}
	}
	c.planner.SetRoom(shardsThatFit(c.own, spare, silent))
}
