package outlook

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Copy says whether an operator, or one node, holds all that was saved. A voter may not: it fetches its past afterwards.
// Before a disk is given up, any but a Whole one counts as lost.
type Copy string

// The kinds of copy.
const (
	Whole     Copy = "whole"     // it was checked after the question
	Unchecked Copy = "unchecked" // it knows of no lack, but would not notice a short cut or a lost pack
	Unknown   Copy = "unknown"   // it did not answer
	Ailing    Copy = "ailing"    // history is owed, or an archive fails or awaits a check
	Partial   Copy = "partial"   // in some shard, no node answers that votes with a majority
	Behind    Copy = "behind"    // a node lacks some of what it missed, has no room to store notes, or is stopping
)

// CopyOf judges by its own word an operator, or a node of it, that should hold so many shards. Its health is nil if it did not answer.
func CopyOf(net *format.Network, operator int, h *wire.Health, shards int) Copy {
	switch {
	case h == nil:
		return Unknown
	case h.ArchiveAiling:
		return Ailing
	case wholeShards(net, operator, h).Len() >= shards:
		return Unchecked
	case Of(net, h.Stance).Majority.Len() < shards:
		return Partial
	}
	return Behind
}

// Checked returns what a copy is if the health that it was judged by covers a check.
func (c Copy) Checked() Copy {
	if c == Unchecked {
		return Whole
	}
	return c
}

// Checked returns the network as a guard judges it, whose question has had each operator's copy checked.
func (n Network) Checked() Network {
	n.checked = true
	return n
}

func (n Network) copyOf(operator int) Copy {
	judged := CopyOf(n.net, operator, n.health[operator], n.net.Shards)
	if n.checked {
		return judged.Checked()
	}
	return judged
}

func wholeShards(net *format.Network, operator int, h *wire.Health) wire.ShardSet {
	if h == nil || h.Stance == nil || h.ArchiveAiling {
		return nil
	}
	return Of(net, h.Stance).Majority.Intersection(h.Stance.From(operator).Stores).Intersection(h.Stance.Shaky.Others(net))
}

// Scarce counts those of some shards in which, without one operator, no majority has a whole copy.
func (n Network) Scarce(leaver int, shards wire.ShardSet) (scarce int) {
	copies := make([]int, n.net.Shards)
	for operator, h := range n.health {
		whole := wholeShards(n.net, operator, h)
		for shard := range copies {
			if operator != leaver && whole.Has(format.Shard(shard)) {
				copies[shard]++
			}
		}
	}
	for shard, count := range copies {
		if shards.Has(format.Shard(shard)) && count < n.net.Majority() {
			scarce++
		}
	}
	return scarce
}
