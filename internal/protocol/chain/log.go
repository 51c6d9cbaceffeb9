package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/spent"
)

const (
	// Most certificates are dropped when the next comes. One is kept after this
	// much of the log, so that any page of history can end in one.
	waypointCost  = 512 << 10
	entryOverhead = waypointCost / 64

	mergeIDs         = 65536 // spent ids in memory that trigger a merge
	mergeTransitions = 512   // and transitions that a restart would read again
)

// load reads a transition, with the outputs that are still waiting, and its sources if its notes are kept.
func (cs *Chains) load(name format.Address, number uint64) *format.Transition {
	t := cs.loadBare(name, number)
	cs.dress(t)
	return t
}

func (cs *Chains) dress(t *format.Transition) {
	t.Outputs = cs.outputs.Load(t.Partition, t.Number)
	cs.loadSources(t)
	t.Hash(cs.h.Net)
}

// loadBare reads a transition that has not left the store. See Recall for one that may have.
func (cs *Chains) loadBare(name format.Address, number uint64) *format.Transition {
	t := new(format.Transition)
	if !cs.h.Disk.Load(cs.key(host.TableTransition, name).Uint(number), t) {
		host.Damaged("transition %d of a chain is missing", number)
	}
	cs.copied += t.Size()
	return t
}

func (c *chain) spentSet() *spent.Set {
	if c.spent == nil {
		c.spent = spent.Open(c.h.Disk, c.key(host.TableSpent, c.name), c.Top)
		for number := c.Merged + 1; number <= c.Tail.Number; number++ {
			c.spent.Restore(c.load(c.name, number).Consumed, number)
		}
	}
	return c.spent
}

// mergeSpent moves the ids up to a committed transition into the pages, in as many rounds as that takes.
// The caller must have the chain's record saved.
func (c *chain) mergeSpent(number uint64) {
	c.Top, c.merging = c.spentSet().Merge(number)
	if !c.merging {
		c.Merged = max(c.Merged, number) // a skip may have overtaken it
		return
	}
	c.h.Background(func() int {
		if !c.gone {
			c.mergeSpent(number)
			c.touch()
		}
		return host.RoundBudget
	})
}

// hashAt returns the hash of the last committed entry or of one in the tail, and otherwise zero.
func (c *chain) hashAt(number uint64) format.Hash {
	switch {
	case number == c.committed():
		return c.Certificate.Hash
	case number < c.committed() || number > c.Tail.Number:
		return format.Hash{}
	}
	return c.entry(number).Hash(c.h.Net)
}

// entry returns one that is in the tail.
func (c *chain) entry(number uint64) *entry { return c.tail[number-c.committed()-1] }

// holds reports whether the log reaches (number, hash). The hash links make all before it agree too.
func (c *chain) holds(number uint64, hash format.Hash) bool {
	return number >= c.committed() && number <= c.Tail.Number && c.hashAt(number) == hash
}

// push appends an entry whose ids are already in the spent set.
func (c *chain) push(e *entry) {
	c.bare = *e.Transition
	c.bare.Sources, c.bare.Outputs = nil, nil
	c.h.Disk.Insert(c.key(host.TableTransition, c.name).Uint(e.Number), &c.bare)
	c.bare = format.Transition{}
	c.outputs.Store(c.name, e.Number, e.Outputs)
	c.storeSources(e.Transition)
	c.tail = append(c.tail, e)
	c.pace.ownerRuns(c.h.Now)
	if e.Binding != nil {
		c.account = nil
	}
	c.Tail.Number, c.Tail.Hash = e.Number, e.Hash(c.h.Net)
	c.moved()
	c.changed()
	c.wake()
}

// truncate drops the uncommitted entries past number, and unspends their notes.
func (c *chain) truncate(number uint64) {
	last := c.Tail.Number
	c.setAside(number) // first, since it may read them
	for ; last > number; last-- {
		c.h.Disk.Delete(c.key(host.TableTransition, c.name).Uint(last))
	}
}

// setAside is truncate that leaves the bare transitions in the store.
func (c *chain) setAside(number uint64) {
	if number >= c.Tail.Number {
		return
	}
	keep := number - c.committed()
	c.spentSet().Unspend(number)
	for _, e := range c.tail[keep:] {
		c.outputs.Drop(c.name, e.Number)
		c.dropSources(e.Transition)
	}
	c.Tail.Number, c.Tail.Hash = number, c.hashAt(number)
	c.tail, c.account = slices.Clip(c.tail[:keep]), nil
	c.changed()
}

// unknown drops the leading entries that the log holds already. It reports
// whether the rest, which end at end, join on to the log, and after which number.
func (c *chain) unknown(entries []*format.Transition, end *format.Ballot) (rest []*format.Transition, after uint64, joins bool) {
	for len(entries) > 0 && (entries[0].Number <= c.committed() || c.holds(entries[0].Number, entries[0].Hash(c.h.Net))) {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil, end.Number, c.holds(end.Number, end.Hash)
	}
	after = entries[0].Number - 1
	return entries, after, c.holds(after, entries[0].Previous)
}

