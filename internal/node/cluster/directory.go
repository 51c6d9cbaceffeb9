package cluster

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// Operators exchange only their placements: a node asks, and any node of the other operator answers.
const (
	askVoting     = 15 * time.Second // a shard's new holder makes itself known sooner
	askCatchingUp = time.Second
	askMoving     = 50 * time.Millisecond // the others may be moving the same shards
	askUnanswered = 400 * time.Millisecond
)

// A layout is an operator's placement as others see it.
type layout struct {
	Homes []uint32
	Nodes []listing
}

type listing struct {
	Index   uint32
	Address string // empty means at the operator's seeds
}

func (l *layout) Code(c *codec.Coder) {
	codec.Each(c, &l.Homes, format.MaxShards, codec.Uint)
	codec.Each(c, &l.Nodes, format.MaxShards, func(c *codec.Coder, n *listing) {
		codec.Uint(c, &n.Index)
		c.Text(&n.Address, wire.MaxAddress)
	})
}

// A directory holds what is known of the other operators.
type directory struct {
	mu        sync.Mutex
	operators []foreign
}

type foreign struct {
	layout     []byte
	digest     format.Hash // of that
	homes      []uint32
	contact    uint32  // the node to ask
	informant  *uint32 // the last to send a layout, complete or not
	asked      time.Time
	doubted    time.Time // since when its layout has seemed wrong, and not changed
	unanswered int
	guessed    bool // the contact has answered the last question, but with a guess
}

func (d *directory) init(net *format.Network) {
	d.operators = make([]foreign, len(net.Operators))
	for i := range net.Operators {
		if seeds := net.Seat(i).Seeds; len(seeds) > 1 {
			d.operators[i].contact = drawSeed(seeds)
		}
	}
}

func drawSeed(seeds []string) uint32 { return peer.Seed(rand.IntN(min(len(seeds), peer.MaxSeeds))) }

// Contacts returns one node of each other operator.
func (c *Cluster) Contacts() (nodes []wire.NodeID) {
	d := &c.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, f := range d.operators {
		if uint8(i) != c.Self.Operator {
			nodes = append(nodes, wire.NodeID{Operator: uint8(i), Index: f.contact})
		}
	}
	return nodes
}

// doubt notes whose layouts seem wrong. When two operators move a shard at once,
// each new holder announces itself to the other's old one, so both must ask.
func (d *directory) doubt(misplaced func(operator uint8) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.operators {
		if f := &d.operators[i]; !misplaced(uint8(i)) {
			f.doubted = time.Time{}
		} else if f.doubted.IsZero() {
			f.doubted = time.Now()
		}
	}
}

// settled reports whether every layout seems right, and no question about one is open.
func (d *directory) settled() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !slices.ContainsFunc(d.operators, func(f foreign) bool { return f.unanswered > 0 || !f.doubted.IsZero() })
}

// askAround asks each other operator for its placement, when that is due.
func (c *Cluster) askAround() {
	c.mu.Lock()
	every := askCatchingUp
	if c.planner.Moving() {
		every = askMoving
	} else if c.voting {
		every = askVoting
	}
	c.mu.Unlock()
	for _, operator := range c.askOperatorsDue(every) {
		if siblings := c.Siblings(); len(siblings) > 0 {
			c.peers.Notify(siblings[rand.IntN(len(siblings))], peer.TopicAskRelayed, []byte{operator})
		}
	}
}

// askOperatorsDue returns those that it asked, and that have never answered.
func (c *Cluster) askOperatorsDue(every time.Duration) (unknown []uint8) {
	d := &c.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.operators {
		f, wait := &d.operators[i], every
		if f.unanswered > 0 {
			wait = min(askUnanswered*time.Duration(f.unanswered), 2*askCatchingUp)
		} else if !f.doubted.IsZero() {
			wait = min(wait, time.Since(f.doubted)/4, 2*askCatchingUp)
		}
		if uint8(i) == c.Self.Operator || time.Since(f.asked) < wait {
			continue
		}
		if f.unanswered > 0 {
			other := f.anyNode(c.peers.Met(uint8(i)), c.anySeed(uint8(i), f.contact))
			f.turnTo(other)
			if other != f.contact {
				c.peers.Notify(wire.NodeID{Operator: uint8(i), Index: other}, peer.TopicAskLayout, slices.Clone(f.digest[:]))
			}
		}
		if f.unanswered > 1 && f.homes == nil {
			unknown = append(unknown, uint8(i))
		}
		f.asked = time.Now()
		f.unanswered++
		c.peers.Notify(wire.NodeID{Operator: uint8(i), Index: f.contact}, peer.TopicAskLayout, slices.Clone(f.digest[:]))
	}
	return unknown
}

