package chain

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A replica skips to a page that comes with a base. For the agreement that is only the learning of a certificate.
// What it skipped is owed: reads of it fail, its ids are unknown, and package tier fetches it.
//
// A skip deletes no transition that may be committed, since that may be one of its three copies. Whether a tail was
// shows only in the transitions that follow it. So it is set aside in the store, and is believed only as far as
// the hashes lead back to it from a certificate. journal/skipping.md shows why any three survivors can so restore a chain.

// skip moves the log up to a page, if that is allowed. The caller must learn the page at once.
func (c *chain) skip(m *wire.ChainState, from wire.NodeID) {
	base, last := m.Base, m.Entries[0].Number-1
	if c.committed() < base.After || c.committed() >= last || c.holds(last, m.Entries[0].Previous) {
		return
	}
	c.promise(m.Certificate.Term) // an owner that steps down sends its certificate, which must still be a true one
	c.truncate(last - 1)          // the page shows that any more is beaten
	c.setAside(c.committed())
	if c.committed() > 0 {
		c.keepWaypoint(&c.Certificate)
	}
	if base.Binding != nil && base.Binding.Number > c.committed() {
		c.h.Disk.Save(c.key(host.TableTransition, c.name).Uint(base.Binding.Number), base.Binding)
	}
	c.takeOutputs(base.Outputs)
	c.takeSpent(base.Spent, last)
	c.Gap.Next, c.Gap.Last = cmp.Or(c.Gap.Next, c.committed()+1), last
	c.Gap.Horizon = max(c.Gap.Horizon, pack.Rank(base.Horizon))
	if !base.Hot {
		c.oweToArchive()
	}
	c.Tail.Number, c.Tail.Hash = last, m.Entries[0].Previous
	c.Certificate, c.Waypoint, c.account = format.Certificate{Ballot: c.Tail}, 0, nil
	if c.Kept.Last > 0 && base.Hot { // such a base ends before the first transition whose notes are kept
		c.Kept.After = last
	}
	c.sweepSoon()
	c.OnSkip(c.shard, c.name, &from)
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

// remnant returns the first block from a number on that the store has in spite of skips, or nil. It may begin later.
func (cs *Chains) remnant(name format.Address, from uint64) *pack.Block {
	if k := cs.peek(name).Cold; from <= k.Dropped && (k.Remnant == 0 || from < k.Remnant) {
		return nil
	}
	return cs.blockTo(name, from)
}

// blockTo returns the stored transitions that lead to the first certificate from a number on, as far back as that number.
func (cs *Chains) blockTo(name format.Address, from uint64) *pack.Block {
	cert := cs.certificateFrom(name, from)
	return &pack.Block{Transitions: cs.leadingTo(name, from, cert.Number, cert.Hash), Certificate: *cert}
}

// leadingTo returns the stored transitions that lead to one with a hash, as far back as a number.
func (cs *Chains) leadingTo(name format.Address, from, number uint64, hash format.Hash) (found []*format.Transition) {
	for ; number >= from; number-- {
		t := new(format.Transition)
		if !cs.h.Disk.Load(cs.key(host.TableTransition, name).Uint(number), t) || t.Hash(cs.h.Net) != hash {
			break
		}
		cs.copied += t.Size()
		found, hash = append(found, t), t.Previous
	}
	slices.Reverse(found)
	return found
}

// Aside counts the transitions from an owed number on that the store has all the same.
func (cs *Chains) Aside(name format.Address, from uint64) (count uint64) {
	for count < format.MaxHeaders/2 && cs.h.Disk.Get(cs.key(host.TableTransition, name).Uint(from+count)) != nil {
		count++
	}
	return count
}

// Fit makes a peer's block begin at a number, with what was set aside, and end within what this replica has committed. Otherwise it returns nil.
func (cs *Chains) Fit(name format.Address, from uint64, b *pack.Block) *pack.Block {
	if from == 0 || from > b.Certificate.Number {
		return nil
	}
	b = b.From(max(from, b.First()))
	b.Transitions = append(cs.leadingTo(name, from, b.First()-1, b.Transitions[0].Previous), b.Transitions...)
	if b.First() != from || len(b.Transitions) > format.MaxHeaders {
		return nil
	}
	return cs.upToHead(name, b)
}

// pastHole returns the next number that this replica has after one that it owes, or 0 if it does not owe that one.
func (cs *Chains) pastHole(name format.Address, number uint64) (next uint64) {
	forest := cs.Forest(name)
	for lost := forest.Owed(number - 1); lost != nil && lost.First <= max(number, next); lost = forest.Owed(lost.Last) {
		next = lost.Last + 1
	}
	if block := cs.remnant(name, number); block != nil && (next == 0 || block.First() < next) {
		return block.First()
	}
	return next
}

// dropRemnant deletes a round's share of what skips have left, and of the islands that nothing needs any more.
func (c *chain) dropRemnant(t *tidying) (cost int) {
	k := &c.Cold
	if k.Remnant == 0 || c.Forest(c.name).Owed(0) != nil {
		return 0
	}
	from := c.firstIn(host.TableTransition, max(k.Remnant, t.walked+1), k.Dropped)
	if from > k.Dropped {
		k.Remnant = t.spared
		return 0
	}
	next := k.Dropped + 1
	if island := c.nextIsland(from, k.Dropped, t.crowded); island != nil {
		next = island.First()
		if next == from {
			t.spared, t.walked = cmp.Or(t.spared, from), min(island.Certificate.Number, k.Dropped)
			return host.KeyCost + island.Size()
		}
	}
	t.walked, cost = c.drop(from, next-1, next)
	k.Remnant = cmp.Or(t.spared, t.walked+1)
	return cost
}