// follow makes the log a copy of a term's, up to end. The entries up to adopted
// were checked in an earlier term, and their notes may be gone.
//
// The log changes term only together with all that the term adopted.
func (c *chain) follow(end *format.Ballot, entries []*format.Transition, adopted uint64, from *host.Source) bool {
	entries, after, joins := c.unknown(entries, end)
	newer := end.Term.Compare(c.Tail.Term) > 0
	if !joins || !newer && len(entries) > 0 && after != c.Tail.Number { // the latter is an owner with two branches
		return false
	}
	if newer {
		c.truncate(after)
	}
	for ; len(entries) > 0 && entries[0].Number <= adopted; entries = entries[1:] {
		if !c.pushChecked(entries[0]) {
			return false
		}
	}
	if newer {
		c.enter(end.Term)
	}
	for _, t := range entries {
		switch e, problem := c.check(t); {
		case problem == nil:
			c.push(e)
		case problem.Reason == wire.UnknownNote && c.h.LacksRuns() && c.pushChecked(t): // the notes may be minutes away
		default:
			c.lanes.Want(c.shard, from.NodeID, positions(t)...)
			return false
		}
	}
	return true
}

// pushChecked appends a transition on the word of an owner that has checked it, unless it consumes a spent note.
func (c *chain) pushChecked(t *format.Transition) bool {
	if c.spentSet().Spend(t.Consumed, t.Number) != nil {
		return false
	}
	c.push(&entry{Transition: t})
	return true
}

// enter marks the log as a term's.
func (c *chain) enter(term format.Term) {
	c.promise(term)
	c.Tail.Term = term
	c.moved()
	c.changed()
}

// promise refuses older terms from now on.
func (c *chain) promise(term format.Term) {
	if term.Compare(c.Promise) > 0 {
		c.Promise = term
		c.changed()
		if c.lead != nil && c.lead.term != term {
			c.duel.lose(c.h)
			c.stepDown()
		}
	}
}

func (c *chain) claim(claim format.Claim) {
	if claim.Compare(c.Claim) > 0 {
		c.Claim = claim
		c.pace.ownerRuns(c.h.Now)
		c.listIfClosed(c.name, claim)
		c.changed()
	}
}

// learn commits the log up to a certificate, given any entries that lead to it.
// It reports whether the log now reaches the certificate.
func (c *chain) learn(cert *format.Certificate, entries []*format.Transition) bool {
	if cert.Number < c.committed() || cert.Number == c.committed() && cert.Term.Compare(c.Certificate.Term) <= 0 {
		return true
	}
	entries, after, joins := c.unknown(entries, &cert.Ballot)
	if !joins {
		return false
	}
	// The certified log is a whole log of its term, so it outranks a tail of an older one.
	newer := cert.Term.Compare(c.Tail.Term) > 0
	if newer || len(entries) > 0 {
		c.truncate(after)
	}
	for _, t := range entries {
		c.spentSet().Restore(t.Consumed, t.Number)
		c.push(c.certified(t))
	}
	if newer {
		c.enter(cert.Term)
	}
	c.commit(cert)
	return true
}

// certified returns the entry of a transition that others have checked. If its
// sources lead to its notes, the commit can delete those without a sweep.
func (c *chain) certified(t *format.Transition) *entry {
	e := &entry{Transition: t}
	if len(t.Sources) == 0 || keeps(t) {
		return e
	}
	if _, unknown := c.locate(e); len(unknown) > 0 {
		e.whole, e.part = nil, nil
	}
	return e
}

func (c *chain) commit(cert *format.Certificate) {
	done := c.tail[:cert.Number-c.committed()]
	cost := uint64(0)
	for _, e := range done {
		cost += uint64(e.Size() + entryOverhead)
	}
	if c.Waypoint > 0 && c.Waypoint+cost > waypointCost && len(done) > 0 {
		c.keepWaypoint(&c.Certificate)
		c.Waypoint = 0
	}
	c.Waypoint += cost
	c.news.cost += cost
	c.Certificate, c.tail = detach(cert), c.tail[len(done):]
	if len(done) > 0 {
		c.setHead(done[len(done)-1].Transition)
	}
	c.moved()
	c.changed()
	for _, e := range done { // before any is collected, since two may share a run
		c.keepPace(e)
		c.keep(e)
	}
	for _, e := range done {
		if e.delivered {
			c.outputs.Drop(c.name, e.Number)
		} else {
			c.outputs.Committed(c.shard, c.name, e.Number, e.Outputs, e.token, cert.Term.Operator, c.lead != nil)
		}
		c.collect(e)
	}
	if len(done) > 0 {
		if last := done[len(done)-1]; last.Account != (format.Hash{}) {
			c.OnCommit(&last.Header, c.binding())
		} else if done[0].Amends() {
			c.OnAmend(format.Hash(c.name))
		}
		c.mergeIfDue()
		c.listIfDue(c.name, &c.state)
	}
	c.answerWaiters(done)
	clear(done) // the tail's array outlives them
	c.checkBarriers()
}

func (c *chain) keepWaypoint(cert *format.Certificate) {
	c.h.Disk.Save(c.key(host.TableWaypoint, c.name).Uint(cert.Number), cert)
}

// mergeIfDue follows a commit. A wallet mostly writes once and leaves, so its first
// is merged while its record is being saved anyway, and unloading writes nothing.
func (c *chain) mergeIfDue() {
	first := c.Plain && !c.hasCommitted
	c.hasCommitted = true
	if !c.merging && (first || c.spentSet().Recent() >= mergeIDs || c.committed()-c.Merged >= mergeTransitions) {
		c.mergeSpent(c.committed())
	}
}

// detach copies a certificate, so that keeping it does not keep the frames that it came in.
func detach(cert *format.Certificate) format.Certificate {
	size := 0
	for i := range cert.Proof {
		size += len(cert.Proof[i].Path.Siblings)
	}
	proof, siblings := slices.Clone(cert.Proof), make([]byte, 0, size)
	for i := range proof {
		from := len(siblings)
		siblings = append(siblings, proof[i].Path.Siblings...)
		proof[i].Path.Siblings = siblings[from:]
	}
	return format.Certificate{Ballot: cert.Ballot, Proof: proof}
}