// anySeed draws a seed of a seat's present holder. If the contact is at its only one, that saves a second link.
func (c *Cluster) anySeed(operator uint8, contact uint32) uint32 {
	seeds, addr := c.Network.Seat(int(operator)).Seeds, c.peers.Address(wire.NodeID{Operator: operator, Index: contact})
	if len(seeds) == 0 || len(seeds) == 1 && (addr == "" || addr == seeds[0]) {
		return contact
	}
	return drawSeed(seeds)
}

// anyNode draws the seed of an operator, a holder of its shards or, before its layout is known, a node that has dialled this one.
func (f *foreign) anyNode(met []uint32, seed uint32) uint32 {
	known := f.homes
	if known == nil {
		known = met
	}
	if len(known) > 0 && rand.IntN(2) == 0 {
		return wire.NodeOf(known[rand.IntN(len(known))])
	}
	return seed
}

// layout returns this operator's, encoded.
func (c *Cluster) layout() []byte {
	c.mu.Lock()
	l := layout{Homes: c.planner.Table.Homes()}
	c.mu.Unlock()
	nodes := make([]uint32, len(l.Homes))
	for shard, home := range l.Homes {
		nodes[shard] = wire.NodeOf(home)
	}
	slices.Sort(nodes)
	for _, index := range slices.Compact(nodes) {
		l.Nodes = append(l.Nodes, listing{index, c.peers.Address(wire.NodeID{Operator: c.Self.Operator, Index: index})})
	}
	return codec.Encode(&l)
}

func (c *Cluster) onAskLayout(from wire.NodeID, known []byte) {
	defer c.offerGuess(from)
	c.mu.Lock()
	knows := slices.ContainsFunc(c.planner.Table, func(held placement.Holding) bool { return held.Epoch != 0 })
	c.mu.Unlock()
	if !knows && c.Gossip != "" { // it would send the asker to node 0 for every shard
		return
	}
	data := c.layout()
	if digest := sha256.Sum256(data); string(digest[:]) == string(known) {
		data = nil
	}
	c.peers.Notify(from, peer.TopicLayout, data)
}

// onAskRelayed passes another operator's layout to a sibling, so that a new node needs none of that operator's seeds.
func (c *Cluster) onAskRelayed(from wire.NodeID, data []byte) {
	if known, valid := c.layoutAskedFor(from, data); valid && known != nil {
		c.peers.Notify(from, peer.TopicRelayedLayout, append([]byte{data[0]}, known...))
	}
}

func (c *Cluster) onRelayedLayout(from wire.NodeID, data []byte) {
	if known, valid := c.layoutAskedFor(from, data); valid && known == nil {
		c.onLayout(wire.NodeID{Operator: data[0]}, data[1:])
	}
}

// layoutAskedFor returns what is known of the operator that a sibling's notice begins with.
func (c *Cluster) layoutAskedFor(from wire.NodeID, data []byte) (known []byte, valid bool) {
	if from.Operator != c.Self.Operator || len(data) == 0 || int(data[0]) >= len(c.Network.Operators) {
		return nil, false
	}
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	return c.directory.operators[data[0]].layout, true
}

func (c *Cluster) onLayout(from wire.NodeID, data []byte) {
	if from.Operator == c.Self.Operator {
		return
	}
	if len(data) == 0 { // unchanged, but the protocol may since have been misled by a late message
		c.directory.mu.Lock()
		homes := c.directory.operators[from.Operator].homes
		c.directory.mu.Unlock()
		c.setHomes(from.Operator, homes)
	}
	var l layout
	valid := codec.Decode(data, &l) == nil && len(l.Homes) == c.Network.Shards
	complete := true
	for _, n := range l.Nodes {
		if valid && n.Address != "" {
			c.peers.Learn(wire.NodeID{Operator: from.Operator, Index: n.Index}, n.Address)
		}
		complete = complete && (n.Address != "" || len(l.Nodes) == 1)
	}
	if valid { // last, so that no guess can follow it
		defer c.setHomes(from.Operator, l.Homes)
	}
	c.mu.Lock()
	own := c.anyShard
	c.mu.Unlock()
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	f := &c.directory.operators[from.Operator]
	if valid {
		f.informant = &from.Index
	}
	if complete { // otherwise the sender has yet to meet its siblings
		f.unanswered = 0
	}
	if valid && complete { // from now on, ask a node that this one has a link to anyway
		f.layout, f.digest = slices.Clone(data), sha256.Sum256(data)
		f.homes, f.contact, f.doubted = l.Homes, wire.NodeOf(l.Homes[own]), time.Time{}
	}
}
