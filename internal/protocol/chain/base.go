package chain

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A replica that is far behind gets a late page, with a base in place of all before it. This is the sender's part, and skip.go the receiver's.

const (
	baseReads = 64 << 20 // bytes of transitions that making a base may read
	baseAgain = 10 * time.Second
)

// baseFor returns a base for a replica that has committed up to after, and the number that the page then follows. It may be nil.
// The replica skips what this store lacks. If a write waits for its vote, it skips all that it can.
func (c *chain) baseFor(to wire.NodeID, after uint64, m *wire.AskChain) (*wire.Base, uint64) {
	if c.h.Now < c.noBaseUntil || c.shard.Heir() != 0 { // an heir takes over with no debt
		return nil, after
	}
	if island := c.nextIsland(after+1, c.Cold.Dropped, 0); island != nil {
		if base, last, leads := c.skipTo(island, after); leads {
			return base, last
		}
		if kept, _ := c.nextKept(after + 1); kept > 0 && kept <= c.Cold.Dropped { // a base can carry payments past an island, but no kept notes
			c.noBaseUntil = c.h.Now + baseAgain
			return nil, after
		}
	}
	last := c.wholeAfter()
	if worth := max(after, m.Last) + c.h.Tiers.Run; after >= c.Cold.Dropped && worth < c.committed() && c.needs(to) {
		if head := c.firstNeeded(0); worth < head {
			last = max(last, head-1)
		}
	}
	if last <= after {
		return nil, after
	}
	if m.Last >= last && c.hadEntry(m.Last, m.LastHash) { // its tail bridges what the store lacks
		return nil, last
	}
	base := &wire.Base{After: after, Hot: after >= c.Cold.Dropped}
	if !c.addOutputs(base, last) || !c.addSpent(base, last) {
		c.noBaseUntil = c.h.Now + baseAgain
		return nil, after
	}
	c.addBinding(base, c.loadBare(c.name, last+1))
	return base, last
}

func (c *chain) addBinding(base *wire.Base, first *format.Transition) {
	if number := wire.BindingBefore(first); number > 0 {
		base.Binding = c.loadBare(c.name, number)
	}
}

// addOutputs reports whether those that wait, of the transitions up to last, fit in the base.
func (c *chain) addOutputs(base *wire.Base, last uint64) (fit bool) {
	prefix, size := c.key(host.TableOutputs, c.name), 0
	fit = true
	c.h.Disk.Scan(prefix.Uint(base.After+1), prefix.Uint(last+1), func(key, _ []byte) bool {
		outputs := c.outputs.Load(c.name, host.LastUint(key))
		base.Outputs, size = append(base.Outputs, outputs...), size+format.SizeOf(outputs)
		fit = size <= c.h.Tiers.BaseOutputs && len(base.Outputs) <= wire.MaxBaseItems
		return fit
	})
	return fit
}

// addSpent reports whether the newest ids that the transitions up to last consumed fit in the base.
// It gives none that were consumed later: the receiver would delete those notes before it learned that they are to be kept.
func (c *chain) addSpent(base *wire.Base, last uint64) (fit bool) {
	horizon, end := c.horizonOfBase(), format.NoteID(bytes.Repeat([]byte{0xff}, len(format.NoteID{})))
	if last == c.Cold.Dropped && c.Cold.Reach <= horizon { // the receiver learns all newer ids from the hot history
		base.Horizon = uint64(c.Cold.Reach)
		return true
	}
	ids, fit := c.spentSet().Between(horizon.FirstID(), end, c.committed(), wire.MaxBaseItems)
	later := map[format.NoteID]bool{}
	for number, read := c.committed(), 0; fit && len(later) < len(ids) && number > last; number-- {
		t := c.loadBare(c.name, number)
		for _, id := range t.Consumed {
			if pack.RankOf(id) >= horizon {
				later[id] = true
			}
		}
		read += t.Size()
		fit = read <= baseReads
	}
	base.Horizon, base.Spent = uint64(horizon), slices.DeleteFunc(ids, func(id format.NoteID) bool { return later[id] })
	return fit
}

// horizonOfBase returns the lowest that leaves only a few spent ids between it and the present.
// It never passes the present, or notes dated in the future would make every new one unknown.
func (c *chain) horizonOfBase() pack.Rank {
	now := c.h.Clock()
	at := func(milliseconds int) pack.Rank { return max(pack.RankAt(int64(milliseconds)), c.horizon()) }
	few := func(milliseconds int) bool {
		_, fit := c.spentSet().Between(at(milliseconds).FirstID(), pack.RankAt(now).FirstID(), c.committed(), c.h.Tiers.BaseIDs)
		return fit
	}
	if few(0) {
		return at(0)
	}
	return at(sort.Search(int(now), few))
}
