package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A node admits writes as TCP sends bytes. Work is in flight from its admission until a
// majority has echoed past it, and no more may be in flight than the majority has taken
// in the last moments: its base round trip and a half, and usualQueue. So the queues
// between nodes stay that short at any distance and any speed, and the excess waits
// outside, where it can still be refused for nothing.
//
// A healthy peer stalls now and then, for a collection or a slow fsync. Each stall would shut so short
// a window and shrink it, and it would take many round trips to open again. So the span has some
// slack besides, which is withdrawn once a queue has stood for longer than a stall would.
//
// Work that the peers have received and cannot finish is not in flight, so one stuck
// shard or chain holds up no other.
const (
	// NoteCost is what a note counts for besides its bytes, CallCost a claim or a transition, and ReadCost a survey.
	NoteCost = 1 << 10
	CallCost = 8 << 10
	ReadCost = 256

	usualQueue  = 40 * time.Millisecond
	longestSpan = 500 * time.Millisecond

	mostSlack    = 160 * time.Millisecond
	longestStall = 250 * time.Millisecond
	slackGrows   = 4 * time.Second // from none to most

	// A node may always have its allowance in flight, so that a burst need not wait for the window to grow.
	// On a slow link that alone makes a long queue, so it shrinks with the backlog, and grows back slowly.
	mostAllowance  = 512 << 10
	leastAllowance = 32 << 10
	allowanceGrows = 2 * time.Second // from least to most

	baseSlack = 10 * time.Millisecond
)

// flow is the work that this node has put in flight.
type flow struct {
	sent     []work // oldest first
	closed   int    // how many of those a round has carried; the rest cannot land yet
	inFlight int
	taken    int // by the majority, and forgotten over span
	forgone  int // of the allowance

	withdrawn time.Duration // of the slack
	stood     time.Duration // how long the backlog has been high

	proved    time.Duration // the base, as of the last drain
	drainUpTo time.Duration // no writes are admitted until the work up to this time has landed; or 0

	// As of measured, unless an echo has come since.
	measured                 time.Duration
	stale                    bool
	backlog, base, roundTrip time.Duration

	values []time.Duration // of the operators that were last counted
}

type work struct {
	at   time.Duration
	cost int
}

// Spend puts work in flight.
func (h *Host) Spend(cost int) {
	f := &h.flow
	h.measure()
	f.inFlight += cost
	if last := len(f.sent) - 1; last >= f.closed && f.sent[last].at == h.Now {
		f.sent[last].cost += cost
	} else {
		f.sent = append(f.sent, work{h.Now, cost})
	}
}

// InFlight is the cost of the work that has not landed.
func (h *Host) InFlight() int {
	h.measure()
	return h.flow.inFlight
}

// unclosed reports whether work has been spent since the last round. It can land only after the next,
// so that round is due even if the work came to nothing, as a declined write does.
func (f *flow) unclosed() bool { return len(f.sent) > f.closed }

// close notes that a round has carried all the work so far.
func (f *flow) close() { f.closed, f.stale = len(f.sent), true }

// Fill is the work in flight, as a share of what may be.
func (h *Host) Fill() float64 {
	h.measure()
	f := &h.flow
	fill := float64(f.inFlight) / float64(max(f.taken, mostAllowance-f.forgone))
	if f.drainUpTo != 0 || len(h.gates) > 0 && f.backlog > usualQueue { // writes at the gate are not counted, and would all leave at once
		return max(fill, 1)
	}
	return fill
}

// Backlog is how much longer than its base round trip the majority takes to answer.
func (h *Host) Backlog() time.Duration {
	h.measure()
	return h.flow.backlog
}

// RoundTrip is how long the majority has lately taken to answer.
func (h *Host) RoundTrip() time.Duration {
	h.measure()
	return h.flow.roundTrip
}

// Busy is the reply to a call that the operators have no time for.
func (h *Host) Busy() *wire.Problem {
	return wire.Busy(min(usualQueue+h.Backlog(), time.Second), "the operators are busy")
}

