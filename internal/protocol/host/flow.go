package host

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A node admits writes while a majority has credit left for them. The excess waits outside,
// where it can still be refused for nothing. A peer that is slower than the majority holds nobody back.

// flow is the work that this node has put in flight, and how it and the majority keep up.
type flow struct {
	unsent     int           // the cost of this round's work, which no peer has been charged for yet
	offeredAt  time.Duration // its last write
	shortUntil time.Duration // writes have lately waited for a laggard
	watching   bool          // for overdue answers
	finished   recent        // of all peers' work

	gapped   bool // this node holds runs past a gap, and cannot sign for those
	inDebt   bool // it has missed much, and is not level yet. A slow disk may go seconds without finding more.
	apart    bool // it asks to be sent no writes
	onBehind func()

	// As of measured, unless an answer has come or a round has left since.
	measured           time.Duration
	stale              bool
	pacer              *peer // the last of a majority to have credit left; nil without a majority
	needsLaggard       bool  // the peers that take writes make a majority only with one that lags
	backlog, roundTrip time.Duration

	counted []*peer // saves allocations
}

// Spend puts work in flight. It makes a round due even if it comes to nothing, as a declined write does.
func (h *Host) Spend(cost int) { h.flow.unsent += cost }

// chargeRound charges this round's work to the peers that were offered any of it.
func (h *Host) chargeRound() {
	f := &h.flow
	for _, letter := range h.round.later.Peers {
		if p := h.peer(letter.To); p.offered {
			p.offered = false
			p.written.add(h.Now, f.unsent)
			h.charge(letter.To, p, f.unsent)
		}
	}
	f.unsent, f.stale = 0, true
}

// InFlight is the cost of the work that the majority has yet to finish.
func (h *Host) InFlight() int {
	h.measure()
	if p := h.flow.pacer; p != nil {
		return h.flow.unsent + p.owed()
	}
	return h.flow.unsent
}

// Fill is the work in flight, as a share of the majority's credit. A peer may finish a note that it
// cannot sign for yet. So the bytes of unanswered notes count too, with an overdraft.
// Without a majority writes flow on, to be refused for that reason.
func (h *Host) Fill(unanswered int) float64 {
	h.measure()
	p := h.flow.pacer
	if p == nil {
		return float64(unanswered) / float64(h.Fit(mostCredit))
	}
	return max(h.fill(p), float64(unanswered)/float64(Overdraft*h.credit(p)))
}

// Backlog is how much longer than its base round trip the majority takes to answer.
func (h *Host) Backlog() time.Duration {
	h.measure()
	return h.flow.backlog
}

// Queues reports whether that is as long as credit lets it become.
func (h *Host) Queues() bool { return h.Backlog() >= creditSpan }

// RoundTrip is how long the majority has lately taken to answer.
func (h *Host) RoundTrip() time.Duration {
	h.measure()
	return h.flow.roundTrip
}

// usualQueue is how long work waits between healthy nodes, at the most.
const usualQueue = 40 * time.Millisecond

// Busy is the reply to a call that the operators have no time for.
func (h *Host) Busy() *wire.Problem {
	return wire.Busy(min(usualQueue+h.Backlog(), time.Second), "the operators are busy")
}

func (h *Host) measure() {
	f := &h.flow
	if f.measured == h.Now && !f.stale {
		return
	}
	f.measured, f.stale = h.Now, false
	f.pacer, _ = ofMajority(h, h.fill)
	f.needsLaggard = f.pacer != nil && len(ofOperators(h, (*peer).owed, func(p *peer) bool { return !p.lagging })) < h.Net.Majority()-1
	if p := f.pacer; f.needsLaggard && h.signs(p) && (h.fill(p) >= 1 || h.frozen(p)) {
		f.shortUntil = h.Now + silentAfter
	}
	_, f.roundTrip = ofMajority(h, func(p *peer) time.Duration { return p.delay })
	_, f.backlog = ofMajority(h, func(p *peer) time.Duration { return max(p.lateness(h.Now)-p.base, 0) })
}

// ofMajority returns the least value that a majority stays within, and the peer that has it, or nil without a
// majority. An operator counts with the worst of its nodes that are alive and take this node's writes.
//
// A node that lags answers promptly, but can sign for little. So it counts only if there is no majority without it.
func ofMajority[T cmp.Ordered](h *Host, value func(*peer) T) (last *peer, within T) {
	others := h.Net.Majority() - 1
	counted := ofOperators(h, value, h.signs)
	if len(counted) < others {
		counted = ofOperators(h, value, h.alive)
	}
	if others == 0 || len(counted) < others {
		return nil, within
	}
	slices.SortFunc(counted, func(a, b *peer) int { return cmp.Compare(value(a), value(b)) })
	return counted[others-1], value(counted[others-1])
}

func ofOperators[T cmp.Ordered](h *Host, value func(*peer) T, counts func(*peer) bool) []*peer {
	counted := h.flow.counted[:0]
	for _, peers := range h.peers {
		var worst *peer
		for _, p := range peers {
			if h.takesWrites(p) && h.alive(p) && counts(p) && (worst == nil || value(p) > value(worst)) {
				worst = p
			}
		}
		if worst != nil {
			counted = append(counted, worst)
		}
	}
	h.flow.counted = counted
	return counted
}

// takesWrites reports whether a peer was offered this node's latest writes, or has yet to answer earlier ones.
// A pause changes nothing: the node may be waiting for a slow peer, while the prompt ones have nothing to answer.
func (h *Host) takesWrites(p *peer) bool {
	unanswered := len(p.unechoed) > 0 && p.asked >= p.unechoed[0]
	return p.asked != 0 && (unanswered || h.flow.offeredAt-p.asked < silentAfter)
}
