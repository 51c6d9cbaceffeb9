package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A peer earns credit by finishing work: it may owe as many bytes as it has lately finished, durably, within one creditSpan.
// So whatever is slow, be it a CPU, a disk or a link, the queue before it is about creditSpan long. While nothing
// is slow, the credit is many times what is in flight, and carries a burst or a stall. docs/flow.md has the whole picture.
//
// The best span of late counts, and not the last. A disk finishes work in rounds, and a lossy link in bursts between
// its stalls. The last span would often be empty, and the credit would sink to its floor although nothing is full.
const (
	// NoteCost is what a note counts for besides its bytes, CallCost a claim or a transition, and ReadCost a survey.
	NoteCost = 1 << 10
	CallCost = 8 << 10
	ReadCost = 256

	creditSpan  = 150 * time.Millisecond
	creditFades = time.Second
	leastCredit = 96 << 10
	mostCredit  = 16 << 20

	// Overdraft is how many times the credit may be used by work that cannot be held back.
	Overdraft = 4
)

// An account is the credit between this node and one peer, both ways.
type account struct {
	spent, returned uint64 // running totals of the work sent to it, and of that which it has finished
	finished        fading // the latter, over creditSpan
	best            fading // the most that that has been with no queue left behind it, over creditFades
	offered         bool   // it has been sent writes in this round

	received uint64 // its running total
}

// owed is the work that the peer has yet to finish.
func (a *account) owed() int { return int(a.spent - a.returned) }

// fading is an amount as of a time.
type fading struct {
	bytes int
	at    time.Duration
}

// left returns what remains of it, if it fades away over a span.
func (f fading) left(now, span time.Duration) int { return f.bytes - part(f.bytes, now-f.at, span) }

// earn counts work that the peer has just finished, and less of it if it took longer than a span.
func (a *account) earn(now time.Duration, bytes int, prompt bool) {
	a.finished = fading{a.finished.left(now, creditSpan) + part(bytes, creditSpan, now-a.finished.at), now}
	if prompt {
		a.best = fading{a.earned(now), now}
	}
}

// earned is what the peer is known to finish in a span.
func (a *account) earned(now time.Duration) int {
	return max(a.finished.left(now, creditFades), a.best.left(now, creditFades))
}

// part returns the share of an amount that one time is of another, and at most all of it.
func part(amount int, some, whole time.Duration) int {
	if some >= whole {
		return amount
	}
	return int(float64(amount) * float64(some) / float64(whole))
}

// credit is how much the peer may owe. What it has earned is for its own queue, and a long way holds more besides: twice
// what is on the way, so that bursts have room there too.
// leastCredit is added, and is no mere floor, so that senders who share a queue drift toward equal shares.
func (h *Host) credit(p *peer) int {
	credit := float64(p.earned(h.Now)) * float64(creditSpan+2*min(p.base, creditSpan)) / float64(creditSpan)
	return min(leastCredit+int(credit), h.Fit(mostCredit))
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

// hearFinished takes a peer's answer to this process.
func (h *Host) hearFinished(p *peer, finished uint64, took time.Duration) {
	if finished > p.returned && finished <= p.spent {
		p.earn(h.Now, int(min(finished-p.returned, mostCredit)), p.prompt(took))
		p.returned, h.flow.stale = finished, true
	}
	h.wakePages(p)
}
