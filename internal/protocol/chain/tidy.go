package chain

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// This is what package tier does to a chain. It works on one at a time, and nothing else changes a stored forest.

// A Due is a chain that has enough to archive, or something to tidy. A start finds them again.
type Due struct {
	Name format.Address
	New  uint32 // about how many of its transitions are not archived
}

func (cs *Chains) listIfDue(name format.Address, s *state) {
	t, unarchived := &cs.h.Tiers, s.committed()-s.Cold.Archived
	if t.Window > 0 && (s.Cold.Untidy || unarchived >= t.Run) {
		cs.due[name] = uint32(min(unarchived, math.MaxUint32))
	}
}

// KnowsDue reports whether the start has found all the chains that are due.
func (cs *Chains) KnowsDue() bool { return cs.tops.walk.Passed(format.Shard(cs.h.Net.Shards - 1)) }

// TakeDue begins a new list, and returns a function that gives the old one. Any goroutine may call that.
// It is in the order of the store's keys, so that neighbours share its blocks.
func (cs *Chains) TakeDue() func() []Due {
	taken, net := cs.due, cs.h.Net
	cs.due = map[format.Address]uint32{}
	return func() []Due {
		shards := make([][]Due, net.Shards)
		for name, unarchived := range taken {
			shard := &shards[net.ShardOf(name)]
			*shard = append(*shard, Due{name, unarchived})
		}
		for _, shard := range shards {
			slices.SortFunc(shard, func(a, b Due) int { return bytes.Compare(a.Name[:], b.Name[:]) })
		}
		return slices.Concat(shards...)
	}
}

// Tiers returns past which transition the store has all of a chain, and how far that is archived and committed.
func (cs *Chains) Tiers(name format.Address) (dropped, archived, committed uint64) {
	s := cs.peek(name)
	return s.wholeAfter(), s.Cold.Archived, s.committed()
}

// HotBlock reads the committed transitions from a number that is not dropped, up to the next certificate.
func (cs *Chains) HotBlock(name format.Address, from uint64) *pack.Block {
	b := &pack.Block{Certificate: *cs.certificateFrom(name, from)}
	for number := from; number <= b.Certificate.Number; number++ {
		b.Transitions = append(b.Transitions, cs.loadBare(name, number))
	}
	return b
}

// upToHead returns as much of a block as this replica has committed, or nil for none. A peer's block can go further,
// and a replica that is handing its shard over never will. Its own certificate then ends the block.
func (cs *Chains) upToHead(name format.Address, b *pack.Block) *pack.Block {
	head := cs.certificate(name)
	if b.Certificate.Number <= head.Number {
		return b
	}
	if b.First() > head.Number {
		return nil
	}
	kept := b.Transitions[:head.Number-b.First()+1]
	if kept[len(kept)-1].Hash(cs.h.Net) != head.Hash {
		return nil
	}
	return &pack.Block{Transitions: kept, Certificate: head}
}

// SetForest records what the archive has of a chain. Its packs must have been read back.
func (cs *Chains) SetForest(s *host.Replica, name format.Address, f pack.Forest) {
	c := cs.get(s, name)
	cs.h.Disk.Save(cs.key(host.TableForest, name), &f)
	c.Cold.Archived, c.Cold.Untidy = max(c.Cold.Archived, f.Last()), true
	c.touch()
	cs.listIfDue(name, &c.state)
}

// Tidy deletes what the store no longer needs of a chain, in as many rounds as that takes, and then calls done:
// its archived transitions up to a number, which consumed no id from reach on, and its archived ids below a rank.
// It gives its jobs to queue.
func (cs *Chains) Tidy(
	s *host.Replica, name format.Address, upTo uint64, reach, below pack.Rank, queue func(job func() int), done func(),
) {
	if state := cs.peek(name); !s.Erased() && state.Cold.canWait(upTo) {
		cs.listIfDue(name, state)
		done()
		return
	}
	t := &tidying{upTo: upTo, reach: reach, below: below, recent: map[format.NoteID]bool{}}
	var step func() int
	step = func() int {
		if s.Erased() {
			done()
			return 0
		}
		c := cs.get(s, name)
		cost, more := c.tidy(t)
		c.touch()
		if more {
			queue(step)
			return cost
		}
		c.Cold.Untidy = upTo < c.Cold.Archived || c.merging || c.Cold.Remnant > 0 || c.Gap.Next > 0
		cs.listIfDue(name, &c.state)
		done()
		return cost + sweepPast*host.KeyCost // for oldestWaiting
	}
	cs.boxes.WhenWarm(name, 0, func() { queue(step) })
}

// canWait reports whether there is nothing to drop up to a number, and the next pass has to come back in any case.
// It then forgets the old ids too, so that one look at the mailbox and the spent set does for both.
func (k *cold) canWait(upTo uint64) bool {
	return k.Untidy && k.Remnant == 0 && upTo <= k.Dropped && upTo < k.Archived
}

type tidying struct {
	upTo         uint64
	reach, below pack.Rank

	begun   bool
	drops   uint64                 // as far as nothing needs them
	crowded uint64                 // as in nextIsland
	walked  uint64                 // the remnant has been looked through up to here,
	spared  uint64                 // and this is its first island, or 0
	seen    uint64                 // the transitions from the forest's end up to here have been read,
	recent  map[format.NoteID]bool // and these are their ids below the rank
	from    format.NoteID          // the first page that is left
}

