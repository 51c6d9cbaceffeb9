package cluster

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol"
)

const (
	measureEvery  = time.Second // while shards may come
	measureSeldom = 5 * time.Second
	warnEvery     = 30 * time.Second
	tablesRest    = 500 // times as long as weighing the tables took, before they are weighed again

	// passingBytes bounds what a copy takes for a while beyond its own size, in the logs: up to twice that size.
	passingBytes = 1 << 30
)

// A roomGauge measures the disk.
type roomGauge struct {
	measured, warned time.Time
	tables           map[format.Shard]uint64 // bytes, as last weighed
	tablesDue        time.Time
}

// apportion makes the shards' own bytes add up to the store's. What belongs to none, such as the log, is shared evenly.
func apportion(own map[format.Shard]uint64, store uint64) {
	var sum uint64
	for _, bytes := range own {
		sum += bytes
	}
	for id, bytes := range own {
		if sum > store {
			own[id] = uint64(float64(bytes) / float64(sum) * float64(store))
		} else {
			own[id] += (store - sum) / uint64(len(own))
		}
	}
}

// measureRoom tells the planner the sizes of this node's shards, and how much more fits.
func (c *Cluster) measureRoom(ctx context.Context) {
	c.mu.Lock()
	every, cramped, moving := measureEvery, c.planner.Cramped(), c.planner.Moving()
	if c.planner.Settled() {
		every = measureSeldom
	}
	c.mu.Unlock()
	g, now := &c.room, time.Now()
	if c.Gossip == "" || now.Sub(g.measured) < every {
		return
	}
	g.measured = now
	if !moving && now.After(g.tablesDue) {
		g.tables = c.Tables()
		g.tablesDue = now.Add(min(tablesRest*time.Since(now), 10*time.Minute))
	}
	used, spare, err := c.Usage()
	if err != nil { // the disk's own watcher reports that
		return
	}
	if cramped && now.Sub(g.warned) >= warnEvery {
		g.warned = now
		c.Log.Warn("the disk has no room for more of the operator's shards; grow it, or add or start a node", "spare_mib", max(spare, 0)>>20)
	}
	c.loop.Do(ctx, func(core *protocol.Core) {
		own, waiting := map[format.Shard]uint64{}, core.WaitingBytes()
		for s := range core.Shards {
			own[s.ID] = g.tables[s.ID] + waiting[s.ID]
		}
		apportion(own, uint64(used))
		c.mu.Lock()
		defer c.mu.Unlock()
		for id, bytes := range own {
			if core.Shard(id).Current() {
				c.planner.SetSize(id, bytes)
			}
		}
		c.planner.SetRoom(max(spare/3, spare-passingBytes))
	})
}
