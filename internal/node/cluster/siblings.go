package cluster

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/placement"
)

const (
	newsPerPacket = 64
	toldAtOnce    = 16 // siblings, from the lowest number up, that get news without waiting for gossip
)

// A gossip message starts with its kind.
const (
	tagNews = iota
	tagKnock
	tagHeard
)

func tagged(tag byte, body codec.Value) []byte { return codec.Write([]byte{tag}, body.Code) }

// siblings is the gossip among one operator's nodes: who lives, and who holds what.
type siblings struct {
	*Cluster
	list      atomic.Pointer[memberlist.Memberlist] // nil while it is being made
	queue     memberlist.TransmitLimitedQueue
	twin      atomic.Pointer[twin]
	announced memberCard
	sought    time.Duration // when it last asked the peers for its siblings
	seekAs    seeker
	seekVia   []wire.NodeID // the peers that it has yet to ask

	// Under the cluster's lock.
	known      map[uint32]string // the gossip address of every loop whose node runs, or has not retired
	remembered map[uint32]string // as last given to the saver
	emptied    map[uint32]bool   // the nodes whose cards say so
	final      bool              // this node's disk says that it has retired
}

func nameOf(index uint32) string { return strconv.FormatUint(uint64(index), 10) }

type memberCard struct {
	placement.Member
	Emptied bool // it has retired, and has no replica left

	Loops, Resting uint8 // how many it runs, and how many of the last of those should hold no shard
}

func (m *memberCard) Code(c *codec.Coder) {
	c.Text(&m.Address, wire.MaxAddress)
	c.Bool(&m.Retiring)
	c.Bool(&m.Emptied)
	codec.Uint(c, &m.Loops)
	codec.Uint(c, &m.Resting)
}

func joinSiblings(ctx context.Context, c *Cluster) (*siblings, error) {
	g := &siblings{Cluster: c, known: map[uint32]string{}, emptied: map[uint32]bool{}}
	g.recall()
	c.planner.Joins = slices.ContainsFunc(c.Join, func(seed string) bool { return seed != c.Gossip })
	g.queue.RetransmitMult = 3
	g.queue.NumNodes = func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.liveNodes())
	}
	var list *memberlist.Memberlist
	config, err := c.gossipConfig()
	if err == nil {
		config.Delegate, config.Events, config.Conflict, config.Ping = g, g, g, g
		list, err = memberlist.Create(config)
	}
	if err != nil {
		return nil, fmt.Errorf("gossip on %s: %w", c.Gossip, err)
	}
	g.list.Store(list)
	g.enter(ctx)
	return g, nil
}

func (c Config) gossipConfig() (*memberlist.Config, error) {
	bind, err := net.ResolveTCPAddr("tcp", c.Gossip)
	if err != nil {
		return nil, err
	}
	config, seed := memberlist.DefaultLANConfig(), c.Key.Seed()
	config.Name, config.BindPort, config.AdvertisePort = nameOf(c.Self.Index), bind.Port, bind.Port
	if bind.IP != nil && !bind.IP.IsUnspecified() {
		config.BindAddr, config.AdvertiseAddr = bind.IP.String(), bind.IP.String()
	} else if reach, err := net.ResolveTCPAddr("tcp", c.Advertise); err != nil || reach.IP == nil || reach.IP.IsUnspecified() {
		return nil, fmt.Errorf("others cannot dial %q: set advertise to this node's host and port", c.Advertise)
	} else {
		config.AdvertiseAddr = c.offLoopback(reach.IP).String()
	}
	config.TCPTimeout, config.PushPullInterval, config.DeadNodeReclaimTime = 2*time.Second, 10*time.Second, time.Second
	// Half the usual pace, for an idle node's sake. Calls do not wait on gossip: a failed dial declines them at once.
	config.ProbeInterval, config.ProbeTimeout, config.GossipInterval = 2*time.Second, time.Second, 400*time.Millisecond
	config.EnableCompression = false // it costs more than the packets do
	config.Logger = slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug)
	// Gossip has no hello, so the version is in its key: a sibling of another version hears nothing.
	config.SecretKey, err = hkdf.Key(sha256.New, seed[:], c.Network.ID[:], fmt.Sprintf("noterelay/%d/gossip", wire.PeerVersion), 32)
	return config, err
}

func (g *siblings) close() { _ = g.list.Load().Shutdown() } // no leaving: a node that stops keeps its shards for the grace period

type broadcast []byte

func (broadcast) Invalidates(memberlist.Broadcast) bool { return false }
func (b broadcast) Message() []byte                     { return b }
func (broadcast) Finished()                             {}
func (broadcast) UniqueBroadcast()                      {}

