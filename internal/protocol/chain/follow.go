package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// OnPrepare promises to refuse older terms, and reports this replica's state either way.
func (cs *Chains) OnPrepare(from host.Source, m *wire.Prepare) {
	if cs.passesOver(from.Shard, m.Partition) {
		return
	}
	c := cs.get(from.Shard, m.Partition)
	c.promise(m.Term)
	c.withPage(from.NodeID, m.Committed, &m.AskChain, func(c *chain, page *wire.ChainState, cost int) int {
		page.Promised = c.Promise == m.Term && c.shard.Current()
		cs.h.SendShard(c.shard, from.NodeID, page)
		return cost
	})
}

// OnAccept votes for the owner's log, if this replica can make its own the same.
func (cs *Chains) OnAccept(from host.Source, m *wire.Accept) {
	if cs.passesOver(from.Shard, m.Partition) {
		return
	}
	c := cs.get(from.Shard, m.Partition)
	if m.Term.Compare(c.Promise) < 0 {
		c.withholdVote(from)
		return
	}
	c.promise(m.Term)
	c.claim(m.Claim)
	if m.Number < c.committed() {
		return
	}
	if !c.follow(&m.Ballot, m.Entries, m.Adopted, &from) {
		c.moved() // the owner lives, so a tail that stands still here is not stranded
		c.withholdVote(from)
		c.h.After(retryPause, func() { cs.Want(c.shard, from.NodeID, &wire.Summary{Tail: m.Ballot}) })
		return
	}
	vote := &wire.Vote{Ballot: m.Ballot, Claim: c.Claim}
	cs.h.Attest(&vote.Attestation, c.shard.Epochs(), vote.Statement(cs.h.Net))
	cs.h.SendShard(c.shard, from.NodeID, vote)
}

// withholdVote tells an owner where this replica stands instead, so that it need not wait for the vote.
func (c *chain) withholdVote(owner host.Source) {
	c.h.SendShard(c.shard, owner.NodeID, &wire.Tip{Summary: c.summary()})
}

// Covers reports whether this replica holds all that a peer's summary says it does.
func (cs *Chains) Covers(theirs *wire.Summary) bool {
	mine := cs.Summary(theirs.Tail.Partition)
	return covers(&mine, theirs)
}

func covers(mine, theirs *wire.Summary) bool {
	return mine.Committed >= theirs.Committed && wire.CompareTails(&mine.Tail, &theirs.Tail) >= 0
}

// Knows reports whether a peer's summary has nothing to merge or to fetch.
func (cs *Chains) Knows(theirs *wire.Summary) bool {
	mine := cs.Summary(theirs.Tail.Partition)
	return covers(&mine, theirs) && !bindsMore(theirs, &mine)
}

func bindsMore(theirs, mine *wire.Summary) bool {
	return theirs.Promise.Compare(mine.Promise) > 0 || theirs.Claim.Compare(mine.Claim) > 0
}

// MergeSummary merges the promise and the claim in a peer's summary, and reports whether this replica Covers the rest.
func (cs *Chains) MergeSummary(s *host.Replica, theirs *wire.Summary) (covered bool) {
	name := theirs.Tail.Partition
	if *theirs == emptySummary(name) { // as most Tips are
		return true
	}
	mine := cs.Summary(name)
	if bindsMore(theirs, &mine) {
		c := cs.get(s, name)
		c.promise(theirs.Promise)
		c.claim(theirs.Claim)
	}
	return covers(&mine, theirs)
}

// Want fetches a peer's state of a chain, unless this replica Covers it. If the
// peer fails first, the caller must ask again.
func (cs *Chains) Want(s *host.Replica, from wire.NodeID, theirs *wire.Summary) {
	cs.want(s, from, theirs, false)
}

func (cs *Chains) want(s *host.Replica, from wire.NodeID, theirs *wire.Summary, series bool) {
	if s.Erased() || cs.Covers(theirs) || cs.passesOver(s, theirs.Tail.Partition) {
		return
	}
	c := cs.get(s, theirs.Tail.Partition)
	cs.pulls.Ask(&c.pull, func() bool {
		if c.gone || cs.Covers(theirs) || c.putsOff(theirs.Tail.Number) || !cs.h.ReachForPages(s, from) {
			return false
		}
		question := c.ask()
		question.Series, c.pull.From = series, nil
		if series {
			c.pull.From = &from
		}
		cs.h.SendShard(s, from, question)
		return true
	})
}

func (c *chain) ask() *wire.AskChain {
	return &wire.AskChain{
		OfChain:   wire.OfChain{Partition: c.name},
		Committed: c.committed(), Certified: c.Certificate.Term, Last: c.Tail.Number, LastHash: c.Tail.Hash,
	}
}

// A page ends at a kept certificate, and so holds few transitions. One for each round trip
// would make a long chain take minutes, so a replica that has just had a page asks for a series.
// A first question, or one that is repeated, gets a single page, so that a slow queue is not filled with copies.
const (
	seriesPages = 16
	seriesBytes = 1 << 20
)

// OnAskChain serves pages of a chain, behind live traffic.
func (cs *Chains) OnAskChain(from host.Source, m *wire.AskChain) {
	pages := 1
	if m.Series {
		pages = seriesPages
	}
	cs.serveSeries(from, m, m.Committed, pages, seriesBytes)
}

