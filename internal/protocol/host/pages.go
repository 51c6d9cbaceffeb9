package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A peer that has been away asks for pages of all that it missed. They are charged to its
// credit, so they come as fast as it stores them, and wait here and not in its way.
//
// It often asks while the others carry its clients too. So pages get the time that live traffic leaves: a
// round's budget while the majority answers promptly, and less as its answers queue. They always
// get leastPages, so a peer catches up even in an overload.
const (
	leastPages = 8 << 20 // of background work in a second
	maxPages   = 1 << 16
)

// pages is the pages that peers wait for.
type pages struct {
	askers  []wire.NodeID // in the order of their turns
	asked   map[any]bool
	serving bool // servePages will run
	debt    int  // that the last page cost beyond its round's share
}

type page struct {
	question any
	serve    func() int
}

// ServePage queues a job that answers a peer's question, and returns its cost. It drops the
// job if an equal question still waits, or too many do. The peer will ask again.
func (h *Host) ServePage(to wire.NodeID, question any, serve func() int) {
	all, p := &h.pages, h.peer(to)
	if !all.asked[question] && len(p.pages) < maxPages {
		if all.asked == nil {
			all.asked = map[any]bool{}
		}
		if !slices.Contains(all.askers, to) {
			all.askers = append(all.askers, to)
		}
		all.asked[question], p.pages = true, append(p.pages, page{question, serve})
	}
	h.Probe(to)
	h.wakePages(p)
}

func (h *Host) takesPage(p *peer) bool { return len(p.pages) > 0 && p.owed() < h.credit(p) }

// wakePages goes on serving, if a peer has both a question and credit.
func (h *Host) wakePages(p *peer) {
	if !h.pages.serving && h.takesPage(p) {
		h.pages.serving = true
		h.Background(h.servePages)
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

// servePages does one round's share of the pages, and queues itself for the next round if that was too little.
func (h *Host) servePages() (spent int) {
	all := &h.pages
	spare := RoundBudget - part(RoundBudget, h.Backlog(), usualQueue)
	least := part(leastPages, h.Now-h.closed, time.Second)
	share := min(max(spare, least, RoundBudget/32), RoundBudget)
	for all.debt+spent < share {
		id, found := h.nextAsker()
		if !found {
			all.serving, all.debt = false, 0
			return spent
		}
		p := h.peer(id)
		next := p.pages[0]
		p.pages[0], p.pages = page{}, p.pages[1:]
		delete(all.asked, next.question)
		cost := max(next.serve(), KeyCost)
		h.charge(id, p, cost)
		spent += cost
	}
	all.debt = min(all.debt+spent-share, RoundBudget-1)
	h.AfterSync(func() { h.Background(h.servePages) })
	return spent
}

// dropPages forgets the questions of a process that has ended.
func (h *Host) dropPages(p *peer) {
	for _, waiting := range p.pages {
		delete(h.pages.asked, waiting.question)
	}
	p.pages = nil
}