func (g *siblings) queueNews(news placement.Holdings) {
	for part := range slices.Chunk(news, newsPerPacket) {
		g.queue.QueueBroadcast(broadcast(tagged(tagNews, &part)))
	}
}

// spread gossips this node's own news. It fails if the node must end.
func (g *siblings) spread(news placement.Holdings) error {
	g.queueNews(news)
	g.tell(news)
	g.remember()
	g.sendSeeking()
	g.joinSeeker()
	if err := g.saveRetirement(); err != nil {
		return err
	}
	g.announceRetirement()
	return g.yieldToTwin()
}

// tell hurries news to the first nodes, which are all of a small operator and the seeds of a large one.
func (g *siblings) tell(news placement.Holdings) {
	list := g.list.Load()
	for part := range slices.Chunk(news, newsPerPacket) {
		for _, to := range g.firstSiblings() {
			_ = list.SendToAddress(to, tagged(tagNews, &part)) // gossip makes up for a loss
		}
	}
}

func (g *siblings) firstSiblings() (first []memberlist.Address) {
	g.mu.Lock()
	defer g.mu.Unlock()
	members := g.liveNodes()
	for _, index := range members[:min(len(members), toldAtOnce)] {
		if index != g.Self.Index {
			first = append(first, memberlist.Address{Addr: g.known[index], Name: nameOf(index)})
		}
	}
	return first
}

func (g *siblings) card() *memberCard {
	g.mu.Lock()
	defer g.mu.Unlock()
	card := g.ownCard()
	card.Emptied = g.final
	return &card
}

// NodeMeta and the methods below are memberlist's delegates.
func (g *siblings) NodeMeta(int) []byte { return codec.Encode(g.card()) }

func (g *siblings) GetBroadcasts(overhead, limit int) [][]byte {
	return g.queue.GetBroadcasts(overhead, limit)
}

func (g *siblings) NotifyMsg(data []byte) {
	switch {
	case len(data) == 0:
	case data[0] == tagNews:
		g.queueNews(g.read(data[1:]))
	case data[0] == tagKnock:
		g.onKnock(data[1:])
	}
}

// A state is all that siblings swap when they meet, and now and then afterwards.
type state struct {
	table placement.Holdings
	pins  placement.Pins
	sizes placement.Sizes
}

func (s *state) Code(c *codec.Coder) {
	s.table.Code(c)
	s.pins.Code(c)
	s.sizes.Code(c)
}

func (g *siblings) MergeRemoteState(data []byte, _ bool) {
	var theirs state
	if codec.Decode(data, &theirs) == nil {
		g.mergeSizes(theirs.sizes)
		g.merge(theirs.table)
		g.mergePins(theirs.pins)
	}
}

func (g *siblings) read(data []byte) (news placement.Holdings) {
	if codec.Decode(data, &news) != nil {
		return nil
	}
	return g.merge(news)
}

func (g *siblings) LocalState(bool) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	return codec.Encode(&state{placement.Holdings(g.planner.Table), g.planner.Pins, g.planner.Sizes()})
}

func (g *siblings) NotifyJoin(n *memberlist.Node) { g.NotifyUpdate(n) }

func (g *siblings) NotifyUpdate(n *memberlist.Node) {
	var card memberCard
	index, err := strconv.ParseUint(n.Name, 10, 32)
	if err != nil || codec.Decode(n.Meta, &card) != nil {
		return
	}
	g.peers.Learn(wire.NodeID{Operator: g.Self.Operator, Index: uint32(index)}, card.Address)
	defer g.arrivals.Add(1)
	defer g.changed.Raise()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setMembers(uint32(index), card)
	// A loop that the node no longer runs stays known. It is asked for, and the node then starts it again.
	for _, number := range allLoops(uint32(index)) {
		_, lives := g.members[number]
		if _, known := g.known[number]; lives || known {
			g.known[number] = n.Address()
		}
	}
	g.emptied[uint32(index)] = card.Emptied
}

func (g *siblings) NotifyLeave(n *memberlist.Node) {
	defer g.changed.Raise()
	g.mu.Lock()
	defer g.mu.Unlock()
	if index, err := strconv.ParseUint(n.Name, 10, 32); err == nil && uint32(index) != g.Self.Index {
		if slices.Contains(g.retired(), uint32(index)) { // or else it has died on its way out
			for _, number := range allLoops(uint32(index)) {
				delete(g.known, number)
			}
		}
		g.dropMembers(uint32(index))
	}
}
