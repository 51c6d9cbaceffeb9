package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	justAnswered = 50 * time.Millisecond          // how long an answer lets writes in, besides the time that the next usually takes
	aliveFor     = wire.DeclineAfter - probeEvery // how long a sign of life rules out NoMajority
	frozenAfter  = 5 * probeEvery / 2             // a node that runs, however slowly, sends a heartbeat for every second probe
)

// HasMajority reports whether enough voting replicas have just answered this
// node. A write admitted on any weaker evidence could only be left in doubt.
func (h *Host) HasMajority(s *Replica) bool {
	return s.Current() && 1+h.Answering(s) >= h.Net.Majority()
}

// Answering counts the other operators whose replicas can vote, and have just answered.
func (h *Host) Answering(s *Replica) int {
	return h.countVoters(s, func(p *peer) bool {
		return p.answered != 0 && h.Now-p.answered <= justAnswered+p.delay && !p.knowsMore && !p.meeting.leavesUnjudged(s)
	})
}

// Reachable reports whether a majority of a shard's voting replicas is alive, however slow.
func (h *Host) Reachable(s *Replica) bool {
	return h.makeMajority(s, func(p *peer) bool { return h.alive(p) && !p.meeting.leavesUnjudged(s) })
}

// NeedsLaggard reports whether a shard has a majority only with a peer that is fetching what it missed.
func (h *Host) NeedsLaggard(s *Replica) bool {
	return h.makeMajority(s, h.mayBeThere) && !h.makeMajority(s, h.level)
}

func (h *Host) level(p *peer) bool { return h.mayBeThere(p) && !p.lagging && !h.frozen(p) }

// IsSpare reports whether this node lags, and a shard's other replicas have a level majority without it.
func (h *Host) IsSpare(s *Replica) bool {
	return h.Lagging() && h.countVoters(s, h.level) >= h.Net.Majority()
}

// OthersSuffice reports whether each shard that votes here has a level majority without this node.
// If the other operators are too few for that, all of them are enough.
func (h *Host) OthersSuffice() bool {
	for s := range h.Shards {
		if s.Current() && h.countVoters(s, h.level) < min(h.Net.Majority(), int(h.Operators())-1) {
			return false
		}
	}
	return true
}

// NeedsVote reports whether a shard has no majority of level replicas without a node.
func (h *Host) NeedsVote(s *Replica, id wire.NodeID) bool {
	voter := h.peer(id)
	return !h.makeMajority(s, func(p *peer) bool { return p != voter && h.level(p) })
}

// makeMajority reports whether this replica, if it votes, and the voters that count are a majority.
func (h *Host) makeMajority(s *Replica, counts func(*peer) bool) bool {
	voters := h.countVoters(s, counts)
	if s.Current() {
		voters++
	}
	return voters >= h.Net.Majority()
}

func (h *Host) countVoters(s *Replica, counts func(*peer) bool) (count int) {
	for operator := range h.Operators() {
		if !h.Others(operator) {
			continue
		}
		if p := h.peer(h.Home(operator, s.ID)); counts(p) && !p.unready.Has(s.ID) {
			count++
		}
	}
	return count
}

// alive reports whether a peer has lately shown that it hears this node. A node
// that was itself held up has not been listening, and gives its peers time.
func (h *Host) alive(p *peer) bool {
	return p.connected && h.Now-max(p.lastSign, h.woke) < aliveFor
}

// mayBeThere reports whether a peer has yet to fail the one test of being gone: a question that
// it leaves unanswered, with no sign of life meanwhile. A broken connection proves
// nothing, since it is dialled again, and nor does the silence of a peer that was not asked.
// One whose answers have been slow gets longer, since a lossy link is silent for a while now and then.
func (h *Host) mayBeThere(p *peer) bool {
	limit := aliveFor
	if late := p.delay - p.base; p.connected && late > creditSpan {
		limit += 2 * late
	}
	return h.alive(p) || min(p.lateness(h.Now), h.Now-p.lastSign) < limit
}

// wasStuck reports whether this node has lately been frozen, or waited long for its disk.
// Its questions were then late to leave, so its peers' silence says nothing of them.
func (h *Host) wasStuck() bool {
	last := max(h.thawed, h.slowSync)
	return h.syncIsSlow() || last != 0 && h.Now-last < aliveFor
}

func (h *Host) syncIsSlow() bool { return h.syncing && h.Now-h.closed > aliveFor*2/3 }

// Gone reports whether the work that a node has begun is now for the others to finish: its connection has closed, or it is frozen.
// A wrong guess costs only work done twice, so this is far quicker than the test for a majority. It probes a node that is quiet.
func (h *Host) Gone(id wire.NodeID) bool {
	if id == h.Self {
		return false
	}
	p := h.peer(id)
	if h.quiet(p) >= justAnswered {
		h.Probe(id)
	}
	return !p.connected || h.frozen(p)
}

func (h *Host) quiet(p *peer) time.Duration { return h.Now - max(p.lastSign, h.woke) }

func (h *Host) frozen(p *peer) bool {
	return !h.wasStuck() && min(h.quiet(p), p.lateness(h.Now)) >= frozenAfter+2*p.delay-p.base
}

