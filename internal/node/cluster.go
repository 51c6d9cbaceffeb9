package node

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/codec"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/placement"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/wire"
)

const (
	planEvery  = 200 * time.Millisecond
	briskEvery = 20 * time.Millisecond // while shards move: calls for them fail until every view has caught up
	briskFor   = time.Second           // after the last news
	calmEvery  = time.Second           // on an idle node whose operator has nothing to move
	calmCores  = 0.05

	placementFile = "placement" // the table as last known; losing it costs only time
	retiringFile  = "retiring"
)

// A cluster is this node's view of its operator's nodes, and of where the other operators' shards are.
type cluster struct {
	*node
	directory directory
	entered   chan struct{} // closed once the node has met its siblings, or found none
	changed   chan struct{} // the table or the members have
	gauge     gauge
	pacer     pacer

	mu       sync.Mutex
	planner  placement.Planner
	members  map[uint32]placement.Member
	unsaved  bool
	replicas int // that this node has on its disk
	voting   bool
	retiring bool
}

func newCluster(n *node) *cluster {
	c := &cluster{node: n, members: map[uint32]placement.Member{n.Index: {Address: n.Advertise}}, replicas: -1, unsaved: true, changed: make(chan struct{}, 1)}
	if c.entered = make(chan struct{}); n.Gossip == "" {
		close(c.entered)
	}
	c.directory.init(n.Network)
	c.planner = placement.Planner{Self: n.Index, Operator: n.self.Operator, Grace: n.Grace, Table: placement.NewTable(n.Network.Shards)}
	var saved placement.Holdings
	if data, err := os.ReadFile(filepath.Join(n.Data, placementFile)); err == nil && codec.Decode(data, &saved) == nil {
		c.planner.Table.Merge(saved)
	}
	_, err := os.Stat(filepath.Join(n.Data, retiringFile))
	c.retiring = !errors.Is(err, fs.ErrNotExist)
	n.core.SetHomes(n.self.Operator, c.planner.Table.Homes())
	return c
}

// foundPlacement saves the operator's whole first placement, and returns this node's part.
func (n *node) foundPlacement(nodes int) (shards []format.Shard, err error) {
	table := placement.First(n.Network.Shards, nodes)
	for _, held := range table {
		if held.Node == n.Index {
			shards = append(shards, held.Shard)
		}
	}
	return shards, n.saveFile(placementFile, codec.Encode((*placement.Holdings)(&table)))
}

