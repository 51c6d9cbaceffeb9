package chain

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	retryPause    = 5 * time.Millisecond   // before asking again for entries that could not be followed
	firstPatience = 300 * time.Millisecond // before an owner repeats itself
	maxPatience   = 2 * time.Second
	orphanedAfter = 100 * time.Millisecond // before a follower finishes a tail that a reader waits for, if its owner is gone
	strandedAfter = time.Second            // before a follower finishes a tail that nobody else does
)

// A lead is this replica's own term.
type lead struct {
	term     format.Term
	promises host.Tally[struct{}]
	resumed  bool // with no Prepare, so others may have gone on without this replica

	// Once a majority has promised and its logs are merged, the term is open.
	open     bool
	adopted  uint64
	proposed uint64 // the log was last sent up to here
	unsent   bool
	votes    map[uint64]*host.Tally[format.Attestation] // by number
	latest   host.Tally[stance]
	briefed  map[wire.NodeID]time.Duration // when each voter that lags was last sent a page unasked
}

// begin opens the term, with so much of the log taken over.
func (l *lead) begin(adopted uint64) {
	l.open, l.adopted = true, adopted
	l.votes = map[uint64]*host.Tally[format.Attestation]{}
}

// A stance is what a vote says. The vote itself would keep its whole frame in memory.
type stance struct {
	Number uint64
	Claim  format.Claim
}

// waitsFor reports whether l is an open term that lacks an operator's vote for the log and the claim.
func (l *lead) waitsFor(c *chain, operator uint8) bool {
	if l == nil || !l.open || !c.shard.Current() {
		return false
	}
	v, counts := l.latest.Get(c.shard, operator)
	return !counts || v.Number < c.Tail.Number || v.Claim != c.Claim
}

// A duel spaces out the terms of replicas that keep taking a chain from each other.
type duel struct{ pause, until time.Duration }

func (d *duel) lose(h *host.Host) {
	if h.Now > d.until+maxPatience {
		d.pause = 0
	}
	d.until = h.Now + h.Jitter(d.pause)
	d.pause = min(max(2*d.pause, 2*retryPause), firstPatience)
}

// moved notes that the log has made progress.
func (c *chain) moved() { c.progress, c.patience, c.asked = c.h.Now, firstPatience, false }

// openTerm starts a term. The caller has just heard from a majority.
func (c *chain) openTerm() {
	c.lead = &lead{term: format.Term{Counter: c.Promise.Counter + 1, Operator: c.h.Self.Operator, Nonce: c.nonce()}}
	c.promise(c.lead.term)
	c.moved()
	c.h.Ask(c.shard, c.spares.isVoter, c.prepare())
}

func (c *chain) prepare() *wire.Prepare { return &wire.Prepare{AskChain: *c.ask(), Term: c.lead.term} }

// onPromise counts a replica whose whole state has been merged. After a majority
// of them the log is the highest of theirs, and the term adopts it.
func (c *chain) onPromise(from host.Source) {
	l := c.lead
	l.promises.Add(from, struct{}{})
	if l.promises.Quorum(c.shard) == nil {
		return
	}
	l.begin(c.Tail.Number)
	l.proposed, l.unsent = c.resendAfter(), true
	c.enter(l.term)
	c.resume()
}

// accept returns the request to vote for the whole log, with the entries past number.
func (c *chain) accept(number uint64) *wire.Accept {
	return &wire.Accept{Ballot: c.Tail, Adopted: c.lead.adopted, Claim: c.Claim, Entries: c.since(number)}
}

// reminder repeats the request to vote.
func (c *chain) reminder() *wire.Accept { return c.accept(c.resendAfter()) }

// resendAfter returns the number past which a tail that has been sent before, in any term, is sent again. A large one
// would crowd the links that all chains share, and could outlast every term. It is left for those who lack it to fetch.
func (c *chain) resendAfter() uint64 {
	if c.tailBytes() > host.RoundBudget {
		return c.Tail.Number
	}
	return 0
}

// Unsent reports whether Propose has work.
func (cs *Chains) Unsent() bool { return slices.ContainsFunc(cs.dirty, (*chain).unsent) }

func (c *chain) unsent() bool { return !c.gone && c.lead != nil && c.lead.unsent }

// Propose has every owner send what it has appended.
func (cs *Chains) Propose() {
	for _, c := range cs.dirty {
		c.propose()
	}
}

func (c *chain) propose() {
	if !c.unsent() {
		return
	}
	m := c.accept(c.lead.proposed)
	c.lead.proposed, c.lead.unsent = c.Tail.Number, false
	if c.shard.Current() {
		c.h.AskAhead(c.shard, c.spares.isVoter, m)
		// Its own vote waits for this round, like any other mail.
		c.OnAccept(host.Source{NodeID: c.h.Self, Shard: c.shard, Epochs: c.shard.Epochs()}, m)
	}
}

