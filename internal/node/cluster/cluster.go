// Package cluster is a node's view of its operator's nodes, and of where the other operators' shards are.
// It decides which shards this node holds.
package cluster

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// Config describes a node's place in its operator.
type Config struct {
	Network   *format.Network
	Key       format.Key
	Self      wire.NodeID
	Advertise string
	Gossip    string        // empty if the operator has only this node
	Join      []string      // the gossip addresses of some siblings
	Grace     time.Duration // that a silent one keeps its shards
	WorkScale int           // times that work counts; 0 means once
	Data      string
	Log       *slog.Logger
	CPUTime   func() time.Duration                  // used so far
	Usage     func() (used, spare int64, err error) // bytes, of the data folder
	Tables    func() map[format.Shard]uint64        // the bytes of each shard in the store's tables
}

// A Cluster is that view.
type Cluster struct {
	Config
	loop      *loop.Loop
	peers     *peer.Peers
	directory directory
	saver     saver
	changed   pause.Signal // the table or the members have
	arrivals  atomic.Uint64
	seeker    atomic.Pointer[seeker] // the last that this node has yet to join
	cpu       cpuGauge
	room      roomGauge
	began     time.Time

	mu       sync.Mutex
	planner  placement.Planner
	balance  balance
	members  map[uint32]placement.Member
	unsaved  bool
	released bool         // it has no replica left, and has told its siblings
	replicas int          // that this node has on its disk
	whole    int          // those of them that are not bad
	anyShard format.Shard // one of those
	voting   bool
	retiring bool
	standing standing
}

// New returns the view that the node last saved.
func New(cfg Config, l *loop.Loop, peers *peer.Peers) *Cluster {
	c := &Cluster{Config: cfg, loop: l, peers: peers, replicas: -1, unsaved: true, changed: pause.NewSignal(), began: time.Now()}
	c.members = map[uint32]placement.Member{cfg.Self.Index: {Address: cfg.Advertise}}
	c.directory.init(cfg.Network)
	c.planner = placement.Planner{Self: cfg.Self.Index, Operator: cfg.Self.Operator, Grace: cfg.Grace, Table: placement.NewTable(cfg.Network.Shards)}
	c.saver = saver{folder: cfg.Data, log: cfg.Log, wake: pause.NewSignal(), unsaved: map[string][]byte{}}
	c.loadPlacement()
	c.loadPins()
	c.loadSizes()
	c.retiring = cfg.wasRetiring()
	c.planner.Retired = errors.Is(CheckRetired(cfg.Data), ErrRetired) // a process may open its store again
	homes := c.planner.Table.Homes()
	l.Post(func(core *protocol.Core) { core.SetHomes(cfg.Self.Operator, homes) })
	peers.Handle(peer.TopicAskLayout, c.onAskLayout)
	peers.Handle(peer.TopicLayout, c.onLayout)
	peers.Handle(peer.TopicAskRelayed, c.onAskRelayed)
	peers.Handle(peer.TopicRelayedLayout, c.onRelayedLayout)
	peers.Handle(peer.TopicGuessedLayout, c.onGuessedLayout)
	peers.Handle(peer.TopicSeekSiblings, c.onSeekSiblings)
	peers.Handle(peer.TopicSoughtBy, c.onSoughtBy)
	peers.Handle(peer.TopicLoads, c.onLoads)
	peers.Handle(peer.TopicPins, c.onPins)
	peers.Handle(peer.TopicOfferedPins, c.onOfferedPins)
	if cfg.Gossip == "" {
		peers.Open()
	}
	return c
}

// Neighbours returns a few nodes to gossip with: one of each other operator, and some siblings.
// Together these links connect all the nodes.
func (c *Cluster) Neighbours() []wire.NodeID {
	c.mu.Lock()
	siblings := slices.Sorted(maps.Keys(c.members))
	c.mu.Unlock()
	nodes, at := c.Contacts(), slices.Index(siblings, c.Self.Index)
	for step := 1; step < len(siblings); step *= 4 {
		nodes = append(nodes, wire.NodeID{Operator: c.Self.Operator, Index: siblings[(at+step)%len(siblings)]})
	}
	return nodes
}

// Siblings returns the operator's other live nodes.
func (c *Cluster) Siblings() (nodes []wire.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := range c.members {
		if index != c.Self.Index {
			nodes = append(nodes, wire.NodeID{Operator: c.Self.Operator, Index: index})
		}
	}
	return nodes
}

// Arrivals counts the times that a sibling has joined or changed.
func (c *Cluster) Arrivals() uint64 { return c.arrivals.Load() }

// HolderOf returns the address of the live sibling that votes in a shard, or nothing.
func (c *Cluster) HolderOf(shard format.Shard) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.planner.Table[shard]; held.Current && held.Node != c.Self.Index {
		return c.members[held.Node].Address
	}
	return ""
}
