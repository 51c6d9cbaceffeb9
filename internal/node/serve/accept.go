package serve

import (
	"crypto/rand"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// patience is how long a connection may take over its hello, or over a large frame.
const patience = 10 * time.Second

// Accept serves a new connection, of a client or of a peer, until it ends.
func (s *Server) Accept(conn *transport.Conn) {
	proved := func() {}
	if key := conn.PeerKey(); key != nil && !s.Network.InOffice(format.Address(key)) { // anyone can make a key, and it has a peer's place
		proved = s.strangers.Enter(conn)
		defer proved()
	}
	deadline := time.AfterFunc(patience, func() { _ = conn.Close() })
	challenge := s.challenge(conn)
	frame, err := conn.Read()
	if !deadline.Stop() || err != nil {
		return
	}
	var hello wire.Hello
	switch tenure, problem := s.greet(conn, frame, &hello); {
	case conn.PeerKey() != nil && s.Network.OperatorOf(format.Address(conn.PeerKey())) < 0:
		// A key that never held a seat is owed no answer. It was heard out in case it brought its handover.
	case problem != nil:
		dismiss(conn, problem, s.Network.Handovers()...)
	case hello.Peer != nil:
		proved()
		st := s.stationOf(s.peersMet.Add(1))
		if err := s.Peers.Serve(st.Worker, &st.intake.Batch, &st.checks, conn, hello.Peer, tenure); err != nil {
			s.Log.Warn("dropped a peer's connection", "operator", hello.Peer.Operator, "node", hello.Peer.Index, "error", err)
		}
	default:
		proved()
		s.AwaitLists()
		s.serveClient(conn, hello.Token, challenge, tenure)
	}
}

// challenge returns a connection's own challenge, which a client can know before its hello is answered.
func (s *Server) challenge(conn *transport.Conn) format.Challenge {
	nonce, direct := conn.Binding()
	if !direct {
		_, _ = rand.Read(nonce[:]) // documented never to fail
	}
	challenge := format.Challenge{Operator: s.Self.Operator, Nonce: nonce}
	if conn.AsksChallenge() {
		_ = conn.Write(codec.Encode(&wire.Replies{{Body: &challenge}})) // if that fails, so does the next read
	}
	return challenge
}

// greet reads a hello. It returns the tenure that the connection rests on: that of the peer's key, or of the key behind the token.
func (s *Server) greet(conn *transport.Conn, frame []byte, hello *wire.Hello) (*format.Tenure, *wire.Problem) {
	err := codec.Decode(frame, hello)
	checkVersion := wire.CheckClientVersion
	if conn.PeerKey() != nil {
		checkVersion = wire.CheckPeerVersion
	}
	if problem := checkVersion(hello.Version); problem != nil { // first, since another version's hello may have other fields
		return nil, problem
	}
	switch {
	case err != nil:
		return nil, wire.Problemf(wire.Invalid, "the hello is malformed: %v", err)
	case hello.Network != s.Network.ID:
		return nil, wire.Problemf(wire.Denied, wire.OtherNetwork)
	case hello.Peer != nil:
		return s.seatOfPeer(conn, hello)
	case hello.Token == nil:
		return nil, wire.Problemf(wire.Denied, "a client needs an access token")
	}
	issuer, err := s.verify(hello.Token)
	if err != nil {
		return nil, wire.Problemf(wire.Denied, "%v", err)
	}
	return issuer, nil
}

// dismiss tells a connection why it ends. Closing at once could lose the message.
func dismiss(conn *transport.Conn, problem *wire.Problem, handovers ...format.Handover) {
	defer time.AfterFunc(time.Second, func() { _ = conn.Close() }).Stop()
	conn.SetReadLimit(transport.DefaultReadLimit)
	if conn.Write(wire.Dismissal(problem, handovers)) != nil {
		return
	}
	var err error
	for err == nil { // requests may have come behind the hello
		_, err = conn.Read()
	}
	if errors.Is(err, transport.ErrTooLarge) {
		time.Sleep(time.Second)
	}
}

// verify checks a token's signature once, however often its clients connect. It returns the tenure that the token lapses with.
func (s *Server) verify(token *format.Token) (*format.Tenure, error) {
	for {
		if issuer, known := s.tokens.Get(*token); known && issuer.Lasts.Err() == nil {
			return issuer, nil
		}
		generation := s.Network.Generation()
		if err := token.Verify(s.Network); err != nil {
			return nil, err
		}
		issuer := s.Network.Tenure(int(token.Operator))
		if int(issuer.Since) <= generation { // otherwise the seat changed hands just now, and either key may have signed
			s.tokens.Add(*token, issuer)
			return issuer, nil
		}
	}
}
