package link

import (
	"math/rand/v2"
	"time"
)

const (
	firstPatience = 120 * time.Millisecond
	minPatience   = 25 * time.Millisecond
	maxPatience   = 2 * time.Second

	// Leaving an operator makes a drain start again from the front, so it is slow to.
	bulkPace = 400 * time.Millisecond

	hedgeShare  = 0.05 // of requests
	firstHedges = 2
	maxHedges   = 4
)

// pace learns how long a write usually takes, as TCP does, and holds the hedging budget.
type pace struct {
	mean, deviation time.Duration
	hedges          float64
}

// patience is about the usual p99. Under a standing queue the deviation is
// small, so the mean gets a margin of its own.
func (p *pace) patience() time.Duration {
	usual := firstPatience
	if p.mean != 0 {
		usual = max(p.mean*3/2+4*p.deviation, minPatience)
	}
	return min(usual+ownLag.allowance(time.Since(processStart)), maxPatience)
}

func (p *pace) observe(took time.Duration) {
	took = min(took, 2*p.patience()) // one stall must not blunt the next failover
	if p.mean == 0 {
		p.mean, p.deviation = took, took/4
	}
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 4
	p.mean += (took - p.mean) / 8
}

// Patience is how long a write may take before it counts as late.
func (p *Pool) Patience() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pace.patience()
}

// Overdue is how long to wait for an operator that answers pings, but not the request.
func Overdue(patience time.Duration) time.Duration { return max(time.Second, 6*patience) }

// stalled reports whether a note of this age should leave an operator that has stopped saving.
// Patience that a slow one has taught would otherwise use up the whole timeout there.
func (p *Pool) stalled(operator int, age time.Duration) bool {
	if age < max(Overdue(0), p.Timeout/4) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.peer(operator).served) >= Overdue(0)
}

// Served records that the operator saved a write in this time.
func (p *Pool) Served(operator int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pace.observe(took)
	p.pace.hedges = min(p.pace.hedges+hedgeShare, maxHedges)
	p.peer(operator).served = time.Now()
}

// spendHedge takes one hedge from the budget if it has one, or puts one back for n = -1.
func (p *Pool) spendHedge(n float64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pace.hedges < n {
		return false
	}
	p.pace.hedges -= n
	return true
}

// Backoff is the pause after this many failures in a row.
func Backoff(failures int) time.Duration {
	return jitter(min(5*time.Millisecond<<min(failures, 7), 400*time.Millisecond))
}

// jitter returns between d and 1.5 d.
func jitter(d time.Duration) time.Duration { return d + rand.N(d/2+1) }
