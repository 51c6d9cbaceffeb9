package host

import (
	"math"
	"slices"
	"sort"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A peer that has been away asks for pages of all that it missed. They are charged to its
// credit, so they come as fast as it stores them, and wait here and not in its way.
const maxPages = 1 << 16

const pagesWithin = 500 * time.Millisecond

// A small debt is paid at once, since its peer turns clients away meanwhile. A large one takes what the others can
// spare. Its pages at full speed take half a core, and can fill a link. So a node rests between those: as its cores
// fill, and as its writes wait in the majority's queues, which is how a full link or disk shows.
// But a debt grows while it is paid, so slow pages cost more in all. See journal/returns.md.
const (
	restsFrom   = 0.5 // of its cores in use
	restsMostAt = 0.85
	pageTime    = 10 * time.Millisecond // the rest then, with one core, but for the doubling

	// Waits grow fast as the last cores fill, so from here the rest also doubles for each twentieth of them.
	steepFrom, doublesEvery = 0.7, 0.05

	longestRest = pagesWithin / 4 // so that their askers know of no loss
)

// pages is the pages that peers wait for.
type pages struct {
	askers  []wire.NodeID // in the order of their turns
	asked   map[any]bool
	serving bool // servePages will run

	rest      time.Duration // for the sake of the cores, after a round's budget of pages for laggards
	restUntil time.Duration
}

type page struct {
	question any
	serve    func() int
	warm     func() // begins to read what it needs; nil once called
	rank     Rank
}

// A Rank puts a page ahead of the same peer's pages of a lower one.
//
// A peer that lacks part of a chain drops all that follows. So that debt grows until it is paid, and chains in use come first, one after another.
type Rank uint8

// The ranks, from the lowest.
const (
	InTurn  Rank = iota
	Growing      // of a chain that is being written
	Begun        // the next of a series
	awaited
)

// warmAhead is how many of a peer's next pages are read from the disk beforehand. That is as many as one round can serve.
const warmAhead = RoundBudget / KeyCost

// ServePage queues a job that answers a peer's question, and returns its cost. It drops the
// job if an equal question still waits, or too many do. The peer will ask again.
func (h *Host) ServePage(to wire.NodeID, question any, serve func() int) {
	h.queuePage(to, page{question: question, serve: serve})
}

// ServeWarmed is ServePage that calls warm shortly before the page's turn. A queue may be seconds long, and hold more than any cache.
func (h *Host) ServeWarmed(to wire.NodeID, question any, warm func(), serve func() int) {
	h.queuePage(to, page{question: question, serve: serve, warm: warm})
}

// ServeRanked is ServePage for a page that may pass others. It does not if a client may be waiting for those.
func (h *Host) ServeRanked(to wire.NodeID, question any, rank Rank, serve func() int) {
	if !h.spares(h.peer(to)) {
		rank = InTurn
	}
	h.queuePage(to, page{question: question, serve: serve, rank: rank})
}

// ServeAwaited is ServePage for a page without which the peer cannot vote on a write that needs it.
// That is part of the write. So it goes ahead of the peer's other pages, and is not held to their share of the credit.
func (h *Host) ServeAwaited(to wire.NodeID, question any, serve func() int) {
	h.queuePage(to, page{question: question, serve: serve, rank: awaited})
}

func (h *Host) queuePage(to wire.NodeID, asked page) {
	all, p := &h.pages, h.peer(to)
	if !all.asked[asked.question] && len(p.pages) < maxPages {
		if all.asked == nil {
			all.asked = map[any]bool{}
		}
		if !slices.Contains(all.askers, to) {
			all.askers = append(all.askers, to)
		}
		place := sort.Search(len(p.pages), func(i int) bool { return p.pages[i].rank < asked.rank })
		all.asked[asked.question], p.pages = true, slices.Insert(p.pages, place, asked)
		p.warm(place)
	}
	h.Probe(to)
	h.wakePages(p)
}

// warm prepares the page at a place in the peer's queue, if its turn is near.
func (p *peer) warm(place int) {
	if place < min(len(p.pages), warmAhead) && p.pages[place].warm != nil {
		p.pages[place].warm()
		p.pages[place].warm = nil
	}
}

// PageSize is the cost after which a page for a peer ends. A slow disk gets small ones.
func (h *Host) PageSize(to wire.NodeID) int {
	p := h.peer(to)
	return min(max(h.pageCredit(p), h.pageShare(p)), RoundBudget)
}

// pageShare is the part of its credit that a needed peer's pages have, however much is written. In an overload
// writes would take all of it, and the peer would never get over the smallest gap. A slow disk or link has none, the
// more so with a large debt.
func (h *Host) pageShare(p *peer) int {
	switch share := h.credit(p) / 4; {
	case !h.needs(p):
		return 0
	case p.apart:
		return max(share-leastCredit, 0)
	default:
		return max(share-leastCredit/2, 0)
	}
}

// pageCredit is what a peer may owe and still get a page. If the majority waits for that peer, writes come first:
// pages get half of the credit while there are few, and an eighth at the least, so that the debt is paid.
// But a laggard that keeps writes waiting gets a page only when it owes nothing. Another laggard cannot see that, and goes by its slowness.
func (h *Host) pageCredit(p *peer) int {
	credit := h.credit(p)
	if h.holdsUpWrites(p) || p.lagging && h.Lagging() && p.slow(h.Now) {
		return leastCredit / 8
	}
	if h.needs(p) {
		return max(credit/2-2*p.written.left(h.Now, silentAfter), credit/8)
	}
	return credit
}

// GetsFewPages reports whether a node's pages have nearly stopped, for the sake of the writes that wait for it.
func (h *Host) GetsFewPages(id wire.NodeID) bool {
	p := h.peer(id)
	return h.holdsUpWrites(p) && h.pageShare(p) == 0
}

// holdsUpWrites reports whether a peer lags, and writes have lately waited for it.
func (h *Host) holdsUpWrites(p *peer) bool {
	return p.lagging && h.needs(p) && h.Now < h.flow.shortUntil
}

// needs reports whether the majority waits for a peer. If it waits for one that lags, any other such may be the one that signs.
func (h *Host) needs(p *peer) bool {
	pacer := h.flow.pacer
	return p == pacer || p.lagging && pacer != nil && (pacer.lagging || h.flow.needsLaggard || h.Now < p.neededUntil)
}

// NoteRecovery takes a question for a page. If it is from a replica that cannot vote yet, and its shard takes no write
// until then, that peer is needed, though it is offered none and may be spare in all its other shards.
func (h *Host) NoteRecovery(from Source) {
	if h.Others(from.Operator) && !h.Votes(from.NodeID, from.Shard.ID) && h.NeedsVote(from.Shard, from.NodeID) {
		h.peer(from.NodeID).neededUntil = h.Now + silentAfter
	}
}

// SetBusy says what share of its cores the node has lately used.
func (h *Host) SetBusy(share float64, cores int) {
	h.notePeak(share)
	h.jobs.shortage = min(max(share-restsFrom, 0)/(restsMostAt-restsFrom), 1)
	rest := float64(pageTime) / float64(cores) * h.jobs.shortage * math.Exp2(max(min(share, 1)-steepFrom, 0)/doublesEvery)
	if share > restsFrom { // it falls slowly, or each lull that it has made would bring a burst
		rest = max(rest, float64(h.pages.rest)*3/4)
	}
	h.pages.rest = min(time.Duration(rest), longestRest)
}

// spares reports whether no client waits for a peer's pages. A node that lags serves none.
func (h *Host) spares(p *peer) bool { return p.lagging && !h.needs(p) }

// CanWait reports whether a node's pages get only the time that this one has left.
func (h *Host) CanWait(id wire.NodeID) bool { return h.canWait(h.peer(id)) }

func (h *Host) canWait(p *peer) bool { return p.apart && h.spares(p) }

// pageRest is how long such pages rest after a round's budget of them. It grows with the square of the majority's
// queue, so they have all but stopped before clients notice that.
func (h *Host) pageRest() time.Duration {
	queued := min(h.Backlog(), pagesWithin)
	return min(max(h.pages.rest, queued*queued/(usualQueue/2)), longestRest)
}

// restAfter has the pages that can wait do so, for as long as their last one has earned.
func (h *Host) restAfter(cost int) {
	all := &h.pages
	rest := h.pageRest()
	all.restUntil = max(all.restUntil, h.Now-rest) + rest*time.Duration(cost)/RoundBudget
	if all.restUntil <= h.Now {
		return
	}
	h.probeQuietVoters()
	h.After(all.restUntil-h.Now, func() {
		for _, id := range all.askers {
			h.wakePages(h.peer(id))
		}
	})
}

// probeQuietVoters keeps the level peers in sight while nothing is written. Otherwise only the laggards,
// which answer their pages, would pass for alive, and so for needed.
func (h *Host) probeQuietVoters() {
	for operator, peers := range h.peers {
		for _, p := range peers {
			if h.takesWrites(p) && h.alive(p) && h.quiet(p) >= aliveFor/3 {
				h.Probe(wire.NodeID{Operator: uint8(operator), Index: p.index})
			}
		}
	}
}

func (h *Host) takesPage(p *peer) bool {
	if len(p.pages) > 0 && p.pages[0].rank == awaited {
		return p.owed() < Overdraft*h.credit(p)
	}
	rests := h.Now < h.pages.restUntil && h.canWait(p)
	return len(p.pages) > 0 && !rests && (p.owedPages() < h.pageShare(p) || p.owed() < h.pageCredit(p))
}

// wakePages goes on serving, if a peer has both a question and credit.
func (h *Host) wakePages(p *peer) {
	if !h.pages.serving && h.takesPage(p) {
		h.pages.serving = true
		h.ForPeer(h.servePages)
	}
}

// nextAsker returns the peer whose turn it is, and sends it to the back.
func (h *Host) nextAsker() (id wire.NodeID, found bool) {
	all := &h.pages
	all.askers = slices.DeleteFunc(all.askers, func(id wire.NodeID) bool { return len(h.peer(id).pages) == 0 })
	i := slices.IndexFunc(all.askers, func(id wire.NodeID) bool { return h.takesPage(h.peer(id)) })
	if i < 0 {
		return id, false
	}
	id = all.askers[i]
	all.askers = append(slices.Delete(all.askers, i, i+1), id)
	return id, true
}

// servePages spends one round's budget on pages, and queues itself for the next round if that was too little.
func (h *Host) servePages() (spent int) {
	all := &h.pages
	for spent < RoundBudget {
		id, found := h.nextAsker()
		if !found {
			all.serving = false
			return spent
		}
		p := h.peer(id)
		next := p.pages[0]
		p.pages[0], p.pages = page{}, p.pages[1:]
		delete(all.asked, next.question)
		p.warm(warmAhead - 1)
		cost := max(next.serve(), KeyCost)
		h.charge(id, p, cost)
		p.notePage(cost)
		if next.rank != awaited && h.canWait(p) {
			h.restAfter(cost)
			h.deferOthers(id)
		}
		spent += cost
	}
	h.AfterSync(func() { h.ForPeer(h.servePages) })
	return spent
}

// TookPage notes that a node has answered a question for a page.
func (h *Host) TookPage(from wire.NodeID) { h.peer(from).pagedAt = h.Now }

// SendsPages reports whether it has just done so. A question that it has yet to answer is then most likely in its queue.
func (h *Host) SendsPages(id wire.NodeID) bool { return h.Now-h.peer(id).pagedAt < pagesWithin }

// dropPages forgets the questions of a process that has ended.
func (h *Host) dropPages(p *peer) {
	for _, waiting := range p.pages {
		delete(h.pages.asked, waiting.question)
	}
	p.pages = nil
}
