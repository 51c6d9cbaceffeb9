package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// cold says how much of a chain has left the store for the archive. It is zero while that is nothing.
//
//	Dropped <= Archived <= Certificate.Number,  Dropped <= Merged,  Dropped < Certificate.Number
//	Searched <= Archived
//
// A spent id is in the spent set, or else it is below Horizon, and a transition up to Searched consumed it.
type cold struct {
	Archived uint64 // the chain's forest ends here, with what is skipped
	Dropped  uint64 // the store lacks the transitions up to here, but for the one with the binding
	Horizon  pack.Rank
	Searched uint64
	Untidy   bool      // the store still has what was archived last
	Remnant  uint64    // unless 0, it still has some from here to Dropped, which are islands, or were there before a skip
	Reach    pack.Rank // above every id that was consumed up to Dropped
}

// Code implements codec.Value.
func (k *cold) Code(c *codec.Coder) {
	codec.Uint(c, &k.Archived)
	codec.Uint(c, &k.Dropped)
	codec.Uint(c, &k.Horizon)
	codec.Uint(c, &k.Searched)
	c.Bool(&k.Untidy)
	codec.Uint(c, &k.Remnant)
	codec.Uint(c, &k.Reach)
}

func unreadable() *wire.Problem {
	return wire.Problemf(wire.NotReady, "this operator cannot read that far back just now")
}

// Forest returns what the archive has of a chain, and what it is owed.
func (cs *Chains) Forest(name format.Address) (f pack.Forest) {
	archived := cs.peek(name).Cold.Archived
	if archived > 0 {
		cs.h.Disk.Load(cs.key(host.TableForest, name), &f)
	}
	return f.Through(archived)
}

// Recall comes before a read of committed transitions from a number on. If the store has them, it calls then at once, with no block.
// Otherwise it gives the archive's block from that number, or why it cannot.
func (cs *Chains) Recall(s *host.Replica, name format.Address, from uint64, token format.TokenID, then func(*pack.Block, *wire.Problem)) {
	cs.RecallWith(s, name, from, token, func(r *pack.Reading, f pack.Forest) (*pack.Block, error) { return r.Block(f, from) }, then)
}

// A BlockReader runs off the loop.
type BlockReader func(*pack.Reading, pack.Forest) (*pack.Block, error)

// RecallWith is Recall, for a caller that reads the archive in its own way.
func (cs *Chains) RecallWith(s *host.Replica, name format.Address, from uint64, token format.TokenID, reader BlockReader, then func(*pack.Block, *wire.Problem)) {
	if from == 0 || from > cs.peek(name).wholeAfter() {
		then(nil, nil)
		return
	}
	if block := cs.remnant(name, from); block != nil && block.First() == from {
		then(block, nil)
		return
	}
	if from > cs.peek(name).Cold.Dropped {
		then(nil, host.NotReady())
		return
	}
	var read, block *pack.Block
	cs.search(s, name, token, func(r *pack.Reading, f pack.Forest) (err error) {
		read, err = reader(r, f)
		return err
	}, func() { block = read }, func(problem *wire.Problem) { then(block, problem) })
}

// replyWithStretch answers a Submit for a number that is committed.
func (c *chain) replyWithStretch(caller host.Caller, token format.TokenID, from uint64) {
	c.Recall(c.shard, c.name, from, token, func(block *pack.Block, problem *wire.Problem) {
		switch {
		case problem != nil:
			c.h.ReplyNow(caller, problem)
		case block != nil:
			c.h.ReplyNow(caller, block.Stretch(nil))
		default:
			c.Metered(caller, token, func() { c.h.ReplyNow(caller, c.Stretch(c.name, from)) })
		}
	})
}

// withPage calls send with the page that follows a number, or a later one with a base: at once if the store has it, and then it returns send's cost.
// Otherwise the page is read from the archive, and then waits for the peer's credit like any other.
func (c *chain) withPage(to wire.NodeID, after uint64, m *wire.AskChain, send func(c *chain, page *wire.ChainState, cost int) int) int {
	base, after := c.baseFor(to, after, m)
	if after >= c.wholeAfter() {
		page, cost := c.page(after, m)
		page.Base = base
		return send(c, page, cost+base.Size())
	}
	if base != nil {
		page, cost := c.pageOf(c.storedBlock(after + 1))
		page.Base = base
		return send(c, page, cost+base.Size())
	}
	cs, s, name := c.Chains, c.shard, c.name
	cs.NextBlock(name, after+1, m.Last, func(block *pack.Block) {
		cs.h.ServePage(to, coldPage{to, *m, name, after}, func() int {
			if s.Erased() {
				return 0
			}
			c := cs.get(s, name)
			page, cost := c.pageOf(block)
			return send(c, page, cost)
		})
	})
	return 0
}

// Block gives then this node's block of a chain from a number on, out of its store or its archive, or nil.
func (cs *Chains) Block(name format.Address, from uint64, then func(*pack.Block)) {
	s := cs.h.ShardOf(name)
	if s == nil || from == 0 || from > cs.Committed(name) {
		then(nil)
		return
	}
	cs.Recall(s, name, from, format.TokenID{}, func(block *pack.Block, problem *wire.Problem) {
		if block == nil && problem == nil {
			block = cs.HotBlock(name, from)
		}
		then(block)
	})
}

// NextBlock is Block for a peer that holds transitions with no certificate up to last. If that block is owed, it gives the next that could join on to those.
func (cs *Chains) NextBlock(name format.Address, from, last uint64, then func(*pack.Block)) {
	cs.Block(name, from, func(block *pack.Block) {
		if block == nil && cs.h.ShardOf(name) != nil && 0 < from && from <= min(last, cs.Committed(name)) {
			if next := cs.pastHole(name, from); next > from && next <= last+1 {
				cs.Block(name, next, then)
				return
			}
		}
		then(block)
	})
}

type coldPage struct {
	to    wire.NodeID
	asked wire.AskChain
	name  format.Address
	after uint64
}

// pageOf is page for a block. With none, the page is withheld.
func (c *chain) pageOf(block *pack.Block) (page *wire.ChainState, cost int) {
	page = &wire.ChainState{Summary: c.summary(), Certificate: format.Certificate{Ballot: format.Ballot{Partition: c.name}}}
	if block == nil {
		return page, 0
	}
	page.Certificate = block.Certificate
	for _, bare := range block.Transitions {
		t := *bare
		c.dress(&t)
		page.Entries = append(page.Entries, &t)
		cost += t.Size() + 2*host.KeyCost
	}
	if page.Certificate.Number == c.committed() {
		page.Uncommitted = c.since(0)
	}
	return page, cost
}

// askElsewhere follows a page that a peer has withheld. Any other may have that past, and only the next is asked, so that all have their turn.
func (c *chain) askElsewhere(from wire.NodeID, theirs *wire.Summary) {
	next := (from.Operator + 1) % c.h.Operators()
	if !c.h.Others(next) {
		next = (next + 1) % c.h.Operators()
	}
	if c.h.Others(next) && c.shard.Mine() != 0 && !c.turning { // an heir has no epoch yet, and hears only its source
		c.turning = true
		c.h.After(tickEvery, func() {
			c.turning = false
			c.Want(c.shard, c.h.Home(next, c.shard.ID), &wire.Summary{Tail: theirs.Tail, Committed: theirs.Committed})
		})
	}
}
