package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A gap is hot history that the replica has skipped. It is owed to the store, so that nothing recent comes to depend on an archive.
// Once it is filled, no trace of the skip is left. It is zero while there is none.
//
//	Cold.Archived < Next <= Last <= Merged
type gap struct {
	Next, Last uint64    // the store may lack any transition between these
	Horizon    pack.Rank // and the spent set any of their ids below this
	Aged       bool      // a pass of the archive has met it
}

// Code implements codec.Value.
func (g *gap) Code(c *codec.Coder) {
	codec.Uint(c, &g.Next)
	codec.Uint(c, &g.Last)
	codec.Uint(c, &g.Horizon)
	c.Bool(&g.Aged)
}

// wholeAfter returns the number past which the store has every transition.
func (s *state) wholeAfter() uint64 { return max(s.Cold.Dropped, s.Gap.Last) }

// horizon returns the rank from which the spent set has every id.
func (s *state) horizon() pack.Rank { return max(s.Cold.Horizon, s.Gap.Horizon) }

// Lacks returns the first transition that a chain's store is owed, or 0.
func (cs *Chains) Lacks(name format.Address) uint64 { return cs.peek(name).Gap.Next }

// Refill stores a block, and reports whether it was the next that the chain's gap needs.
func (cs *Chains) Refill(s *host.Replica, name format.Address, b *pack.Block) bool {
	b = cs.Fit(name, cs.Lacks(name), b)
	if b == nil {
		return false
	}
	c := cs.get(s, name)
	var ids []format.NoteID
	for _, t := range b.Transitions {
		if t.Number <= c.Gap.Last {
			c.h.Disk.Save(c.key(host.TableTransition, name).Uint(t.Number), t)
			ids = append(ids, t.Consumed...)
		}
	}
	c.keepWaypoint(&b.Certificate)
	c.takeSpent(ids, c.Merged)
	c.touch()
	c.Gap.Next = b.Certificate.Number + 1
	if c.Gap.Next > c.Gap.Last {
		c.Gap = gap{}
		c.sweepSoon()
	}
	return true
}

// AwaitsRefill is for a pass of the archive, and reports whether that must leave a chain to the next.
// A gap that outlasts a hot window may never be filled, and the chain must not stay in the store for it. So it is then owed to the archive.
func (cs *Chains) AwaitsRefill(s *host.Replica, name format.Address) bool {
	if cs.Lacks(name) == 0 {
		return false
	}
	c := cs.get(s, name)
	c.touch()
	if c.Gap.Aged {
		c.oweToArchive()
		c.OnSkip(s, name, nil)
		return false
	}
	c.Gap.Aged = true
	cs.listIfDue(name, &c.state)
	return true
}

// oweToArchive leaves the chain as if all up to its gap's end had been archived, and those packs lost.
// What the store has of that stays as a remnant, until the archive is whole.
func (c *chain) oweToArchive() {
	k, last := &c.Cold, c.Gap.Last
	if k.Remnant == 0 {
		k.Remnant = k.Dropped + 1
	}
	k.Archived, k.Dropped, k.Searched = last, last, last
	k.Horizon, k.Reach = c.horizon(), pack.RankOf(c.bound())+1
	c.Gap = gap{}
}
