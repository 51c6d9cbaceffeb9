// Package chain replicates partition chains: Multi-Paxos for each partition, in
// which the replica that the writer turns to opens the next term.
//
//	record.go  a chain's record on disk, and reading it without loading the chain
//	log.go     the entries: extending, dropping and committing them
//	head.go    what the last of them settles for the next
//	check.go   what a replica checks before it votes
//	follow.go  promises, votes, and merging a peer's state
//	lead.go    a term's owner
//	resume.go  going on in its last term, after a rest
//	spares.go  asking only a majority to vote for a wallet's write
//	needed.go  sending the chain's head to a voter that is needed, and far behind
//	announce.go telling the other replicas what has committed
//	admit.go   the writer's calls
//	custody.go which key may make them
//	roster.go  amendments, and the version of its account that a chain follows
//	closed.go  the chains of desks that have left
//	room.go    which of them a low disk takes
//	read.go    headers and barriers, for readers
//	barriers.go those that wait for a commit
//	copying.go what each token may make the node copy of them
//	bound.go   which account each names, without reading it again
//	sweep.go   deleting consumed notes
//	tops.go    knowing without a read that a note is not one of them
//	keep.go    keeping them until the writer has handled them
//	cold.go    reading the transitions that have left for the archive
//	horizon.go and the spent ids
//	tidy.go    deleting both from the store
//	base.go    what stands for a chain's past, for a replica that is far behind
//	skip.go    taking that, and owing the past
//	gap.go     putting a hot past back into the store
//	resting.go what is known of the chains that were here last
//	shelf.go   the cache that holds that
//	rota.go    the turns that chains take in place of timers
//	foresee.go what other goroutines can read ahead
package chain

import (
	"maps"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/feed"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/mailbox"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/protocol/spent"
)

const (
	tickEvery   = 50 * time.Millisecond // while a chain has work
	unloadAfter = time.Second           // without any: most wallets write once and leave
	longestTurn = 15 * time.Second      // between a busy desk's transitions, on a slow disk

	maxLoaded   = 200_000
	loadedBytes = 4 << 10 // of memory, for a wallet's chain
)

// Chains is all the chains of a node. Only those in use are in memory.
type Chains struct {
	// OnCommit is told the new head of a chain that is bound to an account.
	OnCommit func(*format.Header, *format.Account)
	// OnAmend is told the id of an account whose amendment has committed.
	OnAmend func(format.Hash)
	// OnClosed is told of a chain that has the closing claim. Set it, and then call ResumeClosed.
	OnClosed func(format.Address)
	// Followed returns the mark in an operator's feed up to which this replica has merged every chain.
	Followed func(s *host.Replica, operator uint8) wire.FeedMark
	// OnSkip is told of a chain whose past is now owed, and who sent the base, if one has just come.
	OnSkip func(*host.Replica, format.Address, *wire.NodeID)

	h        *host.Host
	boxes    *mailbox.Boxes
	lanes    *lane.Lanes
	feeds    *feed.Feeds
	outputs  *output.Outputs
	loaded   map[format.Address]*chain
	leaving  map[format.Address]bool // the desks that were leaving when their chains were last seen
	resting  resting
	inMemory hints         // the loaded ones
	readsIn  []atomic.Bool // by shard: it has read a record there, and still has the shard
	bindings *bindings
	closed   map[format.Address]bool
	dirty    []*chain
	pulls    host.Window
	tips     host.Polls[format.Ballot]
	claims   host.Polls[format.Claim]
	tops     tops
	due      map[format.Address]uint32 // as in Due
	errands  errands
	verdicts *verdicts

	ticks, rests rota // of the chains that have work, and of all that are loaded

	// These save allocations.
	start recordStart
	bare  format.Transition
	marks []uint64

	added      map[format.TokenID]int // bytes, since the disks became low
	ration     ration                 // likewise
	shortUntil time.Duration          // they count as low until then

	copying

	allCallBytes int                    // of the transitions in every chain's calls
	tokenBytes   map[format.TokenID]int // the same, by token
	checked      uint64                 // bytes of notes that checks have ever read
}

// An entry is an uncommitted transition.
type entry struct {
	*format.Transition
	token format.TokenID    // that submitted it here; zero at the other replicas
	whole []mailbox.Ref     // runs that it consumes entirely
	part  []format.Position // and in part

	delivered bool // its outputs are saved already, says the owner that committed it
}

type chain struct {
	*Chains
	state
	name  format.Address
	shard *host.Replica
	tail  []*entry

	// Loaded when first needed.
	head    *head
	account *format.Account
	spent   *spent.Set

	lead     *lead
	news     news
	spares   spares
	queue    []*call // the writer's calls that are not admitted yet, in order
	gated    bool    // the first of them waits for something that will resume the queue
	waiters  []*call // those admitted
	barriers barriers
	pull     host.Slot
	pace     *pace // nil unless somebody has awaited the owner's answer

	released  uint64      // no sources are stored up to this transition; it only shortens a search
	keptWhole []keptWhole // some of the later ones, in order

	callBytes int           // of the transitions in queue and waiters
	restUntil time.Duration // after a costly check that failed

	noBaseUntil time.Duration // after one that did not fit

	used, progress time.Duration // when anything touched it, and when its log last moved
	patience       time.Duration // how long the log may stand still before this replica acts
	asked          bool          // the peers were asked about a stranded tail
	duel           duel

	unsaved, indexed, ticking, sweeping, merging, gone bool
	searching, turning                                 bool // a sweep waits for the archive; another peer is about to be asked for a page that was withheld
	hasCommitted, saved                                bool // since it was loaded
}

