package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const askAgain = 100 * time.Millisecond

// A Poll is a read that waits for a majority.
type Poll[T any] struct {
	Tally[T]
	Shard *Replica
	done  func(ok bool)
}

// Polls holds the open polls of one kind, by nonce.
type Polls[T any] struct {
	open map[uint64]*Poll[T]
}

// Start opens a poll. It calls ask now and at intervals, until Finish or a
// timeout, after which done says which it was.
func (ps *Polls[T]) Start(h *Host, s *Replica, ask func(nonce uint64, p *Poll[T]), done func(ok bool)) {
	if ps.open == nil {
		ps.open = map[uint64]*Poll[T]{}
	}
	nonce, p, began := h.Nonce(), &Poll[T]{Shard: s, done: done}, h.Now
	ps.open[nonce] = p
	ask(nonce, p)
	h.Repeat(askAgain, func() bool {
		if ps.open[nonce] == nil {
			return false
		}
		if waited := h.Now - began; !s.Current() || waited >= wire.DoubtAfter || waited >= wire.DeclineAfter && p.Quorum(s) == nil {
			delete(ps.open, nonce)
			done(false)
			return false
		}
		ask(nonce, p)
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

// Len is how many polls are open.
func (ps *Polls[T]) Len() int { return len(ps.open) }

// NoMajority is the reply to a call that found too few operators.
func NoMajority() *wire.Problem {
	return wire.Problemf(wire.NoMajority, "this operator cannot reach a majority of the operators")
}

// NotReady is the reply to a call for a shard that this operator cannot serve yet.
func NotReady() *wire.Problem {
	return wire.Problemf(wire.NotReady, "this operator is catching up")
}
