package chain

import (
	"iter"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// A transition may ask that the notes consumed after some earlier one be kept, so
// that a writer which takes over can still give them to its application.
//
// Replicas store such a transition's sources, and pass them on with it. At the commit,
// each source's position is marked as kept, whether or not its run is here yet. So
// whichever of the run and the commit comes first, no replica deletes the run, and a gap
// in a lane still means that nobody needs it. Second copies of a note are never kept.
// Once a commit lets go of a transition, a sweep releases its runs and forgets its sources.

// keeping is what a chain keeps. It is zero while that is nothing.
type keeping struct {
	After uint64 // transitions up to this one are let go, though perhaps not yet released
	Last  uint64 // the last committed transition whose sources are stored
	Bytes uint64 // of the notes that are set aside
}

// Code implements codec.Value.
func (k *keeping) Code(c *codec.Coder) {
	codec.Uint(c, &k.After)
	codec.Uint(c, &k.Last)
	codec.Uint(c, &k.Bytes)
}

type sourceList []format.Source

func (l *sourceList) Code(c *codec.Coder) { codec.List(c, (*[]format.Source)(l), format.MaxConsumed) }

// keeps reports whether a transition wants its own notes kept.
func keeps(t *format.Transition) bool { return len(t.Consumed) > 0 && t.KeepsAfter() < t.Number }

// keptIDs yields the index of each source that has notes to keep, and their ids. A run of junk alone is not kept.
func keptIDs(t *format.Transition, sources []format.Source) iter.Seq2[int, []format.NoteID] {
	return func(yield func(int, []format.NoteID) bool) {
		junk, first := t.Public().Junk, 0
		for i, source := range sources {
			ids := junk.Without(first, t.Consumed[first:][:source.Count])
			first += int(source.Count)
			if len(ids) > 0 && !yield(i, ids) {
				return
			}
		}
	}
}

func (cs *Chains) sourcesKey(name format.Address, number uint64) host.Key {
	return cs.key(host.TableSources, name).Uint(number)
}

// storeSources goes with storing a transition. One that a peer has released comes without sources.
func (c *chain) storeSources(t *format.Transition) {
	if keeps(t) && len(t.Sources) > 0 {
		c.h.Disk.Insert(c.sourcesKey(c.name, t.Number), (*sourceList)(&t.Sources))
	}
}

func (cs *Chains) loadSources(t *format.Transition) {
	if keeps(t) {
		cs.h.Disk.Load(cs.sourcesKey(t.Partition, t.Number), (*sourceList)(&t.Sources))
	}
}

func (c *chain) dropSources(t *format.Transition) {
	if keeps(t) {
		c.h.Disk.Delete(c.sourcesKey(c.name, t.Number))
	}
}

// nextKept returns the first committed transition from a number on whose sources are stored, or 0.
func (c *chain) nextKept(from uint64) (number uint64, sources sourceList) {
	if from > c.Kept.Last {
		return 0, nil
	}
	end := c.key(host.TableSources, c.name).End() // always the same, so the store recalls that its tables hold none
	c.h.Disk.Scan(c.sourcesKey(c.name, from), end, func(key, value []byte) bool {
		if host.LastUint(key) <= c.Kept.Last {
			number = host.LastUint(key)
			host.MustDecode(value, &sources)
		}
		return false
	})
	return number, sources
}

// keep does what a transition, just committed, asks about consumed notes.
func (c *chain) keep(e *entry) {
	if keeps(e.Transition) && len(e.Sources) > 0 {
		c.Kept.Last = e.Number
		c.keepRuns(e)
	}
	if c.Kept.Last > 0 {
		c.Kept.After = max(c.Kept.After, e.KeepsAfter())
		c.sweepSoon()
	}
}

// mostRemembered bounds a chain's keptWhole. A desk makes fewer transitions between two bookmarks.
const mostRemembered = 256

func (c *chain) keepRuns(e *entry) {
	whole, before := 0, c.Kept.Bytes
	for i, ids := range keptIDs(e.Transition, e.Sources) {
		at := e.Sources[i].Position
		added := c.boxes.KeepWhole(c.name, at, e.Number, ids)
		if added > 0 {
			whole++
		} else {
			added = c.boxes.Keep(c.name, at, e.Number, c.allConsumed)
		}
		c.Kept.Bytes += added
	}
	if whole == len(e.Sources) && len(c.keptWhole) < mostRemembered {
		c.keptWhole = append(c.keptWhole, keptWhole{e.Number, c.Kept.Bytes - before})
	}
}

// A keptWhole is a transition that had each of its runs to itself, and their size. So its release need read nothing.
type keptWhole struct{ number, bytes uint64 }

// releaseRuns returns the bytes that it freed. The numbers must ascend from call to call.
func (c *chain) releaseRuns(number uint64, sources []format.Source) (freed uint64) {
	if len(c.keptWhole) > 0 && c.keptWhole[0].number == number {
		for _, source := range sources {
			c.boxes.ReleaseWhole(c.name, source.Position)
		}
		freed, c.keptWhole = c.keptWhole[0].bytes, c.keptWhole[1:]
		return freed
	}
	for _, source := range sources {
		freed += c.boxes.Release(c.name, source.Position, number)
	}
	return freed
}

// letsGo reports whether a transition would free some of what is kept.
func (c *chain) letsGo(t *format.Transition) bool {
	return c.Kept.Last > c.Kept.After && t.KeepsAfter() > c.Kept.After
}

// discard takes wholly consumed runs out of the mailbox, and deletes those that
// are not kept. No run that stays in the mailbox arrived before front.
func (c *chain) discard(runs []mailbox.Ref, front uint64) {
	if c.Kept.Last > 0 {
		runs = slices.DeleteFunc(runs, func(r mailbox.Ref) bool {
			number := c.boxes.KeptFor(c.name, r.Position)
			if number > 0 {
				c.Kept.Bytes += c.boxes.Keep(c.name, r.Position, number, c.allConsumed)
				c.touch()
			}
			return number > 0
		})
	}
	c.boxes.Remove(c.name, runs, front)
}

// release deletes the runs of the transitions that are let go, and of the oldest
// others while too much is kept. It does about a round's work, and reports whether more is due.
func (c *chain) release() (cost int, more bool) {
	for c.Kept.Last > 0 {
		number, sources := c.nextKept(c.released + 1)
		if number == 0 {
			host.Damaged("the sources of a chain's kept notes are missing")
		}
		if number > c.Kept.After && c.Kept.Bytes <= c.boxes.KeptLimit {
			break
		}
		if cost >= host.RoundBudget {
			return cost, true
		}
		c.Kept.Bytes -= c.releaseRuns(number, sources)
		cost += len(sources) * host.KeyCost
		c.h.Disk.Delete(c.sourcesKey(c.name, number))
		c.released = number
		if number == c.Kept.Last {
			c.Kept = keeping{}
		}
		c.touch()
	}
	return cost, false
}

// KeptPage returns the kept notes from a place on, and the bytes that it read for them.
func (cs *Chains) KeptPage(s *host.Replica, name format.Address, from wire.KeptPlace) (page *wire.KeptPage, cost int) {
	page = new(wire.KeptPage)
	if cs.peek(name).Kept.Last == 0 {
		return page, 0
	}
	c := cs.get(s, name)
	for number, sources := c.nextKept(from.Number); number > 0; number, sources = c.nextKept(number + 1) {
		if cost >= wire.MaxPageBytes { // transitions of junk alone add nothing to the page
			page.Next = wire.KeptPlace{Number: number}
			return page, cost
		}
		t := c.loadBare(name, number)
		cost += t.Size()
		for i, ids := range keptIDs(t, sources) {
			if number == from.Number && i < int(from.Source) {
				continue
			}
			if cost >= wire.MaxPageBytes || len(page.Parts) == wire.MaxPageRuns {
				page.Next = wire.KeptPlace{Number: number, Source: uint32(i)}
				return page, cost
			}
			run, found := c.boxes.Find(name, sources[i].Position)
			cost += host.KeyCost + run.Size()
			if found {
				page.Parts = append(page.Parts, wire.KeptPart{Number: number, Notes: pick(run.Notes, ids)})
			}
		}
	}
	return page, cost
}

// pick returns the notes that have these ids, which are in the same order.
func pick(notes []format.Note, ids []format.NoteID) (picked []format.Note) {
	for _, n := range notes {
		if len(picked) < len(ids) && n.ID == ids[len(picked)] {
			picked = append(picked, n)
		}
	}
	return picked
}
