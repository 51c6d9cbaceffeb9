package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// patience is how long a connection may take over its hello, or over a large frame.
const patience = 10 * time.Second

// manyClients is how many clients it takes to delay a peer's frames. With fewer, looking for those early only wakes the node.
const manyClients = 128

func (n *node) accept(ctx context.Context, conn *transport.Conn) {
	if key := conn.PeerKey(); key != nil && !n.isOperator(key) {
		return
	}
	deadline := time.AfterFunc(patience, func() { _ = conn.Close() })
	frame, err := conn.Read()
	if !deadline.Stop() || err != nil {
		return
	}
	var hello wire.Hello
	switch problem := n.greet(conn, frame, &hello); {
	case problem != nil:
		dismiss(conn, problem)
	case hello.Peer != nil:
		n.cluster.learnAddress(hello.Peer.NodeID, hello.Peer.Address)
		if err := n.servePeer(ctx, conn, hello.Peer.NodeID); err != nil {
			n.Log.Warn("dropped a peer's connection", "operator", hello.Peer.Operator, "node", hello.Peer.Index, "error", err)
		}
	default:
		n.serveClient(ctx, conn, hello.Token)
	}
}

func (n *node) isOperator(key []byte) bool {
	for _, operator := range n.Network.Operators {
		if bytes.Equal(key, operator.Key[:]) {
			return true
		}
	}
	return false
}

func (n *node) greet(conn *transport.Conn, frame []byte, hello *wire.Hello) *wire.Problem {
	err := codec.Decode(frame, hello)
	switch operators := n.Network.Operators; {
	case hello.Version != format.Version:
		return wire.Problemf(wire.Invalid, "this node speaks version %d of the protocol, not %d", format.Version, hello.Version)
	case err != nil:
		return wire.Problemf(wire.Invalid, "the hello is malformed: %v", err)
	case hello.Network != n.Network.ID:
		return wire.Problemf(wire.Denied, "this node belongs to another network; check the network file")
	case hello.Peer != nil:
		if op := int(hello.Peer.Operator); op >= len(operators) || !bytes.Equal(conn.PeerKey(), operators[op].Key[:]) || hello.Peer.NodeID == n.self {
			return wire.Problemf(wire.Denied, "a peer must hold its operator's key, and be another node")
		}
		return nil
	case hello.Token == nil:
		err = errors.New("a client needs an access token")
	default:
		err = hello.Token.Verify(n.Network)
	}
	if err != nil {
		return wire.Problemf(wire.Denied, "%v", err)
	}
	return nil
}

// dismiss tells a connection why it ends. Closing at once could lose the message.
func dismiss(conn *transport.Conn, problem *wire.Problem) {
	defer time.AfterFunc(time.Second, func() { _ = conn.Close() }).Stop()
	conn.SetReadLimit(transport.DefaultReadLimit)
	if conn.Write(codec.Encode(&wire.Replies{{Body: problem}})) != nil {
		return
	}
	if _, err := conn.Read(); errors.Is(err, transport.ErrTooLarge) {
		time.Sleep(time.Second)
	}
}

func (n *node) servePeer(ctx context.Context, conn *transport.Conn, from wire.NodeID) error {
	conn.SetReadLimit(wire.MaxPeerFrame)
	n.links.heard(from)
	if from.Operator == n.self.Operator { // it may have just started, or be about to die
		n.reports.doubt(from.Index)
		defer n.reports.doubt(from.Index)
	}
	defer n.inbox.push(ctx, &n.inbox.peers, input{from: from}) // no envelope: the connection has ended
	for {
		frame, err := conn.Read()
		if err != nil {
			return nil // peers come and go
		}
		if from.Operator != n.self.Operator && n.clients.count() >= manyClients {
			conn.Prefer()
		}
		e := new(wire.Envelope)
		err = codec.Decode(frame, e)
		if err == nil {
			err = e.Check(n.Network, from.Operator)
		}
		if err != nil {
			return fmt.Errorf("it sent a bad message: %w", err)
		}
		for _, m := range e.Messages {
			if notice, ok := m.Body.(*wire.Notice); ok {
				n.cluster.onNotice(ctx, from, notice)
				n.onQuery(ctx, from, notice)
			}
		}
		if !n.inbox.push(ctx, &n.inbox.peers, input{from: from, envelope: e, bytes: int64(len(frame))}) {
			return nil
		}
	}
}
