package peer

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/transport"
)

// A busy peer's envelopes come late, and it must not be taken for dead. So a node that reads a link answers
// with heartbeats over the same connection. That direction carries nothing else, and neither end's loop is
// involved, so no backlog delays them. They are sent only while frames come often: an idle link costs nothing.
//
// A heartbeat is one byte: how many loops the node runs. It speaks for those alone. Mail for a loop that the node
// has lost is answered by another, under that one's number, so the lost one must be seen to be silent.
const (
	heartbeatEvery = 150 * time.Millisecond
	inUseWithin    = 600 * time.Millisecond
	downAfter      = 10 * time.Second // in one turn or one sync; a disk that has just become slow can take seconds
	heardWithin    = 2 * time.Second
)

// A hearing is the reading end of a peer's link.
type hearing struct {
	lastFrame *atomic.Pointer[time.Time] // on any of the peer's connections, since the one to a seed soon falls idle
	lastBeat  time.Time
}

func (p *Peers) newHearing(from wire.NodeID) *hearing {
	first, _ := p.hearings.LoadOrStore(from.Node(), &hearing{lastFrame: new(atomic.Pointer[time.Time])})
	return &hearing{lastFrame: first.(*hearing).lastFrame}
}

// beat is called for each frame that is read.
func (h *hearing) beat(conn *transport.Conn, loops loop.House) {
	now := time.Now()
	last := h.lastFrame.Swap(&now)
	inUse := last != nil && now.Sub(*last) < inUseWithin
	if inUse && now.Sub(h.lastBeat) >= heartbeatEvery && loops.Stalled() < downAfter {
		h.lastBeat = now
		_ = conn.Write([]byte{byte(len(loops))}) // the next read fails too
	}
}

// Take implements transport.Handler. Anything but a heartbeat is the peer's reason for ending the connection.
func (w *writer) Take(frame []byte) {
	if len(frame) != 1 {
		w.dismissed(frame)
		_ = w.conn.Close()
	} else if w.peers.hears(w.to) { // a peer whose own link is cut is of no use
		loops := int(frame[0])
		w.tellSenders(func(core *protocol.Core, to wire.NodeID) {
			if wire.LoopOf(to.Index) < loops {
				core.Alive(to)
			}
		})
	}
}

// dismissed reads why a peer turned this node away. If its seat was handed over while it was down, that is how it learns.
// The link dials again and again, so a reason is logged only when it is new.
func (l *link) dismissed(frame []byte) {
	problem, handovers, err := wire.ReadDismissal(frame)
	if err != nil || problem == nil {
		return
	}
	if l.refusal.Swap(problem.Detail) != problem.Detail {
		l.peers.cfg.Log.Warn("a peer turns this node away",
			"operator", l.to.Operator, "node", l.to.Index, "it_says", problem.Detail)
	}
	_ = l.peers.Adopt(handovers...) // any that do not hold change nothing
}

func (p *Peers) hears(from wire.NodeID) bool { return time.Since(p.lastHeard(from)) < heardWithin }

// HearsOperator reports whether this node of another operator has spoken lately, or a sibling of it has.
func (p *Peers) HearsOperator(of wire.NodeID) bool {
	sibling, found := p.StandIn(of)
	return p.hears(of) || found && p.hears(sibling)
}

// lastHeard returns when a node of another operator last sent a frame, or zero.
func (p *Peers) lastHeard(from wire.NodeID) time.Time {
	if h, found := p.hearings.Load(from.Node()); found {
		if last := h.(*hearing).lastFrame.Load(); last != nil {
			return *last
		}
	}
	return time.Time{}
}

// StandIn returns, of the connected siblings of another operator's node, the one that spoke last.
func (p *Peers) StandIn(absent wire.NodeID) (standIn wire.NodeID, found bool) {
	p.book.mu.Lock()
	defer p.book.mu.Unlock()
	for id, open := range p.book.callers {
		if id.Operator == absent.Operator && id != absent.Node() && len(open) > 0 && (!found || p.lastHeard(id).After(p.lastHeard(standIn))) {
			standIn, found = id, true
		}
	}
	return standIn, found
}
