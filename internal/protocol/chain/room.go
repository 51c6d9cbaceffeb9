package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// A low disk still takes the writes that consume notes, since those free room. But a chain is
// kept for good, and a small note frees less than its transition takes. So while the disk is low,
// each token may add only allowance bytes more than it frees. After that it may still make every
// transition that frees at least what it adds. The count starts again once there is room.
const (
	allowance  = 4 << 20
	chainBytes = 1 << 10 // a new chain's record
	maxDebtors = 1 << 16 // tokens that are counted; later ones get no allowance
)

// afford charges a token for a write that adds that many bytes to the disk, or frees some if negative.
func (cs *Chains) afford(token format.TokenID, bytes int) *wire.Problem {
	if cs.lanes.Space == lane.Roomy {
		cs.added = nil
		return nil
	}
	added, counted := cs.added[token]
	countable := counted || len(cs.added) < maxDebtors
	if bytes > 0 && (!countable || added+bytes > allowance) {
		return wire.Problemf(wire.DiskFull, "this operator's disk is full: it takes only transitions that free more than they add")
	}
	if cs.added == nil {
		cs.added = map[format.TokenID]int{}
	}
	if countable {
		cs.added[token] = added + bytes
	}
	return nil
}

// affordChain is afford for the record that a chain's first call makes.
func (c *chain) affordChain(token format.TokenID) *wire.Problem {
	if c.lanes.Space == lane.Roomy || c.Promise != (format.Term{}) || c.committed() > 0 {
		return nil
	}
	if c.boxes.Usage(c.name).Notes == 0 {
		return wire.Problemf(wire.DiskFull, "this operator's disk is full: it starts a chain only to consume notes")
	}
	return c.afford(token, chainBytes)
}

// checkAndCharge is check for the owner of a term, who also answers for the room that the transition takes.
func (c *chain) checkAndCharge(q *call) (*entry, *wire.Problem) {
	e, problem := c.check(q.t)
	if problem != nil {
		return nil, problem
	}
	if problem := c.afford(q.Token, c.growth(e)); problem != nil {
		c.spentSet().Unspend(c.Tail.Number)
		return nil, problem
	}
	e.token = q.Token
	return e, nil
}

// growth is about what committing an entry adds to a low disk, less what it frees.
// A run that is kept counts as freed when it is let go, and not when it is consumed.
func (c *chain) growth(e *entry) int {
	if c.lanes.Space == lane.Roomy {
		return 0
	}
	bytes := chainBytes/2 + e.Adds() + 8*len(e.Marks) + 2*len(format.NoteID{})*len(e.Consumed)
	kept := map[format.Position]bool{}
	if keeps(e.Transition) {
		for i := range keptIDs(e.Transition, e.Sources) {
			kept[e.Sources[i].Position] = true
		}
	}
	for _, run := range e.whole {
		if !kept[run.Position] {
			bytes -= int(run.Bytes)
		}
	}
	return bytes - c.bytesLetGo(e.Transition)
}

// bytesLetGo counts the kept notes that a transition is the first to let go of. It stops at about the allowance.
func (c *chain) bytesLetGo(t *format.Transition) (bytes int) {
	after := c.Kept.After
	for _, e := range c.tail {
		after = max(after, e.KeepsAfter())
	}
	counted := map[format.Position]bool{}
	upTo := t.KeepsAfter()
	for number, sources := c.nextKept(after + 1); number > 0 && number <= upTo; number, sources = c.nextKept(number + 1) {
		for _, source := range sources {
			if bytes >= allowance {
				return bytes
			}
			if !counted[source.Position] {
				counted[source.Position] = true
				bytes += c.boxes.KeptBytes(c.name, source.Position, upTo)
			}
		}
	}
	return bytes
}
