package cluster

import (
	"context"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/placement"
)

const (
	planEvery  = 200 * time.Millisecond
	briskEvery = 20 * time.Millisecond // while shards move: calls for them fail until every view has caught up
	briskFor   = time.Second           // after the last news
	calmEvery  = time.Second           // on an idle node whose operator has nothing to move
	calmCores  = 0.05

	placementFile = "placement" // the table as last known
)

// Found saves the operator's whole first placement, and returns this node's part.
func (c Config) Found(nodes int) (shards []format.Shard, err error) {
	table := placement.First(c.Network.Shards, nodes)
	for _, held := range table {
		if held.Node == c.Self.Index {
			shards = append(shards, held.Shard)
		}
	}
	return shards, files.ReplaceSummed(filepath.Join(c.Data, placementFile), codec.Encode((*placement.Holdings)(&table)), 0o600)
}

func (c *Cluster) loadPlacement() {
	c.load(placementFile, func(data []byte) error {
		var saved placement.Holdings
		err := codec.Decode(data, &saved)
		if err == nil {
			c.planner.Table.Merge(saved)
		}
		return err
	})
}

// Run keeps the view and the node's shards up to date, until ctx ends.
func (c *Cluster) Run(ctx context.Context) error {
	defer c.saver.start()()
	plan, spread := c.planAlone, func(placement.Holdings) error { return nil }
	if c.Gossip != "" {
		if err := c.resumeRetirement(ctx); err != nil { // first, since the node speaks to nobody until it has joined
			return err
		}
		g, err := joinSiblings(ctx, c)
		if err != nil {
			return err
		}
		defer g.close()
		plan, spread = g.planAmong, g.spread
	}
	var stirred time.Time
	for {
		c.measureRoom(ctx)
		var news placement.Holdings
		var table []byte
		if !c.loop.Do(ctx, func(core *protocol.Core) { news, table = c.step(core, plan, time.Since(c.began)) }) {
			return nil
		}
		if c.standing.replaced {
			return c.endReplaced()
		}
		if err := spread(news); err != nil {
			return err
		}
		c.shareLoads()
		c.askAround()
		if table != nil {
			stirred = time.Now()
			c.saver.save(placementFile, table)
		}
		c.cpu.update(time.Now(), c.CPUTime)
		c.rest(ctx, time.Since(stirred) < briskFor)
	}
}

// step plans, and returns the table too if that has changed.
func (c *Cluster) step(core *protocol.Core, plan func(*protocol.Core, time.Duration) placement.Holdings, now time.Duration) (news placement.Holdings, table []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchForTwin(core, now)
	if c.standing.replaced {
		return nil, nil
	}
	news = plan(core, now)
	if c.unsaved || len(news) > 0 {
		core.SetHomes(c.Self.Operator, c.planner.Table.Homes())
		table, c.unsaved = codec.Encode((*placement.Holdings)(&c.planner.Table)), false
	}
	c.look(core)
	return news, table
}

// rest waits until the next plan is due, or there is news.
func (c *Cluster) rest(ctx context.Context, stirred bool) {
	c.mu.Lock()
	moving, calm := c.planner.Moving(), c.voting && c.planner.Settled() && !c.balance.Busy()
	nodes := len(c.members)
	c.mu.Unlock()
	c.loop.FitTick(nodes, float64(c.Millicores())/1000)
	wait := planEvery
	if idle := c.cpu.millicores.Load() < calmCores*1000; moving || stirred && c.Gossip != "" && (!idle || nodes <= toldAtOnce) {
		wait = briskEvery
	} else if calm && idle && c.directory.settled() {
		wait = calmEvery
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	case <-c.changed:
		pause.For(ctx, briskEvery/4) // news comes in bursts
	}
}

// planAlone is the plan of an operator's only node: it holds every shard.
func (c *Cluster) planAlone(core *protocol.Core, _ time.Duration) (news placement.Holdings) {
	core.SetSiblings([]uint32{c.Self.Index})
	for id := range format.Shard(c.Network.Shards) {
		core.Place(id, catchup.Order{Hold: true, Once: c.standing.served})
		held := placement.Holding{Shard: id, Node: c.Self.Index}
		if s := core.Shard(id); s != nil {
			held.Epoch, held.Current = s.Last(), s.Current()
		}
		if c.planner.Table[id] != held {
			c.planner.Table[id], c.unsaved = held, true
		}
	}
	return nil
}

func (c *Cluster) plan(core *protocol.Core, now time.Duration) placement.Holdings {
	c.weigh(core, now)
	return c.planner.Step(now, c.members, core)
}

// look notes how the node stands.
func (c *Cluster) look(core *protocol.Core) {
	current, wanted := core.Progress()
	c.voting, c.replicas, c.whole = current == wanted, 0, 0
	for s := range core.Shards {
		c.replicas++
		if s.Kind() != wire.Bad {
			c.whole++
		}
		c.anyShard = s.ID
	}
	c.directory.doubt(core.Misplaced)
}

// merge takes a sibling's news, and returns what was new.
func (c *Cluster) merge(news placement.Holdings) placement.Holdings {
	c.mu.Lock()
	defer c.mu.Unlock()
	news = c.planner.Table.Merge(news)
	if len(news) > 0 {
		c.unsaved = true
		c.changed.Raise()
	}
	return news
}
