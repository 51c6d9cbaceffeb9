package host

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A peer is what is known of another node.
type peer struct {
	index       uint32
	session     uint64
	stamp       wire.DiskStamp
	unready     wire.ShardSet
	full        bool          // its disk stores no more notes
	lagging     bool          // it is fetching much that it missed
	fresh       bool          // it has missed no write since this node began new lanes
	leftOut     time.Duration // when it was last not sent a write
	listening   bool          // it wants to be told of the batches that this node stores
	stopping    bool          // it has begun a clean stop
	knowsMore   bool          // it may hold revocations that this node lacks
	clock       uint64        // its latest, to echo
	owesSince   time.Duration // it was probed then, and has sent nothing since; or zero
	pages       []page        // that it has asked for
	neededUntil time.Duration // one of its shards has lately needed it, which the others may hide
	pagedAt     time.Duration // when it last sent a page
	keeping     keeping
	meeting     meeting
	apartness
	pace
	account
}

func (h *Host) peer(id wire.NodeID) *peer {
	peers := h.peers[id.Operator]
	i, found := slices.BinarySearchFunc(peers, id.Index, func(p *peer, index uint32) int { return cmp.Compare(p.index, index) })
	if !found {
		peers = slices.Insert(peers, i, &peer{index: id.Index})
		h.peers[id.Operator] = peers
	}
	return peers[i]
}

// clock is offset by the session, so that an echo from before a restart is out of range.
func (h *Host) clock() uint64 { return h.Session>>2 + uint64(h.Now) }

func (h *Host) address(l Letter) {
	e := l.Envelope
	e.Session, e.Boot, e.Stamp = h.Session, h.boot, h.record.Stamp
	e.Full, e.Lagging, e.Listening, e.Stopping = h.Full, h.LacksRuns(), h.Listening(), h.Stopping
	e.Clock, e.Echo, e.Unready = h.clock(), h.peer(l.To).clock, h.unready()
	e.Time, e.Mark, e.Missed = h.wallTime(), h.mark, h.missed
	e.Apart, e.Defers = h.Apart(), h.defers(h.peer(l.To))
	e.Credit = h.grant(h.peer(l.To))
	if h.Revoked != (format.Hash{}) {
		e.Revoked = new(h.Revoked)
	}
}

// Hear notes what an envelope says of its sender, and reports whether its messages count.
func (h *Host) Hear(from wire.NodeID, e *wire.Envelope) bool {
	if e.Session == 0 { // urgent mail says nothing of its sender
		return true
	}
	h.HearMark(from, e.Session, e.Mark, e.Missed)
	h.hearClock(from, e)
	p := h.peer(from)
	if e.Session != p.session && (h.rolledBack(from, p, e) || h.foundedAgain(from, e)) {
		h.SendNode(from, &wire.Stale{Session: e.Session})
		return false
	}
	if e.Session != p.session && p.session != 0 { // what its last process owed says nothing of this one's queue
		p.unechoed, p.returned, p.fresh = nil, p.spent, false
		h.dropPages(p)
	}
	if e.Session != p.session {
		p.received, p.meeting = e.Credit.Spent, meeting{mark: e.Mark.Last}
	}
	h.hearSpent(p, e.Credit.Spent)
	if e.Session != p.session || e.Clock >= p.clock {
		p.session, p.stamp, p.clock = e.Session, e.Stamp, e.Clock
		p.full, p.lagging, p.stopping = e.Full, e.Lagging || p.leftOut > p.echoed, e.Stopping
		p.listening, p.apart, p.defers = e.Listening, e.Apart, e.Defers
		p.unready = append(p.unready[:0], e.Unready...) // a copy, which lets the frame go
		h.keepStamp(from, p, e)
	}
	p.owesSince = 0
	if e.Probe {
		h.round.later.envelope(from)
	}
	// The echo of an earlier process's clock is out of range.
	sent := time.Duration(e.Echo - h.Session>>2)
	if sent < 0 || sent > h.Now {
		return true
	}
	h.hearGrant(p, e.Credit)
	if sent > p.echoed || sent == 0 && !p.timed {
		p.hearEcho(sent, h.Now)
		h.flow.stale = true
		h.openGates()
	}
	return true
}

// Recent reports whether an envelope's sender had heard from this process within the last second.
func (h *Host) Recent(e *wire.Envelope) bool { return h.clock()-e.Echo < uint64(silentAfter) }

// Lose voids a node's last answer, so that no write is admitted on the word of one that has just died.
func (h *Host) Lose(id wire.NodeID) {
	p := h.peer(id)
	p.answered, p.connected, p.lost, h.flow.stale = 0, false, true, true
}

// HearStale acts on a peer's word that this start found an old disk, or a second first one.
func (h *Host) HearStale(m *wire.Stale) {
	if m.Session == h.Session && h.boot != (wire.DiskStamp{}) {
		h.retract()
		h.Distrust(wire.Bad)
	}
}

// Votes reports whether a node, for all it has said, can vote in a shard.
func (h *Host) Votes(id wire.NodeID, shard format.Shard) bool {
	return !h.peer(id).unready.Has(shard)
}

// Stops reports whether a node has said that it has begun a clean stop.
func (h *Host) Stops(id wire.NodeID) bool { return h.peer(id).stopping }