// New opens the chains, and resumes those that have an uncommitted tail or a sweep due.
func New(h *host.Host, boxes *mailbox.Boxes, lanes *lane.Lanes, feeds *feed.Feeds, outputs *output.Outputs) *Chains {
	cs := &Chains{
		h: h, boxes: boxes, lanes: lanes, feeds: feeds, outputs: outputs,
		loaded: map[format.Address]*chain{}, closed: map[format.Address]bool{}, leaving: map[format.Address]bool{},
		tokenBytes: map[format.TokenID]int{}, pulls: host.Window{Host: h, Size: 1024},
		due: map[format.Address]uint32{},
	}
	cs.inMemory, cs.readsIn = newHints(loadedHints), make([]atomic.Bool, h.Net.Shards)
	cs.resting, cs.bindings, cs.verdicts = newResting(h), newBindings(), newVerdicts()
	cs.ticks = rota{h: h, every: tickEvery, take: (*chain).tick}
	cs.rests = rota{h: h, every: unloadAfter, take: (*chain).stayLoaded}
	for s := range h.Shards {
		var names []format.Address
		h.Disk.ScanAll(host.TableTail.Key(s.ID), func(key, _ []byte) { names = append(names, host.FirstName(key)) })
		for _, name := range names {
			c := cs.get(s, name)
			c.indexed = true
			c.wake()
			c.sweepSoon()
		}
	}
	cs.readTops()
	h.OnErase = append(h.OnErase, func(s *host.Replica) {
		maps.DeleteFunc(cs.closed, func(name format.Address, _ bool) bool { return h.Net.ShardOf(name) == s.ID })
		cs.resting.Purge()
		cs.readsIn[s.ID].Store(false)
		cs.bindings.Purge()
		for _, c := range cs.loaded {
			if c.shard == s {
				c.forget()
			}
		}
	})
	return cs
}

func (cs *Chains) key(t host.Table, name format.Address) host.Key {
	return t.Key(cs.h.Net.ShardOf(name)).Name(name)
}

// InUse reports whether anything has touched a chain lately.
func (cs *Chains) InUse(name format.Address) bool { return cs.loaded[name] != nil }

func (cs *Chains) get(s *host.Replica, name format.Address) *chain {
	c := cs.loaded[name]
	if c == nil {
		c = &chain{Chains: cs, name: name, shard: s}
		cs.read(name, &c.state)
		for number := c.committed() + 1; number <= c.Tail.Number; number++ {
			c.tail = append(c.tail, &entry{Transition: cs.load(name, number)})
		}
		c.indexed = len(c.tail) > 0
		c.moved()
		cs.loaded[name] = c
		cs.inMemory.add(name)
		cs.rests.join(c)
	}
	c.used = cs.h.Now
	return c
}

// recent reports whether it is too soon to unload the chain. A rest and a pace are kept only in memory.
func (c *chain) recent() bool {
	if !c.Plain && c.h.Now-c.used < longestTurn && c.h.Disk.Segments().Bound() { // unloading would write its spent pages again
		return true
	}
	return c.h.Now-c.used < unloadAfter || c.h.Now < c.restUntil || c.pace.running(c.h.Now)
}

func (c *chain) stayLoaded() bool {
	if c.gone || c.ticking || c.sweeping || c.searching || c.merging || c.unsaved || c.gated || c.pull.Busy() || c.recent() {
		return !c.gone
	}
	if c.spent != nil && c.Merged < c.committed() {
		c.mergeSpent(c.committed())
		if c.merging {
			c.touch()
			return true
		}
		c.save()
	}
	c.rest()
	return false
}

func (c *chain) forget() {
	c.gone = true
	delete(c.loaded, c.name)
	c.inMemory.remove(c.name)
}

// changed queues the chain's record for the end of the round, and tells the feed.
func (c *chain) changed() {
	c.feeds.TouchChain(c.shard, c.summary(), &c.FeedAt)
	c.touch()
}

func (c *chain) touch() {
	if !c.unsaved {
		c.unsaved = true
		c.dirty = append(c.dirty, c)
	}
}

func (c *chain) save() {
	if !c.saved {
		c.saved = true
		c.resting.forget(c.name)
	}
	c.h.Disk.Save(c.key(host.TableChain, c.name), &c.state)
	c.index()
}

// index lists the chain for as long as it has work that a restart must resume.
func (c *chain) index() {
	has := len(c.tail) > 0 || c.sweeping || c.searching
	if has && !c.indexed {
		c.h.Disk.Insert(c.key(host.TableTail, c.name), new(host.Count))
	} else if !has && c.indexed {
		c.h.Disk.Delete(c.key(host.TableTail, c.name))
	}
	c.indexed = has
}

// Pending reports whether Flush has work.
func (cs *Chains) Pending() bool { return len(cs.dirty) > 0 }

// Flush ends the round: owners send what they appended, and every changed record is saved.
func (cs *Chains) Flush() {
	for _, c := range cs.dirty {
		c.unsaved = false
		if !c.gone {
			c.propose()
			c.save()
		}
	}
	clear(cs.dirty)
	cs.dirty = cs.dirty[:0]
}

// wake makes sure that the chain ticks for as long as it has unfinished work.
func (c *chain) wake() {
	if !c.ticking {
		c.ticking = true
		c.ticks.join(c)
	}
}

func (c *chain) tick() (again bool) {
	c.announce()
	c.expireCalls()
	if !c.shard.Current() {
		c.stepDown()
	} else {
		c.resume()
		c.askSparesIfLate()
		c.nudge()
	}
	c.ticking = !c.gone && c.hasWork()
	return c.ticking
}

func (c *chain) hasWork() bool { return len(c.tail)+len(c.queue)+len(c.waiters) > 0 }