// Beat takes a sign, from outside the protocol's mail, that a node runs and hears this one.
func (h *Host) Beat(id wire.NodeID) { h.peer(id).showLife(h.Now) }

// CutOff reports whether too many of a shard's voters are gone, through no fault of this node.
func (h *Host) CutOff(s *Replica) bool { return !h.makeMajority(s, h.mayBeThere) && !h.wasStuck() }

// Hopeless reports whether a write that was admitted at a time is to be answered as in doubt.
// Once the majority is gone, its caller needs the time for other operators.
func (h *Host) Hopeless(s *Replica, admitted time.Duration) bool {
	waited := h.Now - admitted
	return waited >= wire.DoubtAfter || waited >= wire.DeclineAfter && h.CutOff(s)
}

// Unavailable returns the reply to a call that has waited too long for a shard's peers.
func (h *Host) Unavailable(s *Replica) *wire.Problem {
	switch {
	case h.CutOff(s):
		return wire.Problemf(wire.NoMajority, "this operator cannot reach a majority of the operators")
	case s.Current() && !h.Reachable(s):
		return wire.Problemf(wire.NotReady, "this operator has lost touch with the others for a moment")
	case !s.Current(), h.Lagging(), h.HasMajority(s) && h.Backlog() < probeEvery: // the peers are prompt, so one of them would do better
		return NotReady()
	}
	return h.Busy()
}

// NotReady is the reply to a call for a shard that this operator cannot serve yet.
func NotReady() *wire.Problem {
	return wire.Problemf(wire.NotReady, "this operator is catching up")
}

// Prompt returns the other operators' voting replicas, but for those that lag, defer this node,
// or answer far more slowly than the best.
func (h *Host) Prompt(s *Replica) (nodes []wire.NodeID) {
	best := silentAfter
	for operator := range h.Operators() {
		home := h.Home(operator, s.ID)
		p := h.peer(home)
		answers := p.answered != 0 && h.Now-p.answered < silentAfter
		if h.Others(operator) && h.Votes(home, s.ID) && !p.lagging && answers && !h.putOffBy(s, p) {
			nodes, best = append(nodes, home), min(best, p.delay)
		}
	}
	return slices.DeleteFunc(nodes, func(id wire.NodeID) bool { return h.peer(id).delay > 3*best+justAnswered })
}

// Quickest is the Broadcast filter for the fewest other operators that make a majority
// with this one, and answer soonest. One that lags comes last: it is quick because it has little to tell.
// While too few have answered lately, it is for all the others.
func (h *Host) Quickest(s *Replica) func(operator uint8) bool {
	var chosen uint64
	for range h.Net.Majority() - 1 {
		best, bestDelay := -1, silentAfter
		for operator := range h.Operators() {
			p := h.peer(h.Home(operator, s.ID))
			delay := max(p.delay, p.lateness(h.Now))
			if !h.Others(operator) || chosen>>operator&1 == 1 || delay >= silentAfter || !h.alive(p) || p.unready.Has(s.ID) || p.full {
				continue
			}
			if p.lagging {
				delay += silentAfter
			}
			if best < 0 || delay < bestDelay {
				best, bestDelay = int(operator), delay
			}
		}
		if best < 0 {
			return h.Others
		}
		chosen |= 1 << best
	}
	return func(operator uint8) bool { return chosen>>operator&1 == 1 }
}

// Informed is the Broadcast filter for the other operators that do not lag, or for all the others if the majority needs one that does.
func (h *Host) Informed(s *Replica) func(operator uint8) bool {
	if !h.makeMajority(s, h.level) {
		return h.Others
	}
	return func(operator uint8) bool { return h.Others(operator) && !h.peer(h.Home(operator, s.ID)).lagging }
}

// A gate is a write that waits for a majority.
type gate struct {
	shard    *Replica
	deadline time.Duration
	then     func(ok bool)
}

// AwaitMajority probes a shard's replicas, and calls then when they answer or it gives up.
func (h *Host) AwaitMajority(s *Replica, then func(ok bool)) {
	h.ProbeAll(s)
	h.gates = append(h.gates, gate{s, h.Now + wire.DeclineAfter, then})
	if h.probing {
		return
	}
	h.probing = true
	h.Repeat(probeEvery, func() bool {
		h.openGates()
		for _, g := range h.gates {
			h.ProbeAll(g.shard)
		}
		h.probing = len(h.gates) > 0
		return h.probing
	})
}

// ProbeAll probes the nodes that hold a shard.
func (h *Host) ProbeAll(s *Replica) {
	for operator := range h.Operators() {
		h.Probe(h.Home(operator, s.ID))
	}
}

func (h *Host) openGates() {
	gates := h.gates
	h.gates = nil
	for _, g := range gates {
		if ok := h.HasMajority(g.shard); ok || h.Now >= g.deadline || !g.shard.Current() {
			g.then(ok && h.Now < g.deadline+probeEvery)
		} else {
			h.gates = append(h.gates, g)
		}
	}
}

// Strained reports whether a shard's majority answers so late that any client may be held up, or does not answer.
func (h *Host) Strained(s *Replica) bool {
	return !h.makeMajority(s, func(p *peer) bool { return p.lateness(h.Now) < p.base+2*usualQueue })
}
