package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	justAnswered = 50 * time.Millisecond  // how long an answer lets writes in
	probeEvery   = 100 * time.Millisecond // while a write waits for one
	silentAfter  = time.Second            // a peer that owes an answer this long gets only probes
	busyGossip   = 4                      // times as rare, at over 100 rounds a second: the traffic itself then shows what is missing
	gossipSlices = 10                     // a second's gossip is spread over this many ticks
	gossipAtOnce = 64                     // shards, up to which it is not
)

// A peer is what is known of another node.
type peer struct {
	session uint64
	stamp   wire.DiskStamp
	unready wire.ShardSet
	clock   uint64        // its latest, to echo
	echo    uint64        // my latest that it has echoed
	delay   time.Duration // of its echoes, smoothed

	// Zero means never.
	answered, probed, owesSince time.Duration
}

func (h *Host) peer(id wire.NodeID) *peer {
	p := h.peers[id]
	if p == nil {
		p = new(peer)
		h.peers[id] = p
	}
	return p
}

// clock is offset by the session, so that an echo from before a restart is out of range.
func (h *Host) clock() uint64 { return h.Session>>2 + uint64(h.Now) }

func (h *Host) address(l Letter) {
	e := l.Envelope
	e.Session, e.Boot, e.Stamp = h.Session, h.boot, h.record.Stamp
	e.Clock, e.Echo, e.Unready = h.clock(), h.peer(l.To).clock, h.unready()
}

// Hear notes what an envelope says of its sender, and reports whether its messages count.
func (h *Host) Hear(from wire.NodeID, e *wire.Envelope) bool {
	if e.Session == 0 { // urgent mail says nothing of its sender
		return true
	}
	p := h.peer(from)
	rolledBack := e.Boot.Disk == p.stamp.Disk && e.Boot.Counter < p.stamp.Counter
	if e.Session != p.session && (rolledBack || h.foundedAgain(from, e)) {
		h.SendNode(from, &wire.Stale{Session: e.Session})
		return false
	}
	if e.Session != p.session || e.Clock >= p.clock {
		p.session, p.stamp, p.clock = e.Session, e.Stamp, e.Clock
		p.unready = append(p.unready[:0], e.Unready...) // a copy, which lets the frame go
	}
	p.owesSince = 0
	if e.Probe {
		h.round.later.envelope(from)
	}
	if e.Echo > p.echo && h.Recent(e) {
		p.echo, p.answered = e.Echo, max(h.Now, 1)
		p.delay += (time.Duration(h.clock()-e.Echo) - p.delay) / 4
		h.openGates()
	}
	return true
}

// Recent reports whether an envelope's sender had heard from this process within the last second.
func (h *Host) Recent(e *wire.Envelope) bool { return h.clock()-e.Echo < uint64(silentAfter) }

// Lose voids a node's last answer, so that no write is admitted on the word of one that has just died.
func (h *Host) Lose(id wire.NodeID) { h.peer(id).answered = 0 }

// HearStale acts on a peer's word that this start found an old disk, or a second first one.
func (h *Host) HearStale(m *wire.Stale) {
	if m.Session == h.Session && h.boot != (wire.DiskStamp{}) {
		h.retract()
		h.Distrust(wire.Bad)
	}
}

// Probe asks a node for a sign of life, unless it was just asked.
func (h *Host) Probe(id wire.NodeID) {
	p := h.peer(id)
	if id == h.Self || p.owesSince != 0 && h.Now-p.probed < probeEvery {
		return
	}
	h.round.later.envelope(id).Probe = true
	p.probed = max(h.Now, 1)
	if p.owesSince == 0 {
		p.owesSince = p.probed
	}
}

// Silent reports whether a node has long ignored a probe.
func (h *Host) Silent(id wire.NodeID) bool {
	p := h.peer(id)
	return p.owesSince != 0 && h.Now-p.owesSince > silentAfter
}

// Reach probes a node, and reports whether more than that is worth sending.
func (h *Host) Reach(id wire.NodeID) bool {
	h.Probe(id)
	return !h.Silent(id)
}

// Votes reports whether a node, for all it has said, can vote in a shard.
func (h *Host) Votes(id wire.NodeID, shard format.Shard) bool {
	return !h.peer(id).unready.Has(shard)
}

// HasMajority reports whether enough voting replicas have just answered this
// node. A write admitted on any weaker evidence could only be left in doubt.
func (h *Host) HasMajority(s *Replica) bool {
	return s.Current() && 1+h.Answering(s) >= h.Net.Majority()
}

// Answering counts the other operators whose replicas can vote, and have just answered.
func (h *Host) Answering(s *Replica) (count int) {
	for operator := range h.Operators() {
		if operator == h.Self.Operator {
			continue
		}
		home := h.Home(operator, s.ID)
		if p := h.peer(home); p.answered != 0 && h.Now-p.answered <= justAnswered && h.Votes(home, s.ID) {
			count++
		}
	}
	return count
}

// Prompt returns the other operators' voting replicas, but for those that answer far more slowly than the best.
func (h *Host) Prompt(s *Replica) (nodes []wire.NodeID) {
	best := silentAfter
	for operator := range h.Operators() {
		home := h.Home(operator, s.ID)
		if p := h.peer(home); h.Others(operator) && h.Votes(home, s.ID) && p.answered != 0 && h.Now-p.answered < silentAfter {
			nodes, best = append(nodes, home), min(best, p.delay)
		}
	}
	return slices.DeleteFunc(nodes, func(id wire.NodeID) bool { return h.peer(id).delay > 3*best+justAnswered })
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

// AntiEntropy calls visit about once a second for each current replica and each other operator.
func (h *Host) AntiEntropy(visit func(s *Replica, home wire.NodeID)) {
	slice := 0
	var tick func()
	tick = func() {
		held, step := 0, 1
		for range h.Shards {
			held++
		}
		if held <= gossipAtOnce { // they share one wake-up, and one envelope for each peer
			step = gossipSlices
		}
		for s := range h.Shards {
			for operator := range h.Operators() {
				if (step > 1 || int(s.ID)%gossipSlices == slice) && s.Current() && h.Others(operator) {
					visit(s, h.Home(operator, s.ID))
				}
			}
		}
		if h.rounds.until > h.Now+time.Second {
			step *= busyGossip
		}
		slice = (slice + 1) % gossipSlices
		h.After(time.Duration(step)*time.Second/gossipSlices, tick)
	}
	h.After(time.Second/gossipSlices, tick)
}
