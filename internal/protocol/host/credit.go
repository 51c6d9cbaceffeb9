package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A node grants each peer credit: as many bytes of work as its own loop and disk have finished for that peer in the last
// creditSpan. So whatever is slow, be it a CPU, a disk or a link, the queue before it is about creditSpan long. While nothing
// is slow, the credit is many times what is in flight, and carries a burst or a stall. docs/internals/flow.md has the whole picture.
const (
	// NoteCost is what a note counts for besides its bytes, CallCost a claim or a transition, and ReadCost a survey.
	NoteCost = 1 << 10
	CallCost = 8 << 10
	ReadCost = 256

	creditSpan  = 150 * time.Millisecond
	leastCredit = 96 << 10
	mostCredit  = 16 << 20

	// All grants are one part in so many of the memory. Until a write is durable, it is held in four places:
	// its frame, the store's layer, the round's draft and the log's frame.
	grantedShare = 24

	// Overdraft is how many times the credit may be used by work that cannot be held back.
	Overdraft = 2
)

// An account is the credit between this node and one peer, both ways.
type account struct {
	spent, returned uint64 // running totals of the work sent to it, and of that which it has finished
	granted         int    // by it
	written         recent // of the work sent to it, that which is not pages
	offered         bool   // it has been sent writes in this round

	paged, pagesReturned uint64   // the part of those totals that is pages
	pagings              []paging // that it may have yet to finish

	received uint64 // its running total
	finished recent // of that
}

// owed is the work that the peer has yet to finish.
func (a *account) owed() int { return int(a.spent - a.returned) }

// A paging is the running totals of all work and of pages, as of one page.
type paging struct{ spent, pages uint64 }

func (a *account) notePage(cost int) {
	a.paged += uint64(cost)
	a.pagings = append(a.pagings, paging{a.spent, a.paged})
}

// owedPages is the part of what is owed that is pages.
func (a *account) owedPages() int {
	for len(a.pagings) > 0 && a.pagings[0].spent <= a.returned {
		a.pagesReturned, a.pagings = a.pagings[0].pages, a.pagings[1:]
	}
	return int(a.paged - a.pagesReturned)
}

// recent is a sum that forgets over creditSpan.
type recent struct {
	bytes int
	at    time.Duration
}

func (r *recent) sum(now time.Duration) int { return r.left(now, creditSpan) }

// left returns what remains of the last sum, if that fades away over a span.
func (r *recent) left(now, span time.Duration) int { return r.bytes - part(r.bytes, now-r.at, span) }

// add counts less of a burst that took longer than the span to come.
func (r *recent) add(now time.Duration, bytes int) {
	*r = recent{r.sum(now) + part(bytes, creditSpan, now-r.at), now}
}

// part returns the share of an amount that one time is of another, and at most all of it.
func part(amount int, some, whole time.Duration) int {
	if some >= whole {
		return amount
	}
	return int(float64(amount) * float64(some) / float64(whole))
}

// credit is how much the peer may owe. Its grant is for its own queue, and a long way holds more besides: twice
// what is on the way, so that bursts have room there too. That part is bounded, since a standing queue can pass for distance.
// leastCredit is added, and is no mere floor, so that senders who share a queue drift toward equal shares.
// It shrinks once the peer is so late that notes will soon be in doubt, since on a very slow machine it is seconds of work by itself.
func (h *Host) credit(p *peer) int {
	credit := float64(p.granted) * float64(creditSpan+2*min(p.base, creditSpan)) / float64(creditSpan)
	least := part(leastCredit, wire.DoubtAfter/2, p.lateness(h.Now))
	return min(least+int(credit), h.Fit(mostCredit))
}

// fill is what a peer owes, or will once this round has left, as a share of its credit.
func (h *Host) fill(p *peer) float64 { return float64(p.owed()+h.flow.unsent) / float64(h.credit(p)) }

// charge adds work to what a peer owes, and has it answer.
func (h *Host) charge(id wire.NodeID, p *peer, cost int) {
	p.spent += uint64(cost)
	h.expect(id, p)
	h.watchDebts()
}

// watchDebts probes the peers whose answer is overdue. It may be lost, and a node that is out of credit sends nothing else.
func (h *Host) watchDebts() {
	if h.flow.watching {
		return
	}
	h.flow.watching = true
	h.Repeat(probeEvery, func() bool {
		h.flow.watching = false
		for operator, peers := range h.peers {
			for _, p := range peers {
				if p.owed() > 0 && h.mayBeThere(p) {
					h.flow.watching = true
					h.Probe(wire.NodeID{Operator: uint8(operator), Index: p.index})
				}
			}
		}
		return h.flow.watching
	})
}

// grant returns the credit for a round's envelope, which leaves only once all that it counts is finished.
func (h *Host) grant(p *peer) wire.Credit {
	return wire.Credit{Spent: p.spent, Finished: p.received, Grant: uint64(h.afford(p.finished.sum(h.Now)))}
}

// afford lowers a grant so that all peers' together fit the memory, however quick the disk is. Each keeps its share of
// the work, or an equal share if that is more, so that one peer's pages do not crowd out another's writes.
// The leastCredit that a sender adds is outside this account. So votes and their answers always have room.
func (h *Host) afford(grant int) int {
	room, all := h.Memory/grantedShare, h.flow.finished.sum(h.Now)
	if room == 0 || all <= room {
		return grant
	}
	peers := 0
	for _, nodes := range h.peers {
		peers += len(nodes)
	}
	return min(grant, room, max(int(float64(room)*float64(grant)/float64(all)), room/peers))
}

// hearSpent counts the work that a peer has sent.
func (h *Host) hearSpent(p *peer, spent uint64) {
	if spent > p.received {
		work := int(min(spent-p.received, mostCredit))
		p.finished.add(h.Now, work)
		h.flow.finished.add(h.Now, work)
		p.received = spent
	}
}

// hearGrant takes a peer's answer to this process.
func (h *Host) hearGrant(p *peer, c wire.Credit) {
	// The peer has also counted what was sent to a node of its operator that is gone, whose link ends at a seed.
	// Its total never falls, so this one must rise to it, or no answer would ever return any credit.
	p.spent = max(p.spent, c.Finished)
	if c.Finished >= p.returned {
		p.returned, p.granted = c.Finished, int(min(c.Grant, mostCredit))
		// A grant counts what came just before its round closed, however long the disk then took over it.
		// Taken whole, it would bring the same burst again, and the queue would never get shorter.
		p.granted = part(p.granted, p.base+2*creditSpan, p.lateness(h.Now))
		h.flow.stale = true
		h.wakePages(p)
	}
}
