package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Operators exchange only their placements: a node asks, and any node of the other operator answers.
const (
	askVoting     = 15 * time.Second // a shard's new holder makes itself known sooner
	askCatchingUp = time.Second
	askUnanswered = 400 * time.Millisecond

	firstSeed = math.MaxUint32 - 255 // seeds, whose numbers are not known, are addressed as nodes from here up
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

// A directory holds the addresses of nodes, and what is known of the other operators.
type directory struct {
	mu        sync.Mutex
	addresses map[wire.NodeID]string
	operators []foreign
}

type foreign struct {
	seeds      int
	layout     []byte
	digest     format.Hash // of that
	homes      []uint32
	contact    uint32 // the node to ask
	asked      time.Time
	doubted    time.Time // since when its layout has seemed wrong, and not changed
	unanswered int
}

func (d *directory) init(net *format.Network) {
	d.addresses, d.operators = map[wire.NodeID]string{}, make([]foreign, len(net.Operators))
	for i, operator := range net.Operators {
		f := &d.operators[i]
		f.seeds = min(len(operator.Seeds), 255)
		if f.seeds > 1 {
			f.contact = firstSeed + uint32(rand.IntN(f.seeds))
		}
	}
}

func (d *directory) contacts(self wire.NodeID) (nodes []wire.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, f := range d.operators {
		if uint8(i) != self.Operator {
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

// address returns where to dial a node. One that has not said is at its operator's seeds.
func (c *cluster) address(id wire.NodeID, attempt int) (string, error) {
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	seeds := c.Network.Operators[id.Operator].Seeds
	switch addr := c.directory.addresses[id]; {
	case addr != "":
		return addr, nil
	case len(seeds) == 0 || id.Operator == c.self.Operator:
		return "", errors.New("its address is not known")
	case id.Index >= firstSeed:
		attempt = int(id.Index - firstSeed)
	}
	return seeds[attempt%len(seeds)], nil
}

func (c *cluster) learnAddress(id wire.NodeID, addr string) {
	c.directory.mu.Lock()
	old := c.directory.addresses[id]
	c.directory.addresses[id] = addr
	c.directory.mu.Unlock()
	if addr != old {
		c.links.redirect(id, addr)
	}
}

// askAround asks each other operator for its placement, when that is due.
func (c *cluster) askAround() {
	c.mu.Lock()
	every := map[bool]time.Duration{true: askVoting, false: askCatchingUp}[c.voting]
	c.mu.Unlock()
	for _, operator := range c.askOperatorsDue(every) {
		if siblings := c.siblingIDs(); len(siblings) > 0 {
			c.notify(siblings[rand.IntN(len(siblings))], topicAskHearsay, []byte{operator})
		}
	}
}

// askOperatorsDue returns those that it asked, and that have never answered.
func (c *cluster) askOperatorsDue(every time.Duration) (unknown []uint8) {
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
		if uint8(i) == c.self.Operator || time.Since(f.asked) < wait {
			continue
		}
		if f.unanswered > 0 {
			f.contact = d.anyNode(uint8(i))
		}
		if f.unanswered > 1 && f.homes == nil {
			unknown = append(unknown, uint8(i))
		}
		f.asked = time.Now()
		f.unanswered++
		c.notify(wire.NodeID{Operator: uint8(i), Index: f.contact}, topicAskPlacement, slices.Clone(f.digest[:]))
	}
	return unknown
}

// anyNode draws a seed of an operator, a holder of its shards or, before its layout is known, a node that has dialled this one.
func (d *directory) anyNode(operator uint8) uint32 {
	f := &d.operators[operator]
	known := f.homes
	for id := range d.addresses {
		if f.homes == nil && id.Operator == operator {
			known = append(known, id.Index)
		}
	}
	if len(known) > 0 && rand.IntN(2) == 0 {
		return known[rand.IntN(len(known))]
	} else if f.seeds > 1 {
		return firstSeed + uint32(rand.IntN(f.seeds))
	}
	return f.contact
}

// layout returns this operator's, encoded.
func (c *cluster) layout() []byte {
	c.mu.Lock()
	l := layout{Homes: c.planner.Table.Homes()}
	c.mu.Unlock()
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	for _, index := range slices.Compact(slices.Sorted(slices.Values(l.Homes))) {
		l.Nodes = append(l.Nodes, listing{index, c.directory.addresses[wire.NodeID{Operator: c.self.Operator, Index: index}]})
	}
	return codec.Encode(&l)
}

func (c *cluster) onNotice(ctx context.Context, from wire.NodeID, notice *wire.Notice) {
	switch notice.Topic {
	case topicAskPlacement:
		data := c.layout()
		if digest := sha256.Sum256(data); string(digest[:]) == string(notice.Data) {
			data = nil
		}
		c.notify(from, topicPlacement, data)
	case topicPlacement:
		if from.Operator != c.self.Operator {
			c.onLayout(ctx, from, notice.Data)
		}
	case topicAskHearsay, topicHearsay:
		if from.Operator == c.self.Operator && len(notice.Data) > 0 && int(notice.Data[0]) < len(c.Network.Operators) {
			c.onHearsay(ctx, from, notice)
		}
	}
}

// onHearsay passes another operator's layout between siblings, so that a new node needs none of its seeds.
func (c *cluster) onHearsay(ctx context.Context, from wire.NodeID, notice *wire.Notice) {
	operator := notice.Data[0]
	c.directory.mu.Lock()
	known := c.directory.operators[operator].layout
	c.directory.mu.Unlock()
	if notice.Topic == topicAskHearsay && known != nil {
		c.notify(from, topicHearsay, append([]byte{operator}, known...))
	} else if notice.Topic == topicHearsay && known == nil && operator != c.self.Operator {
		c.onLayout(ctx, wire.NodeID{Operator: operator}, notice.Data[1:])
	}
}

func (c *cluster) onLayout(ctx context.Context, from wire.NodeID, data []byte) {
	if len(data) == 0 { // unchanged, but the protocol may since have been misled by a late message
		c.directory.mu.Lock()
		homes := c.directory.operators[from.Operator].homes
		c.directory.mu.Unlock()
		c.inbox.run(ctx, func() { c.core.SetHomes(from.Operator, homes) })
	}
	var l layout
	valid := codec.Decode(data, &l) == nil && len(l.Homes) == c.Network.Shards
	complete := true
	for _, n := range l.Nodes {
		if valid && n.Address != "" {
			c.learnAddress(wire.NodeID{Operator: from.Operator, Index: n.Index}, n.Address)
		}
		complete = complete && (n.Address != "" || len(l.Nodes) == 1)
	}
	var own format.Shard
	if valid {
		c.inbox.run(ctx, func() {
			c.core.SetHomes(from.Operator, l.Homes)
			for s := range c.core.Shards {
				own = s.ID
			}
		})
	}
	c.directory.mu.Lock()
	defer c.directory.mu.Unlock()
	f := &c.directory.operators[from.Operator]
	if complete { // otherwise the sender has yet to meet its siblings
		f.unanswered = 0
	}
	if valid && complete { // from now on, ask a node that this one has a link to anyway
		f.layout, f.digest = slices.Clone(data), sha256.Sum256(data)
		f.homes, f.contact, f.doubted = l.Homes, l.Homes[own], time.Time{}
	}
}
