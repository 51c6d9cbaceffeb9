package chain

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A voter needs the chain's head. One that is far behind asks for it among all else that it has missed, and gets little while
// writes flow. So if the majority needs that voter, the owner sends it unasked, as part of the write, and lets it skip all that it can.

// needs reports whether this replica's term lacks a node's vote, and has no majority of level replicas without it.
func (c *chain) needs(voter wire.NodeID) bool {
	return c.h.Others(voter.Operator) && c.lead.waitsFor(c, voter.Operator) && c.h.NeedsVote(c.shard, voter)
}

// brief takes a withheld vote, with where that replica stands.
func (c *chain) brief(voter host.Source, theirs *wire.Summary) {
	l := c.lead
	behind := theirs.Tail.Number < c.committed() // which it may not know of itself
	if !c.needs(voter.NodeID) || theirs.Promise != l.term || !behind && !c.h.NeedsLaggard(c.shard) {
		return
	}
	if sent, briefed := l.briefed[voter.NodeID]; briefed && !c.h.Received(voter.NodeID, sent) {
		return
	}
	held := &wire.AskChain{Committed: theirs.Committed, Last: theirs.Tail.Number, LastHash: theirs.Tail.Hash}
	c.briefAfter(l, voter.NodeID, held, held.Committed)
}

type briefingOf struct {
	lead  *lead
	voter wire.NodeID
}

// briefAfter sends the page that follows a number, and then the next, for as long as the term lacks that vote.
func (c *chain) briefAfter(l *lead, voter wire.NodeID, held *wire.AskChain, after uint64) {
	c.h.ServeAwaited(voter, briefingOf{l, voter}, func() int {
		if c.gone || c.lead != l || !l.waitsFor(c, voter.Operator) {
			return 0
		}
		return c.withPage(voter, after, held, func(c *chain, page *wire.ChainState, cost int) int {
			for _, t := range page.Uncommitted {
				cost += t.Size()
			}
			page.More = page.Certificate.Number < c.committed() && !page.Withheld()
			c.h.SendShard(c.shard, voter, page)
			if l.briefed == nil {
				l.briefed = map[wire.NodeID]time.Duration{}
			}
			l.briefed[voter] = c.h.Now
			if page.More {
				c.briefAfter(l, voter, held, page.Certificate.Number)
			} else if c.lead == l && !page.Withheld() {
				c.h.SendShard(c.shard, voter, c.accept(c.Tail.Number))
			}
			return cost
		})
	})
}
