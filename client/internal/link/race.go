package link

import "time"

// The pace cannot show that an operator is slow, because it is learned from that
// operator. So a late read of history, which nobody stores, is raced at another.
const (
	raceAfter   = 100 * time.Millisecond // of a read, and between one client's races
	raceAgain   = 3 * time.Second        // at an operator that did not win
	raceMargin  = 2                      // a winner was this many times as fast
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
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.races.won) > swiftMemory {
		return fallback
	}
	return p.races.winner
}

// nextRival returns an operator outside avoid that it is time to try, or else fallback.
func (p *Pool) nextRival(now time.Time, avoid Set, fallback int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, peer := range p.peers {
		if !avoid.Has(peer.operator) && now.Sub(peer.raced) >= raceAgain && now.Sub(p.races.began) >= raceAfter {
			peer.raced, p.races.began = now, now
			return peer.operator
		}
	}
	return fallback
}

// race repeats a late read at the last winner, or else at a rival, once that is connected.
func (e *errand) race(now time.Time) {
	if now.Sub(e.open[0].sent) < raceAfter {
		return
	}
	if swift := e.pool.Swift(None); swift != None && e.launchOnceAt(now, swift) {
		return
	}
	e.rival = e.pool.nextRival(now, e.tried, e.rival)
	if e.rival != None {
		e.launchOnceAt(now, e.rival)
	}
}

func (e *errand) launchOnceAt(now time.Time, operator int) bool {
	return !e.tried.Has(operator) && e.launch(now, ^Set(1<<operator))
}

// crown remembers the operator that answered first, if that was by more than chance.
// After any win it may be a rival again at once.
func (e *errand) crown(winner *attempt) {
	p, first, now := e.pool, e.open[0], time.Now()
	if winner == first {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peer(winner.operator).raced = time.Time{}
	if now.Sub(first.sent) > raceMargin*now.Sub(winner.sent) {
		p.races.won, p.races.winner = now, winner.operator
	}
}
