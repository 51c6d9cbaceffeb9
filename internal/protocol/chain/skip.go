package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A replica skips to a page that comes with a base. For the agreement that is only the learning of a certificate.
// What it skipped is as if archived and then lost: reads of it fail, its ids are unknown, and package tier fetches it.
//
// A skip gives up nothing that the replica holds, since that may be one of a transition's three copies:
//   - It needs an empty tail. Whether a tail was committed shows only in the transitions that follow it.
//   - What was committed stays in the store as a remnant, until the archive is whole.
//
// Three survivors may then hold a chain only between them. So one that lacks a page gives the next that it has,
// if that could join on to the asker's tail. journal/skipping.md shows why one of them can always go on.

// skip moves the log up to a page, if that is allowed. The caller must learn the page at once.
func (c *chain) skip(m *wire.ChainState, from wire.NodeID) {
	base, last := m.Base, m.Entries[0].Number-1
	if len(c.tail) > 0 || c.committed() < base.After || c.committed() >= last {
		return
	}
	c.promise(m.Certificate.Term) // an owner that steps down sends its certificate, which must still be a true one
	if c.committed() > 0 {
		c.h.Disk.Save(c.key(host.TableWaypoint, c.name).Uint(c.committed()), &c.Certificate)
		if c.Cold.Remnant == 0 {
			c.Cold.Remnant = c.Cold.Dropped + 1
		}
	}
	if base.Binding != nil && base.Binding.Number > c.committed() {
		c.h.Disk.Save(c.key(host.TableTransition, c.name).Uint(base.Binding.Number), base.Binding)
	}
	c.takeOutputs(base.Outputs)
	c.takeSpent(base.Spent, last)
	c.Cold.Archived, c.Cold.Dropped, c.Cold.Searched = last, last, last
	c.Cold.Horizon = max(c.Cold.Horizon, pack.Rank(base.Horizon))
	c.Tail.Number, c.Tail.Hash = last, m.Entries[0].Previous
	c.Certificate, c.Waypoint, c.account = format.Certificate{Ballot: c.Tail}, 0, nil
	if c.Kept.Last > 0 { // a base ends before the first transition whose notes are kept
		c.Kept.After = last
	}
	c.sweepSoon()
	c.OnSkip(c.shard, c.name, from)
}

func (c *chain) takeOutputs(all []format.Note) {
	for len(all) > 0 {
		number, count := all[0].Stamp.Number, 1
		for count < len(all) && all[count].Stamp.Number == number {
			count++
		}
		if number > c.committed() && count <= format.MaxOutputs {
			c.outputs.Store(c.name, number, all[:count])
			c.outputs.Committed(c.shard, c.name, number, all[:count], format.TokenID{}, c.h.Self.Operator, false)
		}
		all = all[count:]
	}
}

// takeSpent merges all ids at once, since a restart cannot read those up to last again.
func (c *chain) takeSpent(ids []format.NoteID, last uint64) {
	set := c.spentSet()
	set.Restore(slices.DeleteFunc(slices.Clone(ids), func(id format.NoteID) bool { return set.Has(id, last) }), last)
	for more := true; more; {
		c.Top, more = set.Merge(last)
	}
	c.Merged = last
}

// remnant returns the first block from a number on that a skip has left in the store, or nil. It may begin later.
func (cs *Chains) remnant(name format.Address, from uint64) *pack.Block {
	k := cs.peek(name).Cold
	if k.Remnant == 0 || from < k.Remnant {
		return nil
	}
	cert := cs.certificateFrom(name, from)
	if cert.Number > k.Dropped {
		return nil
	}
	first := cert.Number
	for first > from && cs.h.Disk.Get(cs.key(host.TableTransition, name).Uint(first-1)) != nil {
		first--
	}
	return cs.HotBlock(name, first)
}

// pastHole returns the next number that this replica has after one that it owes, or 0 if it does not owe that one.
func (cs *Chains) pastHole(name format.Address, number uint64) (next uint64) {
	forest := cs.Forest(name)
	for lost := forest.Owed(number - 1); lost != nil && lost.First <= max(number, next); lost = forest.Owed(lost.Last) {
		next = lost.Last + 1
	}
	if block := cs.remnant(name, number); block != nil {
		next = min(next, block.First())
	}
	return next
}

// dropRemnant deletes a round's share of what skips have left, if nothing needs it any more.
func (c *chain) dropRemnant() (cost int) {
	k := &c.Cold
	if kept, _ := c.nextKept(1); k.Remnant == 0 || kept > 0 && kept <= k.Dropped || c.Forest(c.name).Owed(0) != nil {
		return 0
	}
	prefix, from := c.key(host.TableTransition, c.name), uint64(0)
	c.h.Disk.Scan(prefix.Uint(k.Remnant), prefix.Uint(k.Dropped+1), func(key, _ []byte) bool {
		from = host.LastUint(key)
		return false
	})
	k.Remnant = 0
	if from == 0 {
		return 0
	}
	to, cost := c.drop(from, k.Dropped)
	k.Remnant = to + 1
	return cost
}