func (c *chain) tidy(t *tidying) (cost int, more bool) {
	if c.Gap.Next > 0 {
		return 0, false
	}
	if !t.begun {
		if c.Forest(c.name).Owed(c.Cold.Dropped) != nil { // the store's copy may be this operator's only one
			return 0, false
		}
		if !c.merging && c.Merged < c.Cold.Archived {
			c.mergeSpent(c.committed())
		}
		t.begun, t.seen, t.below = true, c.Cold.Archived, min(t.below, c.oldestWaiting())
		t.crowded = c.firstCrowded(c.committed())
		t.drops = min(t.upTo, c.firstHot(t)-1, c.Cold.Archived, c.Merged)
	}
	if c.Cold.Dropped < t.drops {
		c.Cold.Reach = t.reach
		return c.dropNext(t), true
	}
	if c.Cold.Dropped <= t.upTo {
		if cost := c.dropRemnant(t); cost > 0 {
			return cost, true
		}
	}
	return c.prune(t)
}

// dropNext moves Dropped on by a round's share, or past an island. It never stops inside one.
func (c *chain) dropNext(t *tidying) (cost int) {
	k, upTo := &c.Cold, min(t.drops, c.Cold.Dropped+droppedAtOnce)
	switch island := c.nextIsland(k.Dropped+1, upTo, t.crowded); {
	case island == nil:
	case island.First() > k.Dropped+1:
		upTo = island.First() - 1
	case island.Certificate.Number > t.drops:
		t.drops = k.Dropped
		return island.Size()
	default:
		k.Remnant, k.Dropped = cmp.Or(k.Remnant, island.First()), island.Certificate.Number
		return island.Size()
	}
	k.Dropped, cost = c.drop(k.Dropped+1, upTo, upTo+1)
	return cost
}

// firstHot returns the transition from which the store must have all. A standby reads on from the first with kept notes,
// so a recent one counts. So does every island, if no base could lead to it.
func (c *chain) firstHot(t *tidying) uint64 {
	pinned := c.h.Tiers.Pinned
	if !c.isPast(t.reach) {
		return min(c.firstNeeded(pinned), t.crowded)
	}
	return c.orKept(c.firstRead(pinned), c.committed()-min(c.committed(), pinned))
}

// firstNeeded returns the first transition that is read by something which cannot wait for the archive.
func (c *chain) firstNeeded(pinned uint64) uint64 { return c.orKept(c.firstRead(pinned), 1) }

// orKept returns a number, or that of an earlier transition with kept notes, from another on.
func (c *chain) orKept(first, from uint64) uint64 {
	if kept, _ := c.nextKept(from); kept > 0 {
		first = min(first, kept)
	}
	return first
}

// firstRead returns the first transition that a start from the key reads. That may pin so many.
func (c *chain) firstRead(pinned uint64) uint64 {
	head := c.loadBare(c.name, c.committed())
	if head.Amends() { // every desk reads its account's rosters
		return 1
	}
	start := head.Checkpoint // a start from the key reads from here, which should need no archive
	if public := head.Public(); head.Account == (format.Hash{}) && public.Custody == (format.Custody{}) {
		start = min(start, public.Snapshot)
	}
	return max(start, head.Number-min(head.Number, pinned), 1)
}

const droppedAtOnce = host.RoundBudget / host.KeyCost

// drop deletes a round's share of the transitions between two numbers, and their waypoints. It returns the last of them.
// It spares the binding of next, the first transition after those that stays.
func (c *chain) drop(from, upTo, next uint64) (to uint64, cost int) {
	to = min(upTo, from-1+droppedAtOnce)
	binding := wire.BindingBefore(c.loadBare(c.name, next))
	for number := from; number <= to; number++ {
		if number != binding {
			c.h.Disk.Delete(c.key(host.TableTransition, c.name).Uint(number))
		}
	}
	var waypoints []uint64
	prefix := c.key(host.TableWaypoint, c.name)
	c.h.Disk.Scan(prefix.Uint(from), prefix.Uint(to+1), func(key, _ []byte) bool {
		waypoints = append(waypoints, host.LastUint(key))
		return true
	})
	for _, number := range waypoints {
		c.h.Disk.Delete(prefix.Uint(number))
	}
	return to, int(to-from+1) * host.KeyCost
}

// oldestWaiting returns about the lowest rank that waits in the mailbox, so that a backlog needs no search. It looks only at the first to arrive.
func (c *chain) oldestWaiting() pack.Rank {
	u, oldest, runs := c.boxes.Usage(c.name), pack.Rank(math.MaxUint64), 0
	c.boxes.Scan(c.name, u.Front, u.End, func(r *mailbox.Stored) bool {
		for i := range r.Notes {
			oldest = min(oldest, pack.RankOf(r.Notes[i].ID))
		}
		runs++
		return runs < sweepPast
	})
	return oldest
}

// prune has the spent set forget a round's share of the old ids. An old note may have been consumed just now, and that one stays.
func (c *chain) prune(t *tidying) (cost int, more bool) {
	if t.below == 0 {
		return 0, false
	}
	for t.seen = max(t.seen, c.Cold.Archived); t.seen < c.committed() && cost < host.RoundBudget; t.seen++ {
		unarchived := c.loadBare(c.name, t.seen+1)
		cost += host.KeyCost + unarchived.Size()
		for _, id := range unarchived.Consumed {
			if pack.RankOf(id) < t.below {
				t.recent[id] = true
			}
		}
	}
	if t.seen < c.committed() {
		return cost, true
	}
	greatest, next := c.spentSet().Forget(t.from, t.below.FirstID(), func(id format.NoteID) bool { return !t.recent[id] })
	if greatest != (format.NoteID{}) {
		c.Cold.Horizon, c.Cold.Searched = max(c.Cold.Horizon, pack.RankOf(greatest)+1), c.Cold.Archived
	}
	if next == nil {
		return cost + 8*host.KeyCost, false
	}
	t.from = *next
	return host.RoundBudget, true
}
