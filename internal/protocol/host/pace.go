package host

import (
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Every envelope carries its sender's clock, and echoes the latest that came the
// other way. A link delivers in order, and a node answers a round's mail only once
// that round is durable. So an echo of time t says that the peer has dealt with all
// that was sent before t, or has lost it, however long its queues are.
//
// That tells a slow peer from a lost message without a timeout. Nothing is sent again
// until the peer has echoed past the first copy, so a repeat never joins a queue that
// still holds it. A slow peer only gets probes, which cost nothing.
const (
	probeEvery  = 100 * time.Millisecond // while an answer is owed
	silentAfter = time.Second            // a peer that owes an answer this long, and gives no sign of life, gets only probes
	baseCreep   = 128                    // answers, over which a link's base round trip follows a rise
	maxUnechoed = 1024
)

// A pace is how a peer keeps up with this node. Times are this node's, and zero means never.
type pace struct {
	echoed   time.Duration   // the latest time that it has echoed
	unechoed []time.Duration // when it was asked the questions that it has yet to echo, oldest first
	probed   time.Duration
	asked    time.Duration // when it was last sent a write
	answered time.Duration // when it last echoed something recent

	lastSign  time.Duration // when it last showed that it hears this node, however late
	backAt    time.Duration // when it did so after a silence
	connected bool          // it has done so since its connection last ended
	lost      bool          // its connection has ended, and it has not done so since

	timed bool          // it has answered a question
	delay time.Duration // of its answers, smoothed
	base  time.Duration // and with no queue on the way
}

// lateness is how long the peer's oldest question has waited.
func (p *pace) lateness(now time.Duration) time.Duration {
	if len(p.unechoed) == 0 {
		return 0
	}
	return now - p.unechoed[0]
}

func (p *pace) showLife(now time.Duration) {
	if !p.connected || now-p.lastSign >= aliveFor {
		p.backAt = now
	}
	p.lastSign, p.connected, p.lost = max(now, 1), true, false
}

// hearEcho takes the peer's echo of a time.
func (p *peer) hearEcho(sent, now time.Duration) {
	p.echoed = sent
	p.showLife(now)
	if now-sent < silentAfter {
		p.answered = p.lastSign
	}
	if len(p.unechoed) == 0 || p.unechoed[0] > sent { // no answer was due, so the peer may have sat on this one
		return
	}
	for len(p.unechoed) > 0 && p.unechoed[0] <= sent {
		p.unechoed = p.unechoed[1:]
	}
	took := min(now-sent, silentAfter)
	if !p.timed {
		p.timed, p.delay, p.base = true, took, took
	}
	p.delay += (took - p.delay) / 4
	p.base = min(p.base, took)
	// The way may have become longer. But a queue that passed for distance would raise the credit, and
	// so grow without end. So the base creeps up only while the credit cannot be what fills a queue.
	if took < p.base+creditSpan/2 || p.owed() < leastCredit/8 {
		p.base += (took - p.base) / baseCreep
	}
}

// expect has a peer answer this round's envelope.
func (h *Host) expect(id wire.NodeID, p *peer) {
	e := h.round.later.envelope(id)
	if e.Probe {
		return
	}
	e.Probe, p.probed = true, max(h.Now, 1)
	if p.owesSince == 0 {
		p.owesSince = p.probed
	}
	if len(p.unechoed) < maxUnechoed {
		p.unechoed = append(p.unechoed, h.Now)
	}
}

// Probe asks a node for a sign of life, unless it was just asked.
func (h *Host) Probe(id wire.NodeID) {
	if p := h.peer(id); id != h.Self && (len(p.unechoed) == 0 || h.Now-p.probed >= probeEvery) {
		h.expect(id, p)
	}
}

// Silent reports whether a node has sent nothing at all since a probe, long ago.
func (h *Host) Silent(id wire.NodeID) bool { return h.peer(id).silent(h.Now) }

// Left reports whether a node's connection has ended, or it has sent nothing for so long since a probe.
func (h *Host) Left(id wire.NodeID, patience time.Duration) bool {
	p := h.peer(id)
	return p.lost || p.owesSince != 0 && h.Now-p.owesSince >= patience
}

func (p *peer) silent(now time.Duration) bool {
	return p.owesSince != 0 && now-p.owesSince > silentAfter
}

// KeepsUp reports whether a node is there, and has not fallen far behind the majority. The time that this one was frozen is not held against it.
func (h *Host) KeepsUp(id wire.NodeID) bool {
	p := h.peer(id)
	if !h.alive(p) && min(p.lateness(h.Now), h.Now-h.thawed) > silentAfter {
		return false
	}
	if p.owed() < h.credit(p) {
		return true
	}
	h.measure()
	switch pacer := h.flow.pacer; {
	case p.lagging && h.signs(p) && h.flow.needsLaggard: // another may be quicker now, and the slower in a second
		return true
	case !h.signs(p) && pacer != nil && h.signs(pacer) && p.slow(h.Now): // one more gap costs little, and it may be needed at any moment
		return p.owed() < Overdraft*h.credit(p)
	}
	return !p.outpaced(h.Now, max(h.Backlog(), h.RoundTrip()))
}

// slow reports whether the peer's answers take longer than a grant is meant to last.
func (p *pace) slow(now time.Duration) bool { return max(p.delay, p.lateness(now)) > p.base+creditSpan }

// Reach reports whether a node is worth a question, and has it answer. One that is
// far behind is only probed. It fetches what it has missed once its queue is short.
func (h *Host) Reach(id wire.NodeID) bool {
	if !h.KeepsUp(id) {
		h.Probe(id)
		return false
	}
	if id != h.Self {
		h.expect(id, h.peer(id))
	}
	return true
}

// Offer is Reach for a write. The nodes that are offered writes set the pace of admission.
func (h *Host) Offer(s *Replica, id wire.NodeID) bool {
	reached := h.Reach(id) && !h.StaysApart(s, id)
	if h.Others(id.Operator) {
		p := h.peer(id)
		p.asked, p.offered = max(h.Now, 1), p.offered || reached
		h.flow.offeredAt = h.Now
		if !reached { // it has a gap now, and may be seconds from finding that out
			p.lagging, p.fresh, p.leftOut = true, false, h.Now
		}
		if p.lagging && s.Current() && h.NeedsVote(s, id) {
			p.neededUntil = h.Now + silentAfter
		}
	}
	return reached
}

// Received reports whether a node is past all that was sent to it up to a time. If not, it is probed.
func (h *Host) Received(id wire.NodeID, sent time.Duration) bool {
	if id == h.Self || h.peer(id).echoed >= sent {
		return true
	}
	h.Probe(id)
	return false
}

// Behind reports whether a node is alive, and has not yet Received all up to a time.
// Its echo follows its own mail, so all that it sent before then may still be on its way too.
func (h *Host) Behind(id wire.NodeID, sent time.Duration) bool {
	return !h.Received(id, sent) && h.alive(h.peer(id)) && !h.Gone(id)
}

// Ask is Broadcast for a request to vote.
func (h *Host) Ask(s *Replica, wanted func(operator uint8) bool, body codec.Value) {
	h.Broadcast(s, func(operator uint8) bool { return s.Current() && wanted(operator) && h.offerVote(s, operator) }, body)
}

// AskAhead is Ask for the other operators, by SendAhead. The replica must be current.
func (h *Host) AskAhead(s *Replica, wanted func(operator uint8) bool, body codec.Value) {
	for operator := range h.Operators() {
		if h.Others(operator) && wanted(operator) && h.offerVote(s, operator) {
			h.SendAhead(h.Home(operator, s.ID), h.about(s, body))
		}
	}
}

func (h *Host) offerVote(s *Replica, operator uint8) bool {
	home := h.Home(operator, s.ID)
	if !h.Votes(home, s.ID) { // it may have caught up by the time that this arrives
		return h.Reach(home) && !h.StaysApart(s, home)
	}
	return h.Offer(s, home)
}

// AskAgain is Ask for the nodes that have Received the last request, and so have lost it or cannot act on it.
func (h *Host) AskAgain(s *Replica, sent time.Duration, wanted func(operator uint8) bool, body codec.Value) {
	h.Ask(s, func(operator uint8) bool { return wanted(operator) && h.Received(h.Home(operator, s.ID), sent) }, body)
}
