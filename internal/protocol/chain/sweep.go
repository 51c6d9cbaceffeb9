package chain

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

const (
	sweepAfter = 250 * time.Millisecond
	sweepPast  = 16 // waiting runs, after which the rest of the mailbox is taken to be waiting too
)

// allConsumed reports whether a run is known to be used up.
func (c *chain) allConsumed(r *mailbox.Stored) bool {
	return !slices.ContainsFunc(r.Notes, func(n format.Note) bool { return !Test(c.consumed).Surely(n.ID) })
}

// collect deletes the runs that a transition, just committed, has used up.
func (c *chain) collect(e *entry) {
	if len(e.Consumed) == 0 {
		return
	}
	if keeps(e.Transition) {
		c.sweepSoon()
		return
	}
	c.boxes.Remove(c.name, e.whole, 0)
	for _, p := range e.part {
		if r, found := c.boxes.Find(c.name, p); found && !r.SetAside() && c.allConsumed(&r) {
			c.discard([]mailbox.Ref{r.Ref()}, 0)
		}
	}
	if !c.sweeping && c.boxes.Usage(c.name).Notes > 0 { // a wallet has mostly emptied its mailbox
		c.sweepSoon()
	}
}

// Overcounts reports whether a mailbox may hold consumed notes that this replica cannot tell from waiting ones, since it owes that part of the chain.
func (cs *Chains) Overcounts(name format.Address) bool {
	return cs.Lacks(name) > 0 || cs.Forest(name).Owed(0) != nil
}

// Sweep has a mailbox searched for consumed notes, if its chain is in use.
func (cs *Chains) Sweep(name format.Address) {
	if c := cs.loaded[name]; c != nil && c.committed() > 0 {
		c.sweepSoon()
	}
}

// OnFiled has a run swept if it may be a late copy of consumed notes. Otherwise its first note
// still waits, and the commit that consumes it will have the run deleted.
func (cs *Chains) OnFiled(r *format.Run) {
	name, first := r.Mailbox(), r.Notes[0].ID
	c := cs.loaded[name]
	if c == nil && !cs.aboveTop(name, first) {
		if s := cs.peek(name); s.Merged < s.committed() || s.covers(first) {
			c = cs.get(cs.h.ShardOf(name), name)
		}
	}
	if c != nil && c.committed() > 0 && c.mayHaveConsumed(first) {
		c.sweepSoon()
	}
}

// mayHaveConsumed reads no page of spent ids, and so suspects every id that those or the archive could hold.
func (c *chain) mayHaveConsumed(id format.NoteID) bool {
	return c.covers(id) || c.Merged < c.committed() && c.spentSet().Has(id, c.committed())
}

// sweepSoon finds what collect cannot know of: second copies of a note, and
// the notes of transitions that this replica did not check itself.
func (c *chain) sweepSoon() {
	if !c.sweeping {
		c.sweeping = true
		c.index()
		c.boxes.Warm(c.name, 0)
		c.h.After(sweepAfter, func() { c.h.Background(c.sweep) })
	}
}

func (c *chain) sweep() (cost int) {
	c.sweeping = false
	if c.gone {
		return 0
	}
	u := c.boxes.Usage(c.name)
	var used []mailbox.Ref
	var unknown []format.NoteID
	front, waiting := u.End, 0
	c.boxes.Scan(c.name, u.Front, u.End, func(r *mailbox.Stored) bool {
		c.sweeping = cost >= host.RoundBudget && len(used) > 0
		if c.sweeping || !c.allConsumed(r) {
			front = min(front, r.Arrival)
			before := len(unknown)
			unknown = c.appendUnknown(unknown, r.Notes)
			if len(unknown) == before || c.searching || cost >= host.RoundBudget { // one search can judge many runs
				waiting++
			}
		} else {
			used = append(used, r.Ref())
		}
		cost += host.KeyCost + r.Size()/4
		return !c.sweeping && waiting < sweepPast
	})
	c.discard(used, front)
	c.sweepAfterSearch(unknown)
	releaseCost, more := c.release()
	c.sweeping = c.sweeping || more
	if c.sweeping {
		c.h.Background(c.sweep)
	}
	c.index()
	return cost + releaseCost
}
