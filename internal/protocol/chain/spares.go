package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A wallet writes one small transition and leaves. Most of what that costs a replica is for its vote: checking
// the signature, promising, and storing the entry apart from its commit. A certificate needs only a majority's.
// So the owner asks its quickest peers, and the others are spares: they get the entry with its certificate, in one message.
//
// Who is asked matters only for speed. At the first sign of anything else, or of delay, the spares are asked too.

// spareBytes is the largest transition that spares are left out of. A larger one's cost is in its bytes, which all must store.
const spareBytes = 16 << 10

// spares is the replicas that have been told nothing of a chain's one write.
type spares struct {
	operators uint64             // a bit for each
	entry     *format.Transition // that write, once it has committed
}

func (s *spares) any() bool                   { return s.operators != 0 }
func (s *spares) isSpare(operator uint8) bool { return s.operators>>operator&1 == 1 }
func (s *spares) isVoter(operator uint8) bool { return !s.isSpare(operator) }

// chooseSpares comes before a call joins the queue.
func (c *chain) chooseSpares(q *call) {
	c.askSpares()
	busy := c.hasWork() || c.h.Now < c.news.quietUntil // its commits share their messages
	if busy || q.t == nil || q.t.Account != (format.Hash{}) || q.t.Amends() || q.bytes > spareBytes {
		return
	}
	voters := c.h.Quickest(c.shard)
	for operator := range c.h.Operators() {
		if c.h.Others(operator) && !voters(operator) {
			c.spares.operators |= 1 << operator
		}
	}
}

// askSpares sends the spares what the voters have had. There are none afterwards.
func (c *chain) askSpares() {
	if c.spares.entry != nil {
		c.announce()
	}
	left := c.spares
	c.spares = spares{}
	switch {
	case !left.any() || c.lead == nil || !c.shard.Current():
	case !c.lead.open:
		c.h.Ask(c.shard, left.isSpare, c.prepare())
	case len(c.tail) > 0:
		c.h.AskAhead(c.shard, left.isSpare, c.reminder())
	}
}

// askSparesIfLate is for each tick.
func (c *chain) askSparesIfLate() {
	if c.spares.any() && (!c.hasWork() || c.h.Now-c.progress >= max(tickEvery/2, 2*c.h.RoundTrip())) {
		c.askSpares()
	}
}

// withhold keeps the entry that a certificate is about to commit, for the spares.
func (c *chain) withhold(number uint64) {
	if c.spares.any() && number == c.Tail.Number && len(c.tail) == 1 {
		c.spares.entry = c.tail[0].Transition
	} else {
		c.askSpares()
	}
}

// forSpares returns a Commit with all that the spares lack. They need not store outputs that are delivered.
func (c *chain) forSpares(m *wire.Commit) *wire.Commit {
	entry := *c.spares.entry
	if entry.Hash(c.h.Net) != m.Hash { // another owner has gone on, so they must fetch it
		return m
	}
	if slices.Contains(m.Delivered, entry.Number) {
		entry.Outputs = nil
	}
	return &wire.Commit{Certificate: m.Certificate, Delivered: m.Delivered, Claim: m.Claim, Entries: []*format.Transition{&entry}}
}
