package host

import "time"

// A peer that has been away asks for pages of all that it missed, and often does so while the
// others carry its clients too. So pages get the time that live traffic leaves: a round's budget
// while the majority answers promptly, and less as its answers queue. They always
// get leastPages, so a peer catches up even in an overload. If live traffic cannot
// do without that peer, it stops, the queues empty, and the pages get everything.
const (
	leastPages = 8 << 20 // of background work in a second
	maxPages   = 1 << 16
)

// pages is the pages that peers wait for.
type pages struct {
	queue   []page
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
func (h *Host) ServePage(question any, serve func() int) {
	p := &h.pages
	if p.asked[question] || len(p.queue) >= maxPages {
		return
	}
	if p.asked == nil {
		p.asked = map[any]bool{}
	}
	p.asked[question], p.queue = true, append(p.queue, page{question, serve})
	if !p.serving {
		p.serving = true
		h.Background(h.servePages)
	}
}

// servePages does one round's share of the pages, and queues itself for the next round while any are left.
func (h *Host) servePages() (spent int) {
	p := &h.pages
	spare := RoundBudget - part(RoundBudget, h.Backlog(), usualQueue)
	least := part(leastPages, h.Now-h.closed, time.Second)
	share := min(max(spare, least, RoundBudget/32), RoundBudget)
	for p.debt+spent < share && len(p.queue) > 0 {
		next := p.queue[0]
		p.queue[0], p.queue = page{}, p.queue[1:]
		delete(p.asked, next.question)
		spent += max(next.serve(), KeyCost)
	}
	p.debt = min(max(p.debt+spent-share, 0), RoundBudget-1)
	p.serving = len(p.queue) > 0
	if p.serving {
		h.AfterSync(func() { h.Background(h.servePages) })
	}
	return spent
}
