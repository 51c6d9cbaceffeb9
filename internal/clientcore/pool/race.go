package pool

import (
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
)

// A pace cannot show that an operator is slow, because it is learned from that
// operator. So a late read of history, which nobody stores, is raced at another.
const (
	raceAgain   = 3 * time.Second // at an operator that did not win
	raceMargin  = 2               // a winner was this many times as fast
	swiftMemory = 30 * time.Second
)

// races is what a pool remembers of them.
type races struct {
	began  time.Time // the last one
	won    time.Time
	winner int
}

// Swift returns the operator that lately proved far faster than another, or else fallback.
func (p *Pool) Swift(fallback int) int {
	if p.since(p.races.won) > swiftMemory {
		return fallback
	}
	return p.races.winner
}

// nextRival returns an operator outside avoid that it is time to try, or else fallback.
func (p *Pool) nextRival(avoid set, fallback int) int {
	for _, o := range p.operators {
		if !avoid.has(o.number) && p.since(o.raced) >= raceAgain && p.since(p.races.began) >= retry.RaceAfter {
			o.raced, p.races.began = p.Now, p.Now
			return o.number
		}
	}
	return fallback
}

// race repeats a late read at the last winner, or else at a rival, once that is connected.
func (r *retrier) race() {
	if r.launchOnceAt(r.pool.Swift(None)) {
		return
	}
	r.rival = r.pool.nextRival(r.tried, r.rival)
	r.launchOnceAt(r.rival)
}

func (r *retrier) launchOnceAt(operator int) bool {
	return operator != None && !r.tried.has(operator) && r.launch(^set(1<<operator), false)
}

// crown remembers the operator that won a race, if that was by more than chance.
// After any win it may be a rival again at once.
func (r *retrier) crown(winner *Attempt) {
	if r.kind != retry.History || len(r.open) == 0 || r.open[0] == winner {
		return
	}
	p := r.pool
	winner.conn.owner.raced = time.Time{}
	if p.since(r.open[0].Sent) > raceMargin*p.since(winner.Sent) {
		p.races.won, p.races.winner = p.Now, winner.Operator
	}
}
