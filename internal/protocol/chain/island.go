package chain

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// An island is a block that stays in the store while the history around it is dropped. It runs from a transition that has kept notes,
// or payments that would not fit in one base, to the next certificate. A peer that is far behind skips from one island to the next.
// So what still waits needs no archive, and holds no other history in the store.

// nextIsland returns the first that begins between two numbers, or nil. Waiting outputs begin one only from the number crowded on.
func (c *chain) nextIsland(from, upTo, crowded uint64) *pack.Block {
	for from <= upTo {
		number := c.firstIn(host.TableOutputs, max(from, crowded), upTo)
		if kept, _ := c.nextKept(from); kept > 0 {
			number = min(number, kept)
		}
		if number > upTo {
			break
		}
		if b := c.storedBlock(number); b != nil {
			return b
		}
		from = number + 1
	}
	return nil
}

// firstIn returns the chain's first number in a table between two, or the one after those.
func (c *chain) firstIn(table host.Table, from, upTo uint64) uint64 {
	prefix, first := c.key(table, c.name), upTo+1
	if from <= upTo {
		c.h.Disk.Scan(prefix.Uint(from), prefix.Uint(first), func(key, _ []byte) bool {
			first = host.LastUint(key)
			return false
		})
	}
	return first
}

// storedBlock returns the committed transitions from a number to the next certificate, or nil if the store lacks any.
func (c *chain) storedBlock(from uint64) *pack.Block {
	if !c.stores(from) {
		return nil
	}
	if b := c.blockTo(c.name, from); b.First() == from {
		return b
	}
	return nil
}

// firstCrowded returns the transition, up to a number, with which the waiting outputs become too many for a base. Otherwise it returns the next number.
func (c *chain) firstCrowded(upTo uint64) uint64 {
	prefix, crowded, bytes := c.key(host.TableOutputs, c.name), upTo+1, 0
	c.h.Disk.Scan(prefix.Uint(0), prefix.Uint(crowded), func(key, value []byte) bool {
		bytes += len(value)
		if bytes > c.h.Tiers.BaseOutputs/4 { // which holds no more than wire.MaxBaseItems of the smallest notes
			crowded = host.LastUint(key)
		}
		return crowded > upTo
	})
	return crowded
}

// skipTo is baseFor, where the page is an island. The store cannot tell which ids were consumed
// before that, so the base has none, and its horizon is above them all.
func (c *chain) skipTo(island *pack.Block, after uint64) (base *wire.Base, last uint64, leads bool) {
	last, horizon := island.First()-1, min(c.Cold.Reach, pack.RankOf(c.bound())+1)
	if last == after {
		return nil, after, true
	}
	base, binding := &wire.Base{After: after, Horizon: uint64(horizon)}, wire.BindingBefore(island.Transitions[0])
	if !c.isPast(horizon) || binding > 0 && !c.stores(binding) || !c.addOutputs(base, last) {
		return nil, after, false
	}
	c.addBinding(base, island.Transitions[0])
	return base, last, true
}

func (c *chain) stores(number uint64) bool {
	return c.h.Disk.Get(c.key(host.TableTransition, c.name).Uint(number)) != nil
}

// isPast reports whether a horizon would leave new notes known.
func (c *chain) isPast(horizon pack.Rank) bool { return horizon <= pack.RankAt(c.h.Clock()) }
