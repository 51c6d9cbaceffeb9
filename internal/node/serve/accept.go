package serve

import (
	"bytes"
	"context"
	"errors"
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

// Accept serves a new connection, of a client or of a peer, until it ends.
func (s *Server) Accept(ctx context.Context, conn *transport.Conn) {
	if key := conn.PeerKey(); key != nil && !s.isOperator(key) {
		return
	}
	deadline := time.AfterFunc(patience, func() { _ = conn.Close() })
	frame, err := conn.Read()
	if !deadline.Stop() || err != nil {
		return
	}
	var hello wire.Hello
	switch problem := s.greet(conn, frame, &hello); {
	case problem != nil:
		dismiss(conn, problem)
	case hello.Peer != nil:
		crowded := func() bool { return s.Connections() >= manyClients }
		if err := s.Peers.Serve(conn, hello.Peer, crowded); err != nil {
			s.Log.Warn("dropped a peer's connection", "operator", hello.Peer.Operator, "node", hello.Peer.Index, "error", err)
		}
	default:
		s.serveClient(ctx, conn, hello.Token)
	}
}

func (s *Server) isOperator(key []byte) bool {
	for _, operator := range s.Network.Operators {
		if bytes.Equal(key, operator.Key[:]) {
			return true
		}
	}
	return false
}

func (s *Server) greet(conn *transport.Conn, frame []byte, hello *wire.Hello) *wire.Problem {
	err := codec.Decode(frame, hello)
	switch operators := s.Network.Operators; {
	case hello.Version != format.Version:
		return wire.Problemf(wire.Invalid, "this node speaks version %d of the protocol, not %d", format.Version, hello.Version)
	case err != nil:
		return wire.Problemf(wire.Invalid, "the hello is malformed: %v", err)
	case hello.Network != s.Network.ID:
		return wire.Problemf(wire.Denied, "this node belongs to another network; check the network file")
	case hello.Peer != nil:
		if op := int(hello.Peer.Operator); op >= len(operators) || !bytes.Equal(conn.PeerKey(), operators[op].Key[:]) || hello.Peer.NodeID == s.Self {
			return wire.Problemf(wire.Denied, "a peer must hold its operator's key, and be another node")
		}
		return nil
	case hello.Token == nil:
		err = errors.New("a client needs an access token")
	default:
		err = s.verify(hello.Token)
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

// verify checks a token's signature once, however often its clients connect.
func (s *Server) verify(token *format.Token) error {
	if _, known := s.tokens.Get(*token); known {
		return nil
	}
	err := token.Verify(s.Network)
	if err == nil {
		s.tokens.Add(*token, struct{}{})
	}
	return err
}
