package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	fetchAgain  = 250 * time.Millisecond
	longestWait = 8 * time.Second // for a long chain's next page
	longGap     = 64              // transitions, which is more than one page
	lanesAtOnce = 10              // of one shard

	// A page keeps a place in its window for so many chains that it waits for. Otherwise a node
	// that lacks many would take on every shard's page, and spend its loop on looking them over.
	chainsPerPlace = 8
)

// sources returns the nodes to share a long fetch between: one that is known to
// hold it all, and the prompt voters, which most likely do. Each serves only about
// a page a round, so one alone would set the pace. A holder that is apart has nothing else to do.
func (u *CatchUp) sources(r *shard, holder wire.NodeID) []wire.NodeID {
	if !u.h.Others(holder.Operator) || u.h.IsApart(holder) {
		return []wire.NodeID{holder}
	}
	nodes := u.h.Prompt(r.Replica)
	if !slices.Contains(nodes, holder) {
		nodes = append(nodes, holder)
	}
	return nodes
}

// fetchLanes asks for some of the lanes that a peer has listed and this replica lacks, and reports whether there are none.
func (u *CatchUp) fetchLanes(r *shard, v *peerState) (held bool) {
	// Only the front of the list is looked at, so that a tick costs what it finishes, and not what is left.
	lacking, next := 0, 0
	var front [lanesAtOnce]format.Position
	for ; next < len(v.lanes) && lacking < lanesAtOnce; next++ {
		if !u.lanes.Holds(r.Replica, v.lanes[next]) {
			front[lacking], lacking = v.lanes[next], lacking+1
		}
	}
	v.lanes = v.lanes[next-lacking:]
	copy(v.lanes, front[:lacking])
	if !u.h.Silent(v.node) {
		u.lanes.Want(r.Replica, v.node, v.lanes[:lacking]...)
	}
	return len(v.lanes) == 0
}

// A fetch gets the chains that are ahead in one page.
type fetch struct {
	*CatchUp
	r       *shard
	reading *reading
	from    host.Source
	page    *wire.Feed
	ahead   []*wire.Summary
	leftOut bool // a chain, for lack of room

	askAt, giveUp time.Duration
}

// fetchChains finishes a page once this replica covers all its chains, or drops it if they do not come.
func (u *CatchUp) fetchChains(r *shard, reading *reading, from host.Source, page *wire.Feed) {
	f := &fetch{CatchUp: u, r: r, reading: reading, from: from, page: page, askAt: u.h.Now, giveUp: u.h.Now + wire.DoubtAfter}
	skims := reading == &r.peers[from.Operator] && u.lanes.Frugal(r.Replica)
	for i := range page.Chains {
		switch c := &page.Chains[i]; {
		case u.h.ShardOf(c.Tail.Partition) != r.Replica:
		case skims && !u.chains.MayFree(c.Tail.Partition):
			f.leftOut = f.leftOut || !u.chains.Knows(c)
		case u.feeds.Had(r.Replica, c), u.chains.MergeSummary(r.Replica, c):
			delete(r.paces, c.Tail.Partition)
		default:
			f.ahead = append(f.ahead, c)
		}
	}
	if r.Current() && !u.h.Lagging() { // what it lacks is most likely on its way
		f.askAt += checkEvery + u.h.RoundTrip()
	}
	reading.page = page
	if f.step() {
		u.h.Repeat(checkEvery, f.step)
	}
}

func (f *fetch) covered(c *wire.Summary) bool {
	covers := f.chains.Covers(c)
	if covers {
		delete(f.r.paces, c.Tail.Partition)
	}
	return covers
}

// waitsForAnother reports whether a spare laggard is fetching the chains of another peer's page. Its peers list much the same ones, and each would send them.
func (f *fetch) waitsForAnother() bool {
	if first := f.r.fetching; first == nil || first.reading.page != first.page {
		f.r.fetching = f
	}
	return f.r.fetching != f && len(f.ahead) > 0 && f.r.Current() && f.h.IsSpare(f.r.Replica)
}

func (f *fetch) step() (again bool) {
	reading := f.reading
	if reading.page != f.page {
		return false
	}
	waits := f.waitsForAnother()
	if waits || f.h.Lagging() && f.h.SendsPages(f.from.NodeID) { // the same page would only be listed again
		f.giveUp = f.h.Now + wire.DoubtAfter
	}
	if f.r.Erased() || f.h.Silent(f.from.NodeID) || f.h.Now >= f.giveUp {
		f.dropPage(reading, f.from.Operator)
		return false
	}
	if waits {
		return true
	}
	for len(f.ahead) > 0 && f.covered(f.ahead[0]) {
		f.ahead, f.giveUp = f.ahead[1:], f.h.Now+wire.DoubtAfter
	}
	if len(f.ahead) == 0 {
		if f.r.fetching == f {
			f.r.fetching = nil
		}
		if reading == &f.r.peers[f.from.Operator] {
			f.finishPage(f.r, f.from, f.page, f.leftOut)
		} else {
			f.finishCopyPage(f.r, f.page)
		}
		return false
	}
	if f.h.Now >= f.askAt {
		f.askAt, f.ahead = f.h.Now+fetchAgain, slices.DeleteFunc(f.ahead, f.covered)
		for _, c := range f.ahead {
			f.want(c)
		}
		f.windows[f.from.Operator].pages.Occupy(&reading.slot, 1+len(f.ahead)/chainsPerPlace)
	}
	return true
}

func (f *fetch) want(c *wire.Summary) {
	name := c.Tail.Partition
	committed, p := f.chains.Committed(name), f.r.paces[name]
	switch {
	case c.Committed <= committed+longGap:
		f.chains.Want(f.r.Replica, f.from.NodeID, c)
	case p == nil:
		f.r.paces[name] = &pace{committed, f.h.Now, fetchAgain}
		sources := f.sources(f.r, f.from.NodeID)
		f.chains.Want(f.r.Replica, sources[f.h.Rand.IntN(len(sources))], c)
	case p.stalled(f.h.Now, committed):
		f.chains.Want(f.r.Replica, f.from.NodeID, c)
	}
}

// A pace is how a long chain is coming in. Each of its pages asks for the next, so
// it needs asking again only after a loss. To ask sooner would lengthen the
// queue that it waits in, until every page was served several times.
type pace struct {
	committed   uint64
	since, wait time.Duration
}

// stalled reports whether the chain has stood still for much longer than its last page took.
func (p *pace) stalled(now time.Duration, committed uint64) bool {
	still, moved := now-p.since, committed != p.committed
	if !moved && still < p.wait {
		return false
	}
	*p = pace{committed, now, min(max(3*still, p.wait/2), longestWait)}
	return !moved
}
