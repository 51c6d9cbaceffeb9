package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/wire"
)

const (
	fetchAgain  = 250 * time.Millisecond // for a chain that has not moved since
	longGap     = 64                     // transitions, which is more than one page
	lanesAtOnce = 10                     // of one shard
)

// sources returns the nodes to share a long fetch between: one that is known to
// hold it all, and the prompt voters, which most likely do. Each serves only about
// a page a round, so one alone would set the pace.
func (u *CatchUp) sources(r *replica, holder wire.NodeID) []wire.NodeID {
	if !u.h.Others(holder.Operator) {
		return []wire.NodeID{holder}
	}
	nodes := u.h.Prompt(r.Shard)
	if !slices.Contains(nodes, holder) {
		nodes = append(nodes, holder)
	}
	return nodes
}

// fetchLanes deals the lanes that are not being fetched yet to the sources. One that lacks its lane is soon dealt again.
func (u *CatchUp) fetchLanes(r *replica, v *vouch) {
	sources := u.sources(r, v.node)
	turn, dealt := u.h.Rand.IntN(len(sources)), 0
	v.lanes = slices.DeleteFunc(v.lanes, func(p format.Position) bool {
		if dealt == lanesAtOnce {
			return false
		}
		held := u.lanes.Holds(r.Shard, p)
		if !held {
			dealt++
			u.lanes.Want(r.Shard, sources[(turn+dealt)%len(sources)], p)
		}
		return held
	})
}

// A fetch gets the chains that are ahead in one page.
type fetch struct {
	*CatchUp
	r     *replica
	from  host.Source
	page  *wire.Feed
	ahead []behind

	askAt, giveUp time.Duration
}

// behind is a peer's summary of a chain, and how this replica is getting on with it.
type behind struct {
	*wire.Summary
	asked     bool
	committed uint64 // here, at the last look
}

// fetchChains finishes a page once this replica covers all its chains, or drops it if none of them moves.
func (u *CatchUp) fetchChains(r *replica, from host.Source, page *wire.Feed) {
	f := &fetch{CatchUp: u, r: r, from: from, page: page, askAt: u.h.Now, giveUp: u.h.Now + wire.DoubtAfter}
	for i := range page.Chains {
		if c := &page.Chains[i]; u.h.ShardOf(c.Tail.Partition) == r.Shard {
			u.chains.Note(r.Shard, c)
			f.ahead = append(f.ahead, behind{Summary: c})
		}
	}
	if r.Current() { // what it lacks is most likely on its way
		f.askAt += checkEvery
	}
	if r.peers[from.Operator].page = page; f.step() {
		u.h.Repeat(checkEvery, f.step)
	}
}

func (f *fetch) covered(c behind) bool { return f.chains.Covers(c.Summary) }

func (f *fetch) step() (again bool) {
	reading := &f.r.peers[f.from.Operator]
	if reading.page != f.page {
		return false
	}
	if f.r.Erased || f.h.Silent(f.from.NodeID) || f.h.Now >= f.giveUp {
		reading.page = nil
		return false
	}
	for len(f.ahead) > 0 && f.covered(f.ahead[0]) {
		f.ahead, f.giveUp = f.ahead[1:], f.h.Now+wire.DoubtAfter
	}
	if len(f.ahead) == 0 {
		f.finishPage(f.r, f.from, f.page)
		return false
	}
	if f.h.Now >= f.askAt {
		f.askAt, f.ahead = f.h.Now+fetchAgain, slices.DeleteFunc(f.ahead, f.covered)
		for i := range f.ahead {
			f.want(&f.ahead[i])
		}
	}
	return true
}

// want leaves a chain that is moving alone: each page of it asks for the next, and a second asker would double them all.
func (f *fetch) want(c *behind) {
	committed, source := f.chains.Committed(c.Tail.Partition), f.from.NodeID
	moved := c.asked && committed > c.committed
	if c.asked, c.committed = true, committed; moved {
		f.giveUp = f.h.Now + wire.DoubtAfter
		return
	}
	if c.Committed > committed+longGap {
		sources := f.sources(f.r, source)
		source = sources[f.h.Rand.IntN(len(sources))]
	}
	f.chains.Want(f.r.Shard, source, c.Summary)
}
