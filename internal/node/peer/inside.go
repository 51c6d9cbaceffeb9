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
	for e := l.next(); e != nil; e = l.next() {
		own, err := p.handOver(e)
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
		to.Receive(&batch, inside, l.sender().Self, own, int64(sizeOf(e)))
	}
}

// handOver returns an envelope that another loop may keep. Only the frequent messages that neither side changes
// go as they are. All others are encoded and checked, as if they had crossed the network.
func (p *Peers) handOver(e *wire.Envelope) (*wire.Envelope, error) {
	own := *e
	own.Messages = slices.Clone(e.Messages)
	var rest, copied wire.Envelope
	for i := range own.Messages {
		if !passesAsItIs(&own.Messages[i]) {
			rest.Messages = append(rest.Messages, own.Messages[i])
		}
	}
	for len(rest.Messages) > 0 {
		var frame []byte
		var part wire.Envelope
		frame, rest.Messages = rest.Frame(nil, peerFrame)
		if err := codec.Decode(frame, &part); err != nil {
			return nil, err
		}
		if err := part.Check(p.cfg.Network, p.cfg.Self.Operator); err != nil {
			return nil, err
		}
		copied.Messages = append(copied.Messages, part.Messages...)
	}
	for i := range own.Messages {
		if !passesAsItIs(&own.Messages[i]) {
			own.Messages[i], copied.Messages = copied.Messages[0], copied.Messages[1:]
		}
	}
	return &own, nil
}

// passesAsItIs leaves out a transition and an account, which cache what is worked out from them.
func passesAsItIs(m *wire.Message) bool {
	switch body := m.Body.(type) {
	case *wire.Forward:
		_, submit := body.Body.(*wire.Submit)
		return !submit
	case *wire.Moved:
		return body.Account == nil
	case *wire.Answer, *wire.AskHeaders:
		return true
	}
	return false
}