func (n *node) saveFile(name string, data []byte) error {
	path := filepath.Join(n.Data, name)
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (c *cluster) run(ctx context.Context) error {
	plan, spread := c.planAlone, func(placement.Holdings) {}
	if c.Gossip != "" {
		g, err := joinSiblings(ctx, c)
		if err != nil {
			return err
		}
		defer g.close()
		plan, spread = c.plan, g.spread
		go c.shed(ctx)
	}
	began, stirred := time.Now(), time.Time{}
	for {
		var news placement.Holdings
		var table []byte
		if !c.inbox.run(ctx, func() { news, table = c.step(plan, time.Since(began)) }) {
			return nil
		}
		spread(news)
		c.askAround()
		if table != nil {
			stirred = time.Now()
			if err := c.saveFile(placementFile, table); err != nil {
				c.Log.Warn("cannot save the placement", "error", err)
			}
		}
		c.gauge.update(time.Now())
		c.rest(ctx, time.Since(stirred) < briskFor)
	}
}

// step plans, and returns the table too if that has changed. Only the loop may call it.
func (c *cluster) step(plan func(time.Duration) placement.Holdings, now time.Duration) (news placement.Holdings, table []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if news = plan(now); c.unsaved || len(news) > 0 {
		c.core.SetHomes(c.self.Operator, c.planner.Table.Homes())
		table, c.unsaved = codec.Encode((*placement.Holdings)(&c.planner.Table)), false
	}
	c.look()
	c.core.SetRest(time.Duration(c.pacer.rest.Load()))
	return news, table
}

// rest waits until the next plan is due, or there is news.
func (c *cluster) rest(ctx context.Context, stirred bool) {
	c.mu.Lock()
	moving, calm := c.planner.Moving(), c.voting && c.planner.Settled()
	nodes := len(c.members)
	c.mu.Unlock()
	c.pacer.adapt(nodes)
	wait := planEvery
	if idle := c.gauge.millicores.Load() < calmCores*1000; moving || stirred && c.Gossip != "" && (!idle || nodes <= toldAtOnce) {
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
func (c *cluster) planAlone(time.Duration) (news placement.Holdings) {
	for id := range format.Shard(c.Network.Shards) {
		c.core.Place(id, catchup.Order{Hold: true})
		held := placement.Holding{Shard: id, Node: c.Index}
		if s := c.core.Shard(id); s != nil {
			held.Epoch, held.Current = s.Last, s.Current()
		}
		if c.planner.Table[id] != held {
			c.planner.Table[id], c.unsaved = held, true
		}
	}
	return nil
}

func (c *cluster) plan(now time.Duration) placement.Holdings {
	return c.planner.Step(now, c.members, c.core)
}

// look notes how the node stands.
func (c *cluster) look() {
	current, wanted := c.core.Progress()
	c.voting, c.replicas = current == wanted, 0
	for range c.core.Shards {
		c.replicas++
	}
	c.directory.doubt(c.core.Misplaced)
}

// merge takes a sibling's news, and returns what was new.
func (c *cluster) merge(news placement.Holdings) placement.Holdings {
	c.mu.Lock()
	defer c.mu.Unlock()
	news = c.planner.Table.Merge(news)
	if len(news) > 0 {
		c.unsaved = true
		signal(c.changed)
	}
	return news
}

// health widens this node's health to its operator's shards. Its own count is exact, and the siblings' is gossip.
func (c *cluster) health(own wire.Health) *wire.Health {
	own.Nodes, own.Shards = c.count(nil)
	return &own
}

// count returns how many nodes hold the operator's current shards, and how many those are.
// Gossip is slow to tell of a sibling that has died or lost its disk, so its report overrules the table.
func (c *cluster) count(reports map[wire.NodeID]*report) (nodes, shards uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holders := map[uint32]bool{c.Index: true}
	for _, held := range c.planner.Table {
		_, lives := c.members[held.Node]
		switch r := reports[wire.NodeID{Operator: c.self.Operator, Index: held.Node}]; {
		case c.core.Shard(held.Shard).Current():
			shards++
		case lives && held.Node != c.Index && held.Current && !c.core.Unreachable(held.Node) && (r == nil || !r.behind.Has(held.Shard)):
			holders[held.Node] = true
			shards++
		}
	}
	return uint32(len(holders)), shards
}

// behind returns the shards that this node cannot vote in, though it knows of no other holder.
func (c *cluster) behind() (shards wire.ShardSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.planner.Table {
		if (held.Node == c.Index || held.Epoch == 0) && !c.core.Shard(held.Shard).Current() {
			shards.Add(held.Shard)
		}
	}
	return shards
}

func (c *cluster) awaitEntry(ctx context.Context) error {
	select {
	case <-c.entered:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// cannotDial has the calls for a sibling that is down declined at once.
func (c *cluster) cannotDial(ctx context.Context, id wire.NodeID) {
	if id.Operator == c.self.Operator {
		c.inbox.push(ctx, &c.inbox.calls, input{do: func() { c.core.CannotDial(id.Index) }})
	}
}

// peers returns a few nodes to gossip with: one of each other operator, and some siblings.
// Together these links connect all the nodes.
func (c *cluster) peers() []wire.NodeID {
	c.mu.Lock()
	siblings := slices.Sorted(maps.Keys(c.members))
	c.mu.Unlock()
	peers, at := c.directory.contacts(c.self), slices.Index(siblings, c.Index)
	for step := 1; step < len(siblings); step *= 4 {
		peers = append(peers, wire.NodeID{Operator: c.self.Operator, Index: siblings[(at+step)%len(siblings)]})
	}
	return peers
}

// retire has the siblings take this node's shards. It holds across restarts.
func (c *cluster) retire() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, m := range c.members {
		if index != c.Index && !m.Retiring {
			err := files.Replace(filepath.Join(c.Data, retiringFile), nil, 0o600)
			c.retiring = c.retiring || err == nil
			signal(c.changed)
			return err
		}
	}
	return errors.New("the operator has no other node to take this one's shards; add one first")
}

// holding returns how many shards are still on this node, and whether it has retired.
func (c *cluster) holding() (shards int, safeToStop bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.replicas, 0), c.retiring && c.replicas == 0
}