// OnVote counts a vote. Only votes for the same term and number add up.
func (cs *Chains) OnVote(from host.Source, m *wire.Vote) {
	c := cs.loaded[m.Partition]
	if c == nil || c.lead == nil || !c.lead.open || m.Term != c.lead.term {
		return
	}
	l := c.lead
	cs.MergeSummary(c.shard, &wire.Summary{Tail: m.Ballot, Claim: m.Claim})
	if v, counts := l.latest.Get(c.shard, from.Operator); !counts || m.Number >= v.Number {
		l.latest.Add(from, stance{m.Number, m.Claim})
	}
	if c.holds(m.Number, m.Hash) && wire.CompareTails(&m.Ballot, &c.Certificate.Ballot) > 0 {
		if l.votes[m.Number] == nil {
			l.votes[m.Number] = new(host.Tally[format.Attestation])
		}
		l.votes[m.Number].Add(from, m.Attestation)
		if proof := l.votes[m.Number].Quorum(c.shard); proof != nil {
			if !cs.h.Coherent(proof, func() format.Hash { return m.Statement(cs.h.Net) }) {
				c.stepDown() // the next term gathers fresh votes
				return
			}
			maps.DeleteFunc(l.votes, func(number uint64, _ *host.Tally[format.Attestation]) bool { return number <= m.Number })
			c.withhold(m.Number)
			c.learn(&format.Certificate{Ballot: m.Ballot, Proof: proof}, nil)
			c.announceSoon()
			c.resume()
			return
		}
	}
	c.answerWaiters(nil)
	c.resume()
}

// stepDown gives up the term. Its calls go back to the writer, who picks the next owner.
func (c *chain) stepDown() {
	if c.lead == nil && c.shard.Current() {
		return
	}
	c.lead = nil
	c.askSpares()
	for _, w := range c.waiters {
		c.h.ReplyNow(c.end(w), inDoubt())
	}
	for _, q := range c.queue {
		c.h.ReplyNow(c.end(q), wire.Problemf(wire.NotReady, "another operator is taking over the chain"))
	}
	c.waiters, c.queue = nil, nil
}

// nudge acts on a log that has stood still with work unfinished.
func (c *chain) nudge() {
	switch still := c.h.Now - c.progress; {
	case c.orphaned(still):
		c.asked = true // by the reader's barrier
		c.rescue(still)
	case !c.hasWork() || still < c.patience:
	case c.lead != nil:
		sent := c.progress
		c.progress, c.patience = c.h.Now, min(2*c.patience, maxPatience)
		if c.lead.open {
			c.h.AskAgain(c.shard, sent, func(operator uint8) bool { return c.lead.waitsFor(c, operator) }, c.reminder())
		} else {
			c.h.AskAgain(c.shard, sent, c.lead.promises.Missing(c.shard), c.prepare())
		}
	case c.h.Lagging(): // the tail was most likely finished without this replica
	case len(c.tail) > 0 && still >= strandedAfter && c.stranded(still):
		c.rescue(still)
	}
}

// orphaned reports whether a reader waits for a tail whose owner is gone. A writer with more to write has by then turned to another operator.
func (c *chain) orphaned(still time.Duration) bool {
	waits := c.barriers.any() && len(c.tail) > 0 && c.lead == nil && c.patience == firstPatience && still >= orphanedAfter
	return waits && c.h.Others(c.Promise.Operator) && c.h.Gone(c.h.Home(c.Promise.Operator, c.shard.ID)) && !c.h.Lagging()
}

// stranded reports whether the news of a tail is not merely on its way. An owner that lives and is late
// has as long as its writer would wait, unless a reader is waiting too: to take its chain sets it back further.
func (c *chain) stranded(still time.Duration) bool {
	sent := c.progress + strandedAfter/2
	owner := c.h.Home(c.Promise.Operator, c.shard.ID)
	mayWait := !c.barriers.any() && still < wire.DoubtAfter
	return c.h.Drained(c.shard, sent) && (!mayWait || !c.h.Behind(owner, sent))
}

// rescue finishes a tail whose writer and owner have both gone. It first asks
// the peers, so that a replica that was only cut off does not disturb a live owner.
func (c *chain) rescue(still time.Duration) {
	c.patience = still + c.h.Jitter(firstPatience) + time.Duration(c.h.Self.Operator)*tickEvery
	if !c.asked {
		c.asked = true
		c.h.Broadcast(c.shard, c.h.Others, c.ask())
		return
	}
	since := c.progress
	c.h.AwaitMajority(c.shard, func(ok bool) {
		switch {
		case c.gone || c.lead != nil || c.progress != since:
		case ok && c.asked && c.h.Now >= c.duel.until:
			c.openTerm()
		default:
			c.asked = false
		}
	})
}