// measure lands the work that the majority has echoed.
func (h *Host) measure() {
	f := &h.flow
	if f.measured == h.Now && !f.stale {
		return
	}
	counted := len(f.values)
	lateness := h.ofMajority(func(p *peer) time.Duration { return p.lateness(h.Now) })
	f.base = h.ofMajority(func(p *peer) time.Duration { return p.base() })
	f.roundTrip = h.ofMajority(func(p *peer) time.Duration { return p.delay })
	f.backlog = max(lateness-f.base, 0)

	span := f.span(mostSlack - f.withdrawn)
	f.age(h.Now-f.measured, span)
	for f.closed > 0 && (lateness == 0 || f.sent[0].at < h.Now-lateness) {
		landed := f.sent[0]
		f.sent, f.closed, f.inFlight = f.sent[1:], f.closed-1, f.inFlight-landed.cost
		f.taken += part(landed.cost, span, h.Now-landed.at) // a burst lands at once, however long it took
	}
	if len(f.values) != counted { // an operator has come or gone, which explains any change of the base
		f.proved = f.base
	}
	f.checkBase()
	f.measured, f.stale = h.Now, false
}

// part returns the share of an amount that one time is of another, and at most all of it.
func part(amount int, some, whole time.Duration) int {
	if some >= whole {
		return amount
	}
	return int(float64(amount) * float64(some) / float64(whole))
}

// span is the moments that the window remembers.
func (f *flow) span(slack time.Duration) time.Duration {
	return min(f.base*3/2+usualQueue+slack, longestSpan)
}

// age lets some time pass for the window, its slack and the allowance.
func (f *flow) age(passed, span time.Duration) {
	f.taken -= part(f.taken, passed, span)
	if f.backlog > 2*usualQueue {
		f.forgone += part(mostAllowance-leastAllowance-f.forgone, passed, f.span(0))
		f.stood += passed
	} else {
		f.stood = 0
		f.withdrawn = max(f.withdrawn-passed/(slackGrows/mostSlack), 0)
		f.forgone = max(f.forgone-part(mostAllowance, passed, allowanceGrows), 0)
	}
	if f.stood > longestStall {
		f.withdrawn = mostSlack
	}
}

// checkBase tells a longer way from a standing queue. A queue that passed for distance would
// widen the window, and so grow without end. So when the base rises, the node lets its work
// in flight drain once. If the queue was its own, the next answer brings the base down again.
func (f *flow) checkBase() {
	switch {
	case f.drainUpTo != 0 && len(f.sent) > 0 && f.sent[0].at <= f.drainUpTo: // later work is what cannot be held back
	case f.drainUpTo != 0:
		f.proved, f.drainUpTo = max(f.base, f.proved), 0
	case f.base == 0:
	case f.base < f.proved || f.inFlight < leastAllowance:
		f.proved = f.base
	case f.base > f.proved+baseSlack:
		f.drainUpTo = f.sent[len(f.sent)-1].at
	}
}

// ofMajority returns the least value that a majority stays within. An operator counts with the worst
// of its nodes that are alive and take this node's writes. Without a majority the result is 0:
// writes then flow on, to be refused for that reason.
//
// A node that lags echoes promptly, but can sign for little. So it counts only if there is no majority without it.
func (h *Host) ofMajority(value func(*peer) time.Duration) time.Duration {
	others := h.Net.Majority() - 1
	values := h.ofOperators(value, false)
	if len(values) < others {
		values = h.ofOperators(value, true)
	}
	if others == 0 || len(values) < others {
		return 0
	}
	slices.Sort(values)
	return values[others-1]
}

func (h *Host) ofOperators(value func(*peer) time.Duration, laggards bool) []time.Duration {
	values := h.flow.values[:0]
	for _, peers := range h.peers {
		worst := time.Duration(-1)
		for _, p := range peers {
			takesWrites := len(p.owed) > 0 && p.asked >= p.owed[0] || p.asked != 0 && h.Now-p.asked < silentAfter
			if takesWrites && h.alive(p) && (laggards || !p.lagging) {
				worst = max(worst, value(p))
			}
		}
		if worst >= 0 {
			values = append(values, worst)
		}
	}
	h.flow.values = values
	return values
}
