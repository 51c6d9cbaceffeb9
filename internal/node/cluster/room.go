package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

const (
	measureEvery  = time.Second // while shards may come
	measureSeldom = 5 * time.Second
	warnEvery     = 30 * time.Second

	// passingBytes bounds what a copy takes for a while beyond its own size, in the logs: up to twice that size.
	passingBytes = 1 << 30

	sizesFile = "sizes" // of the operator's shards, since a silent sibling cannot tell them again
)

// A roomGauge measures the disk.
type roomGauge struct {
	measured, warned time.Time
	tables           scale
	saved            map[format.Shard]uint64 // bytes, as in sizesFile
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
	if c.alone() || now.Sub(g.measured) < every && !g.tables.hasNews() {
		return
	}
	g.measured = now
	if !moving {
		g.tables.weighIfDue(c.weighTables)
	}
	tables := g.tables.latest()
	var used [wire.MaxLoops]int64
	var stored, spare int64
	for k, l := range c.loops {
		var err error
		used[k], spare, err = l.Disk.Usage()
		if err != nil { // the disk's own watcher reports that
			return
		}
		stored += used[k]
	}
	if cramped && now.Sub(g.warned) >= warnEvery {
		g.warned = now
		c.Log.Warn("the disk has no room for more of the operator's shards; grow it, or add or start a node", "spare_mib", max(spare, 0)>>20)
	}
	sizes, _ := loop.GetAll(ctx, c.loops, func(core *protocol.Core) map[format.Shard]uint64 {
		k := wire.LoopOf(core.Self().Index)
		if tables == nil { // the sizes that it has saved are better than a guess
			return nil
		}
		return currentSizes(core, tables[k], uint64(used[k]))
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, own := range sizes {
		for id, bytes := range own {
			c.planner.SetSize(id, bytes)
		}
	}
	c.planner.SetStored(stored)
	c.planner.SetRoom(max(spare/3, spare-passingBytes))
	c.saveSizes()
}

func (c *Cluster) weighTables() (all weights) {
	for _, l := range c.loops {
		all = append(all, l.Disk.TablesByShard())
	}
	return all
}

// currentSizes returns the bytes of the shards that a loop votes in, given those of its tables and of its whole store.
func currentSizes(core *protocol.Core, tables map[format.Shard]uint64, store uint64) map[format.Shard]uint64 {
	own, waiting := map[format.Shard]uint64{}, core.WaitingBytes()
	for s := range core.Shards {
		own[s.ID] = tables[s.ID] + waiting[s.ID]
	}
	apportion(own, store)
	maps.DeleteFunc(own, func(id format.Shard, _ uint64) bool { return !core.Shard(id).Current() })
	return own
}

func (c *Cluster) loadSizes() {
	c.load(sizesFile, func(data []byte) error {
		var saved placement.Sizes
		err := codec.Decode(data, &saved)
		if err == nil {
			c.planner.MergeSizes(saved)
		}
		return err
	})
}

// saveSizes saves them if one has changed by much. The caller holds the lock.
func (c *Cluster) saveSizes() {
	sizes := c.planner.Sizes()
	changed := func(s placement.Size) bool {
		was := c.room.saved[s.Shard]
		return max(was, s.Bytes)-min(was, s.Bytes) > was/8+1<<20
	}
	if !slices.ContainsFunc(sizes, changed) {
		return
	}
	c.room.saved = map[format.Shard]uint64{}
	for _, s := range sizes {
		c.room.saved[s.Shard] = s.Bytes
	}
	c.saver.save(sizesFile, codec.Encode(&sizes))
}