// A peer has one question about a chain in the queue. Of two series, the end of each would have it begin another.
type pageAsked struct {
	by   wire.NodeID
	name format.Address
}

// serveSeries serves the page that follows a number, and then queues the next, while pages and bytes are left.
func (cs *Chains) serveSeries(to host.Source, m *wire.AskChain, after uint64, pages, bytes int) {
	rank := host.InTurn
	if after > m.Committed {
		rank = host.Begun
	} else if c := cs.loaded[m.Partition]; c != nil && !c.Plain {
		rank = host.Growing
	}
	cs.h.ServeRanked(to.NodeID, pageAsked{to.NodeID, m.Partition}, rank, func() int {
		if to.Shard.Erased() {
			return 0
		}
		return cs.get(to.Shard, m.Partition).withPage(to.NodeID, after, m, func(c *chain, page *wire.ChainState, cost int) int {
			for _, t := range page.Entries {
				bytes -= t.Size()
			}
			last := page.Certificate.Number == c.committed()
			page.More = !last && pages > 1 && bytes > 0 && !page.Withheld()
			cs.h.SendShard(c.shard, to.NodeID, page)
			if page.More {
				cs.serveSeries(to, m, page.Certificate.Number, pages-1, bytes)
			} else if last && c.lead.waitsFor(c, to.Operator) {
				cs.h.SendShard(c.shard, to.NodeID, c.accept(c.Tail.Number)) // the page is no request to vote
			}
			return cost
		})
	})
}

// page returns the committed entries past after, up to the next certificate
// that was kept. If that is the last, the tail follows.
//
// It leaves out the entries that the asker holds. A replica on a slow link often lacks only the
// certificate of a large transition, and copies of that from every peer would keep the link slow for ever.
func (c *chain) page(after uint64, m *wire.AskChain) (page *wire.ChainState, cost int) {
	after = min(after, c.committed())
	held := after
	if m.Last > after && c.hadEntry(m.Last, m.LastHash) {
		held = m.Last
	}
	page = &wire.ChainState{Summary: c.summary(), Certificate: *c.certificateFrom(c.name, after+1)}
	if m.Committed > c.committed() || m.Committed == c.committed() && m.Certified.Compare(c.Certificate.Term) >= 0 {
		page.Certificate.Proof = nil // the asker has one as good, and old proofs are costly to verify
	}
	for number := held + 1; number <= page.Certificate.Number; number++ {
		t := c.load(c.name, number)
		page.Entries = append(page.Entries, t)
		cost += t.Size() + 2*host.KeyCost
	}
	if page.Certificate.Number == c.committed() {
		page.Uncommitted = c.since(held)
	}
	return page, cost
}

// hadEntry is holds for any entry of the log whose successor is in the store.
func (c *chain) hadEntry(number uint64, hash format.Hash) bool {
	if number < c.committed() {
		return c.header(c.name, number+1).Previous == hash
	}
	return c.holds(number, hash)
}

// since returns the tail's entries past number.
func (c *chain) since(number uint64) (entries []*format.Transition) {
	for _, e := range c.tail {
		if e.Number > number {
			entries = append(entries, e.Transition)
		}
	}
	return entries
}

// OnChainState merges a peer's state: the higher promise, claim, certificate and
// tail. That is safe at any time, since a tail is only ever replaced by a log of
// a later term, which holds whatever an earlier term committed. So promises,
// repair and catch-up all share it.
func (cs *Chains) OnChainState(from host.Source, m *wire.ChainState) {
	c := cs.get(from.Shard, m.Tail.Partition)
	if c.putsOff(m.Tail.Number) {
		return
	}
	before := c.committed()
	cs.MergeSummary(c.shard, &m.Summary)
	if m.Base != nil {
		c.skip(m, from.NodeID)
	}
	if len(m.Certificate.Proof) > 0 {
		c.learn(&m.Certificate, m.Entries)
	}
	if m.Certificate.Number == m.Committed && wire.CompareTails(&m.Tail, &c.Tail) > 0 {
		c.follow(&m.Tail, m.Uncommitted, m.Tail.Number, &from)
	}
	cs.h.Missed(c.shard, c.committed()-before)
	if c.committed() > before {
		cs.h.TookPage(from.NodeID)
	}
	if m.More && c.committed() > before { // the slot may have timed out in the peer's queue
		c.pull.From = new(from.NodeID)
		cs.pulls.Occupy(&c.pull, 1)
		return
	}
	if m.More {
		cs.pulls.Extend(&c.pull)
		return
	}
	if c.pull.From == nil || *c.pull.From == from.NodeID { // or another peer's late page would start a second series
		cs.pulls.Done(&c.pull)
	}
	covered := cs.Covers(&m.Summary)
	switch opening := m.Promised && c.lead != nil && c.lead.term == m.Promise && !c.lead.open; {
	case opening && covered:
		c.onPromise(from)
	case m.Withheld() && !covered:
		c.askElsewhere(from.NodeID, &m.Summary)
	case c.committed() == before:
	case opening:
		cs.h.SendShard(c.shard, from.NodeID, c.prepare())
	default:
		cs.want(c.shard, from.NodeID, &wire.Summary{Tail: m.Tail, Committed: m.Committed}, true)
	}
}
