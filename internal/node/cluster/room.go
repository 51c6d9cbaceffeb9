package cluster

import (
	"math"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol/placement"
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

// roomIn measures spare bytes in shards of the usual size. What the silent nodes have
// above the usual is set aside first, since their shards are taken over together.
func roomIn(spare int64, own load, live map[uint32]load, silent []load) placement.Room {
	if own.shards == 0 && spare > 0 {
		return placement.Room{Shards: math.Inf(1)}
	}
	usual := float64(max(own.bytes, 1)) / float64(max(own.shards, 1))
	excess := func(other load) float64 { return max(float64(other.bytes)/usual-float64(other.shards), 0) }
	room := placement.Room{Shards: float64(max(spare/3, spare-passingBytes)) / usual, Excess: map[uint32]float64{}}
	for _, other := range silent {
		room.Shards -= excess(other)
	}
	for index, other := range live {
		room.Excess[index] = excess(other)
	}
	return room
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
	live, holders := map[uint32]load{}, c.planner.Table.Homes()
	for index, said := range c.loads {
		if _, lives := c.members[index]; lives {
			live[index] = said
		} else if slices.Contains(holders, index) {
			silent = append(silent, said)
		}
	}
	c.planner.SetRoom(roomIn(spare, c.own, live, silent))
}
