package chain

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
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
	shortGap   = 64      // transitions that even an exhausted disk fetches

	shortFor = time.Second // after the last write that lacked room, since another shard's peers may have plenty
)

// A desk must also be able to say where it runs, and that its notes are to be kept. So a low disk keeps some
// room for small control writes, which move no note. Clients mark them, so that their other writes cannot use it up.
const (
	controlBytes = 4 << 10 // of one transition
	tokenRation  = 256 << 10
	allRations   = 32 << 20
)

// A ration is what control writes have added since the disks became low.
type ration struct {
	byToken map[format.TokenID]int
	all     int
}

func (q *call) isControl() bool {
	return q.Control && q.t != nil && len(q.t.Consumed)+len(q.t.Outputs) == 0
}

// clearsTheWay reports a control write of a desk or a roster. A recovery or a conversion comes before any consuming, and can
// be large. So what the ration does not take of these is charged to the allowance, at every level.
func (q *call) clearsTheWay() bool {
	return q.isControl() && (q.t.Account != format.Hash{} || q.t.Amends())
}

// rationed reports whether a call is a control write or a marked claim, for which the ration has room.
func (c *chain) rationed(q *call) bool {
	small := q.Control && q.t == nil || q.isControl() && q.t.Adds() <= controlBytes
	return small && c.lanes.Space < lane.Exhausted && c.ration.byToken[q.Token] < tokenRation && c.ration.all < allRations
}

func (c *chain) drawRation(token format.TokenID, bytes int) {
	if c.ration.byToken == nil {
		c.ration.byToken = map[format.TokenID]int{}
	}
	c.ration.byToken[token] += bytes
	c.ration.all += bytes
	c.shortUntil = c.h.Now + shortFor
}

// noRoom is the refusal of a write for lack of room. What is known of the peers' disks may be old, so it asks them.
func (c *chain) noRoom(rule string) *wire.Problem {
	if c.lanes.Space != lane.Roomy {
		return wire.Problemf(wire.DiskFull, "this operator's disk is full: it %s", rule)
	}
	c.h.ProbeAll(c.shard)
	return wire.Problemf(wire.DiskFull, "too many operators' disks are full: this one %s", rule)
}

// MayFree reports whether this replica holds notes that a chain's transitions could let it delete.
func (cs *Chains) MayFree(name format.Address) bool {
	return cs.boxes.Usage(name).Notes > 0 || cs.peek(name).Kept.Bytes > 0
}

// passesOver reports whether a replica ignores a chain's owner. History would fill a disk that takes no more notes.
func (cs *Chains) passesOver(s *host.Replica, name format.Address) bool {
	if !cs.lanes.Spared(s) || cs.MayFree(name) {
		return false
	}
	cs.lanes.LeaveOut(s)
	return true
}

// putsOff reports whether a chain's history up to a number must wait for room, even if this replica's vote is needed.
// It could take the last byte, and then nobody could consume here. A chain with many notes on the disk is worth that risk.
func (c *chain) putsOff(number uint64) bool {
	return c.lanes.Space >= lane.Exhausted && number > c.committed()+shortGap && c.boxes.Usage(c.name).Bytes+c.Kept.Bytes < allowance
}

// afford charges a token for a write that adds that many bytes to the disk, or frees some if negative.
func (c *chain) afford(token format.TokenID, bytes int) *wire.Problem {
	if c.lanes.Takes(c.shard) {
		if c.h.Now >= c.shortUntil {
			c.added, c.ration = nil, ration{}
		}
		return nil
	}
	c.shortUntil = c.h.Now + shortFor
	added, counted := c.added[token]
	countable := counted || len(c.added) < maxDebtors
	if bytes > 0 && (!countable || added+bytes > allowance) {
		return c.noRoom("takes only transitions that free more than they add")
	}
	if c.added == nil {
		c.added = map[format.TokenID]int{}
	}
	if countable {
		c.added[token] = added + bytes
	}
	return nil
}

// affordChain is afford for the record that a chain's first call makes.
func (c *chain) affordChain(q *call) *wire.Problem {
	if c.Promise != (format.Term{}) || c.committed() > 0 || c.lanes.Takes(c.shard) {
		return nil
	}
	if c.rationed(q) {
		c.drawRation(q.Token, chainBytes)
		return nil
	}
	if c.boxes.Usage(c.name).Notes == 0 && (!q.isControl() || !q.t.Amends()) {
		c.noteTurnedDown(q)
		return c.noRoom("starts a chain only to consume notes")
	}
	return c.afford(q.Token, chainBytes)
}

// checkAndCharge is check for the owner of a term, who also answers for the room that the transition takes.
func (c *chain) checkAndCharge(q *call) (*entry, *wire.Problem) {
	e, problem := c.check(q.t)
	if problem != nil {
		return nil, problem
	}
	if growth := c.growth(e); growth > 0 && c.rationed(q) {
		c.drawRation(q.Token, growth)
	} else if problem := c.afford(q.Token, growth); problem != nil {
		c.spentSet().Unspend(c.Tail.Number)
		return nil, problem
	}
	e.token = q.Token
	return e, nil
}

// growth is about what committing an entry adds to a low disk, less what it frees.
// A run that is kept counts as freed when it is let go, and not when it is consumed.
func (c *chain) growth(e *entry) int {
	if c.lanes.Takes(c.shard) {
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
