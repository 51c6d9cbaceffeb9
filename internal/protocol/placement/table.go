package placement

import (
	"cmp"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Holding says that a node has claimed a shard in an epoch. Epoch 0 means that nobody is known to.
type Holding struct {
	Shard   format.Shard
	Epoch   format.Epoch
	Node    uint32
	Current bool
}

// Code implements codec.Value.
func (h *Holding) Code(c *codec.Coder) {
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.Epoch)
	codec.Uint(c, &h.Node)
	c.Bool(&h.Current)
}

// after orders any two holdings of a shard. Two nodes share an epoch only in a first placement.
func (h Holding) after(old Holding) bool {
	order := cmp.Or(cmp.Compare(h.Epoch, old.Epoch), cmp.Compare(h.Node, old.Node))
	return order > 0 || order == 0 && h.Current && !old.Current
}

// Holdings is news of some shards.
type Holdings []Holding

// Code implements codec.Value.
func (hs *Holdings) Code(c *codec.Coder) { codec.List(c, (*[]Holding)(hs), format.MaxShards) }

// A Table is the newest known Holding of each of an operator's shards, in order.
type Table Holdings

// NewTable returns a table that knows of no holder.
func NewTable(shards int) Table {
	t := make(Table, shards)
	for shard := range t {
		t[shard].Shard = format.Shard(shard)
	}
	return t
}

// First returns the placement of an operator's first nodes, which are numbered from 0.
func First(shards, nodes int) Table {
	numbers := make([]uint32, nodes)
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	t := NewTable(shards)
	for shard, node := range Spread(shards, numbers) {
		t[shard].Epoch, t[shard].Node, t[shard].Current = format.FirstEpoch, node, true
	}
	return t
}

// Split deals a node's shards in a first placement to so many loops. Its siblings take those for
// loop 0's, until they hear otherwise: of two holdings in one epoch, that of the higher number wins.
func (t Table) Split(node uint32, loops int) {
	places := splitAmong(len(t), 1<<loops-1)
	for shard := range t {
		if t[shard].Node == node {
			t[shard].Node = wire.LoopNumber(node, int(places[shard]%wire.MaxLoops))
		}
	}
}

// Merge takes the holdings that are newer than the table's, and returns them.
// The result does not depend on the order in which news arrives.
func (t Table) Merge(news Holdings) (taken Holdings) {
	for _, h := range news {
		if int(h.Shard) >= len(t) {
			continue
		}
		if old := t[h.Shard]; h.after(old) {
			t[h.Shard], taken = h, append(taken, h)
		}
	}
	return taken
}

// Homes returns the holder of each shard.
func (t Table) Homes() []uint32 {
	homes := make([]uint32, len(t))
	for shard, h := range t {
		homes[shard] = h.Node
	}
	return homes
}

// Holders returns the nodes that are known to hold a shard, in order.
func (t Table) Holders() []uint32 {
	holders := map[uint32]bool{}
	for _, h := range t {
		if h.Epoch != 0 {
			holders[h.Node] = true
		}
	}
	return slices.Sorted(maps.Keys(holders))
}
