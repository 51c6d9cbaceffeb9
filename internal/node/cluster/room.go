package cluster

import (
	"math"
	"time"
)

const (
	measureEvery = time.Second // while shards may come
	warnEvery    = 30 * time.Second
)

// A roomGauge is when the disk was last measured, and when a lack of room was last logged.
type roomGauge struct{ measured, warned time.Time }

// measureRoom tells the planner how many more shards fit, going by the size of those that are here.
func (c *Cluster) measureRoom() {
	c.mu.Lock()
	settled, cramped, whole := c.planner.Settled(), c.planner.Cramped(), c.whole
	c.mu.Unlock()
	if settled || c.Gossip == "" || time.Since(c.room.measured) < measureEvery {
		return
	}
	c.room.measured = time.Now()
	used, spare, err := c.Usage()
	shards := math.Inf(1)
	if err == nil && (whole > 0 || spare <= 0) {
		shards = float64(spare) * float64(whole) / float64(max(used, 1))
	}
	if cramped && time.Since(c.room.warned) >= warnEvery {
		c.room.warned = time.Now()
		c.Log.Warn("the disk has no room for more of the operator's shards; grow it, or add or start a node", "spare_mib", max(spare, 0)>>20)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.planner.SetRoom(shards)
}
