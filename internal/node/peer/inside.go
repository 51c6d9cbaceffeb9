package peer

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/turn"
	"noterelay.example/noterelay/internal/pause"
)

// runInside is run for a link between two loops of this node. It needs no socket, and its queue has the limits of any other.
func (l *link) runInside() {
	p, k := l.peers, wire.LoopOf(l.to.Index)
	if k >= len(p.cfg.Loops) {
		p.cfg.Missed(k)
		return
	}
	var inside turn.Link
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-l.wake:
			l.carry(p.cfg.Loops[k], &inside)
		}
	}
}

// carry empties the queue into a loop's inbox, as fast as that has room.
func (l *link) carry(to *loop.Loop, inside *turn.Link) {
	p := l.peers
	var batch turn.Batch
	defer to.Deliver(&batch)
	for item := l.next(); item.envelope != nil; item = l.next() {
		own, err := p.handOver(item.envelope)
		if err != nil {
			p.cfg.Log.Error("dropped a bad message between two loops", "from", l.from, "error", err)
			continue
		}
		for !to.HasRoomFor(inside) {
			to.Deliver(&batch)
			if !pause.For(p.ctx, to.Tick()) {
				return
			}
		}
		to.Receive(&batch, inside, p.cfg.Self.Loop(l.from), own, int64(item.bytes))
	}
}

// handOver returns an envelope that another loop may keep. Only the frequent messages that neither side changes
// go as they are. All else is encoded and checked, as if it had crossed the network.
func (p *Peers) handOver(e *wire.Envelope) (*wire.Envelope, error) {
	rest, own := *e, new(wire.Envelope)
	rest.Messages = nil
	for _, m := range e.Messages {
		if !passesAsItIs(m.Body) {
			rest.Messages = append(rest.Messages, m)
		}
	}
	var copies []wire.Message
	for more := true; more; more = len(rest.Messages) > 0 {
		var frame []byte
		frame, rest.Messages = rest.Frame(nil, peerFrame)
		*own = wire.Envelope{}
		if err := codec.Decode(frame, own); err != nil {
			return nil, err
		}
		if err := own.Check(p.cfg.Network, p.cfg.Self.Operator); err != nil {
			return nil, err
		}
		copies = append(copies, own.Messages...)
	}
	own.Messages = slices.Clone(e.Messages)
	for i, m := range own.Messages {
		if !passesAsItIs(m.Body) {
			own.Messages[i], copies = copies[0], copies[1:]
		}
	}
	return own, nil
}

// passesAsItIs must leave out whatever holds a transition or an account, since those cache what is worked out from them.
func passesAsItIs(body codec.Value) bool {
	switch m := body.(type) {
	case *wire.Forward:
		_, notes := m.Body.(*wire.Send)
		return notes
	case *wire.Answer:
		_, receipts := m.Body.(*wire.Receipts)
		return receipts
	case *wire.Moved:
		return m.Account == nil
	case *wire.AskHeaders:
		return true
	}
	return false
}
