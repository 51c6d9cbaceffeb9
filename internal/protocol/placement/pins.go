package placement

import (
	"hash/crc32"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Pin holds a shard on another node than Spread gives it. It lapses if either node leaves,
// or if Spread gives the shard to a new one. So a node that is added always gets its share.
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
	codec.List(c, &p.List, format.MaxShards)
}

// Merge takes other pins if they are newer, and reports whether they were.
func (p *Pins) Merge(other Pins) bool {
	newer := other.Version > p.Version
	if newer {
		*p = other
	}
	return newer
}

// Homes returns the node that should hold each shard. No pin takes a node's last one.
func (p *Pins) Homes(shards int, nodes []uint32) []uint32 {
	homes, held := Spread(shards, nodes), map[uint32]int{}
	for _, node := range homes {
		held[node]++
	}
	for _, pin := range p.List {
		if int(pin.Shard) < shards && homes[pin.Shard] == pin.From && held[pin.From] > 1 && slices.Contains(nodes, pin.To) {
			homes[pin.Shard] = pin.To
			held[pin.From]--
			held[pin.To]++
		}
	}
	return homes
}

// Next returns the next pins, which give these homes.
func (p *Pins) Next(nodes, homes []uint32) Pins {
	next := Pins{Nodes: nodes}
	for shard, node := range Spread(len(homes), nodes) {
		if node != homes[shard] {
			next.List = append(next.List, Pin{format.Shard(shard), node, homes[shard]})
		}
	}
	next.Version = (p.Version>>32+1)<<32 | uint64(crc32.ChecksumIEEE(codec.Encode(&next)))
	return next
}
