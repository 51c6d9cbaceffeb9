package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	askAgain    = 100 * time.Millisecond
	askAllAfter = 4 * askAgain          // at the latest
	pollSweep   = 10 * time.Millisecond // polls that are due this close together share a timer
)

// A Poll is a read that waits for a majority.
type Poll[T any] struct {
	Tally[T]
	Shard *Replica

	nonce      uint64
	began, due time.Duration
	asked      []time.Duration // by operator: when it was last asked again
	ask        Question
	done       func(ok bool)
}

// A Question sends a poll's question to the operators for which wanted holds.
type Question func(nonce uint64, wanted func(operator uint8) bool)

// Polls holds the open polls of one kind, by nonce.
type Polls[T any] struct {
	open map[uint64]*Poll[T]
	due  []uint64 // nonces, in the order of their next turn; most are closed by then
}

// Start opens a poll, and asks the operators for which first holds. It asks them all
// at intervals, until Finish or a timeout, after which done says which it was.
func (ps *Polls[T]) Start(h *Host, s *Replica, first func(operator uint8) bool, ask Question, done func(ok bool)) (nonce uint64) {
	if ps.open == nil {
		ps.open = map[uint64]*Poll[T]{}
	}
	p := &Poll[T]{Shard: s, nonce: h.Nonce(), began: h.Now, due: h.Now + askAgain, ask: ask, done: done}
	ps.open[p.nonce], ps.due = p, append(ps.due, p.nonce)
	if len(ps.due) == 1 {
		h.After(askAgain, func() { ps.sweep(h) })
	}
	ask(p.nonce, func(operator uint8) bool { return first(operator) && h.Reach(h.Home(operator, s.ID)) })
	return p.nonce
}

// sweep gives the polls that are due their next turn.
func (ps *Polls[T]) sweep(h *Host) {
	for ; len(ps.due) > 0; ps.due = ps.due[1:] {
		p := ps.open[ps.due[0]]
		switch {
		case p == nil:
		case p.due > h.Now:
			h.After(max(p.due-h.Now, pollSweep), func() { ps.sweep(h) })
			return
		case p.hopeless(h):
			delete(ps.open, p.nonce)
			p.done(false)
		default:
			p.again(h)
			ps.due = append(ps.due, p.nonce)
		}
	}
}

func (p *Poll[T]) hopeless(h *Host) bool {
	waited := h.Now - p.began
	return !p.Shard.Current() || waited >= wire.DoubtAfter || waited >= wire.DeclineAfter && !h.Reachable(p.Shard)
}

// again repeats the question to the nodes whose queues do not hold it still. While all are slow, to ask more of them
// would only add to that. A node that stays apart is quick, but would read its disk for an answer that is out of date.
func (p *Poll[T]) again(h *Host) {
	if p.asked == nil {
		p.asked = make([]time.Duration, h.Operators())
	}
	p.due = h.Now + askAgain
	if h.Now-p.began < min(2*h.RoundTrip(), askAllAfter) {
		return
	}
	p.ask(p.nonce, func(operator uint8) bool {
		home := h.Home(operator, p.Shard.ID)
		if h.StaysApart(p.Shard, home) || !h.Received(home, max(p.began, p.asked[operator])) || !h.Reach(home) {
			return false
		}
		p.asked[operator] = h.Now
		return true
	})
}

// Get returns an open poll of the replica that a reply is about, or nil.
func (ps *Polls[T]) Get(s *Replica, nonce uint64) *Poll[T] {
	if p := ps.open[nonce]; p != nil && p.Shard == s {
		return p
	}
	return nil
}

// Finish closes a poll that has its answer.
func (ps *Polls[T]) Finish(nonce uint64) {
	if p := ps.open[nonce]; p != nil {
		delete(ps.open, nonce)
		p.done(p.Shard.Current())
	}
}
