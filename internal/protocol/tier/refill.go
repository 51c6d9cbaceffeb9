package tier

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// Hot history that a chain has skipped goes back into the store. That needs no archive, so it waits for none of the keeper's other work.

const (
	refilledAtOnce = 8 // chains
	refillAgain    = 500 * time.Millisecond
)

// refills is the chains that have a gap.
type refills struct {
	listed  map[format.Address]bool
	waiting []format.Address
	open    int
}

func (k *Keeper) refillSoon(name format.Address) {
	if r := &k.refills; !r.listed[name] && k.chains.Lacks(name) > 0 {
		r.listed[name], r.waiting = true, append(r.waiting, name)
		k.beginRefills()
	}
}

func (k *Keeper) beginRefills() {
	for r := &k.refills; r.open < refilledAtOnce && len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		if name := r.waiting[0]; k.h.ShardOf(name) == nil {
			delete(r.listed, name)
		} else {
			r.open++
			s := k.h.ShardOf(name)
			k.h.Background((&refill{k, s, name, slices.DeleteFunc(k.sourcesOf(s, name), func(from source) bool { return from.shared })}).step)
		}
	}
}

// A refill is one chain's turn. It stays with a source for as long as that has the next block.
type refill struct {
	*Keeper
	shard   *host.Replica
	name    format.Address
	sources []source
}

func (r *refill) step() (cost int) {
	next := r.chains.Lacks(r.name)
	switch {
	case next == 0 || r.shard.Erased() || len(r.sources) == 0 || !r.lanes.StoresPage(r.shard):
		r.refills.open--
		delete(r.refills.listed, r.name)
		r.h.After(refillAgain, func() { r.refillSoon(r.name) })
		r.beginRefills()
	case r.sources[0].NodeID == r.h.Self:
		r.chains.Block(r.name, next, func(block *pack.Block) {
			r.offer(r.name, block)
			r.goOn(next)
		})
	default:
		r.ask(r.sources[0], r.name, next, next, func(*wire.Past) { r.goOn(next) }) // OnPast has offered it
	}
	return host.KeyCost
}

func (r *refill) goOn(asked uint64) {
	if r.chains.Lacks(r.name) == asked {
		r.sources = r.sources[1:]
	}
	r.h.Background(r.step)
}

// offer puts a block into its chain's gap, if it belongs there and the disk has room. It may be nil.
func (k *Keeper) offer(name format.Address, block *pack.Block) {
	if s := k.h.ShardOf(name); s != nil && block != nil && k.lanes.StoresPage(s) && k.chains.Refill(s, name, block) {
		k.reckon(s, name)
	}
}
