package peer

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
)

// The network file lists an operator's seeds by address alone. To be sent anything, a seed needs
// a name, so the last node numbers stand for them. Its answer comes under its real number.
const (
	MaxSeeds  = 255
	firstSeed = math.MaxUint32 - MaxSeeds
)

// Seed returns the node number that stands for an operator's nth seed.
func Seed(n int) uint32 { return firstSeed + uint32(n) }

// An addressBook holds the addresses that nodes have given.
type addressBook struct {
	mu        sync.Mutex
	addresses map[wire.NodeID]string
	callers   map[wire.NodeID][]*caller // the last has the mail
}

// Address returns the address that a node, or a loop's node, has given, or nothing.
func (p *Peers) Address(id wire.NodeID) string {
	p.book.mu.Lock()
	defer p.book.mu.Unlock()
	return p.book.addresses[id.Node()]
}

// Met returns the numbers of an operator's nodes that have given an address.
func (p *Peers) Met(operator uint8) (nodes []uint32) {
	p.book.mu.Lock()
	defer p.book.mu.Unlock()
	for id := range p.book.addresses {
		if id.Operator == operator {
			nodes = append(nodes, id.Index)
		}
	}
	return nodes
}

// Learn notes what others say of a node's address. That may be old, so it counts only while the node itself is not connected.
func (p *Peers) Learn(id wire.NodeID, addr string) {
	id = id.Node()
	p.changeBook(id, func(b *addressBook) { b.addresses[id] = addr })
}

// turnAfter is how long a machine goes without the mail while another is connected under its name. One that has been
// replaced learns of that only by mail, and a hung one may wake with its connections still open.
const turnAfter = 5 * time.Second

// A caller is an open connection from a node.
type caller struct {
	id        wire.NodeID
	address   string                    // that it gave
	displaced atomic.Pointer[time.Time] // since when the mail has gone elsewhere, or nil
}

// greet notes the address that a node gave on a connection, and sends its mail there.
func (p *Peers) greet(id wire.NodeID, addr string) *caller {
	c := &caller{id: id, address: addr}
	p.changeBook(id, func(b *addressBook) {
		if b.callers == nil {
			b.callers = map[wire.NodeID][]*caller{}
		}
		b.callers[id] = append(b.callers[id], c)
	})
	return c
}

// part takes a connection's end. If another machine is still connected under that name, it gets the node's mail back.
func (p *Peers) part(c *caller) {
	p.changeBook(c.id, func(b *addressBook) { b.remove(c) })
}

// spoke takes a frame on a connection. A machine that still runs may have its turn at the mail.
func (p *Peers) spoke(c *caller) {
	if since := c.displaced.Load(); since != nil && time.Since(*since) >= turnAfter && c.displaced.CompareAndSwap(since, new(time.Now())) {
		go p.offerTurn(c)
	}
}

// offerTurn gives a machine the mail, and first the newest epochs. One that cannot be reached would only keep it from the other, again and again.
func (p *Peers) offerTurn(c *caller) {
	addresses := []string{c.address}
	if c.address == "" {
		addresses = p.cfg.Network.Seat(int(c.id.Operator)).Seeds
	}
	if !slices.ContainsFunc(addresses, func(addr string) bool { return p.answers(c.id.Operator, addr) }) {
		return
	}
	p.changeBook(c.id, func(b *addressBook) {
		if b.remove(c) {
			b.callers[c.id] = append(b.callers[c.id], c)
		}
	})
	p.cfg.Loops.Post(func(core *protocol.Core) { core.TellEpochs(c.id) })
}

// answers reports whether a node of an operator can be reached at an address.
func (p *Peers) answers(operator uint8, addr string) bool {
	conn, err := p.connect(operator, addr)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func (b *addressBook) remove(c *caller) (found bool) {
	found = slices.Contains(b.callers[c.id], c)
	b.callers[c.id] = slices.DeleteFunc(b.callers[c.id], func(other *caller) bool { return other == c })
	return found
}

// changeBook makes a change, and sends a node's mail to its last caller, if it has one.
func (p *Peers) changeBook(id wire.NodeID, change func(*addressBook)) {
	b := &p.book
	b.mu.Lock()
	old := b.addresses[id]
	change(b)
	if callers := b.callers[id]; len(callers) > 0 {
		b.addresses[id] = callers[len(callers)-1].address
	}
	addr := b.addresses[id]
	for _, c := range b.callers[id] {
		if c.address == addr {
			c.displaced.Store(nil)
		} else {
			c.displaced.CompareAndSwap(nil, new(time.Now()))
		}
	}
	b.mu.Unlock()
	if addr != old {
		p.redirect(id, addr)
	}
}

// whereToDial returns a node's address. One that has given none is at its operator's seeds.
func (p *Peers) whereToDial(id wire.NodeID, attempt int) (string, error) {
	seeds := p.cfg.Network.Seat(int(id.Operator)).Seeds
	switch addr := p.Address(id); {
	case addr != "":
		return addr, nil
	case len(seeds) == 0 || id.Operator == p.cfg.Self.Operator:
		return "", errors.New("its address is not known")
	case id.Index >= firstSeed:
		attempt = int(id.Index - firstSeed)
	}
	return seeds[attempt%len(seeds)], nil
}
