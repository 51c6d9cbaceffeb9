package placement

import (
	"hash/crc32"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Pin holds a shard on another node than Spread gives it. It lapses if either node leaves,
// or if Spread gives the shard to a new one. So a node that is added always gets its share.
// A shard may have a second pin, which likewise holds it on another loop of its node.
type Pin struct {
	Shard    format.Shard
	From, To uint32
}

// Code implements codec.Value.
func (p *Pin) Code(c *codec.Coder) {
	codec.Uint(c, &p.Shard)
	codec.Uint(c, &p.From)
	codec.Uint(c, &p.To)
}

// Pins is how an operator departs from Spread, to even out its nodes' load. The newest version wins.
type Pins struct {
	Version uint64   // a count, above a checksum that orders two made at once
	Nodes   []uint32 // that they were made for
	List    []Pin
}

// Code implements codec.Value.
func (p *Pins) Code(c *codec.Coder) {
	codec.Uint(c, &p.Version)
	codec.Each(c, &p.Nodes, format.MaxShards, codec.Uint)
	codec.List(c, &p.List, 2*format.MaxShards)
}

// Merge takes other pins if they are newer, and reports whether they were.
func (p *Pins) Merge(other Pins) bool {
	newer := other.Version > p.Version
	if newer {
		*p = other
	}
	return newer
}

// inside reports whether a pin is between two loops of one node.
func (p Pin) inside() bool { return wire.NodeOf(p.From) == wire.NodeOf(p.To) }

// Homes returns the loop that should hold each shard. No pin takes a node's last one.
func (p *Pins) Homes(shards int, loops []uint32) []uint32 {
	nodes := union(nodesOf(loops))
	homes := Spread(shards, nodes)
	p.apply(homes, nodes, false)
	split(homes, loops)
	p.apply(homes, loops, true)
	return homes
}

// apply follows the pins between nodes, or those inside them.
func (p *Pins) apply(homes, live []uint32, inside bool) {
	held := map[uint32]int{}
	for _, node := range homes {
		held[node]++
	}
	for _, pin := range p.List {
		if pin.inside() != inside || int(pin.Shard) >= len(homes) {
			continue
		}
		if homes[pin.Shard] == pin.From && held[pin.From] > 1 && slices.Contains(live, pin.To) {
			homes[pin.Shard] = pin.To
			held[pin.From]--
			held[pin.To]++
		}
	}
}

// Next returns the next pins, which put the shards on these nodes. It keeps the pins inside nodes.
func (p *Pins) Next(nodes, homes []uint32) Pins {
	return p.next(Pins{Nodes: nodes, List: p.only(true)}, Spread(len(homes), nodes), homes)
}

// NextInside returns the next pins, which put the shards on these loops of the nodes that they are on.
func (p *Pins) NextInside(loops, homes []uint32) Pins {
	between := Pins{Nodes: union(nodesOf(loops)), List: p.only(false)}
	return p.next(between, between.Homes(len(homes), loops), homes)
}

func (p *Pins) only(inside bool) []Pin {
	return slices.DeleteFunc(slices.Clone(p.List), func(pin Pin) bool { return pin.inside() != inside })
}

// next adds the pins that lead from one placement to another, and gives the result the next version.
func (p *Pins) next(next Pins, from, to []uint32) Pins {
	for shard := range from {
		if from[shard] != to[shard] {
			next.List = append(next.List, Pin{format.Shard(shard), from[shard], to[shard]})
		}
	}
	next.Version = (p.Version>>32+1)<<32 | uint64(crc32.ChecksumIEEE(codec.Encode(&next)))
	return next
}
