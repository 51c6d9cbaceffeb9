package front

import (
	"crypto/rand"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// Patience is how long a connection may take over its hello, or over a large frame.
const Patience = 10 * time.Second

// A Hello is a wire.Hello. A gateway's has neither a token nor a peer, and goes on with its appointment.
type Hello struct {
	wire.Hello
	Gateway *format.Appointment
}

// Code implements codec.Value.
func (h *Hello) Code(c *codec.Coder) {
	h.Hello.Code(c)
	if h.Token == nil && h.Peer == nil && (c.More() || h.Gateway != nil) {
		codec.Ref(c, &h.Gateway)
	}
}

// A Greeting is a new connection, and its first frame.
type Greeting struct {
	Hello
	Problem *wire.Problem // with the hello, whoever sent it

	front     *Front
	conn      *transport.Conn
	challenge format.Challenge
}

// Hear waits for a new connection's hello. It returns nil if none comes.
func (f *Front) Hear(conn *transport.Conn) *Greeting {
	deadline := time.AfterFunc(Patience, func() { _ = conn.Close() })
	g := &Greeting{front: f, conn: conn, challenge: f.challenge(conn)}
	frame, err := conn.Read()
	if !deadline.Stop() || err != nil {
		return nil
	}
	g.Problem = g.read(frame)
	return g
}

// challenge returns a connection's own challenge, which a client can know before its hello is answered.
func (f *Front) challenge(conn *transport.Conn) format.Challenge {
	nonce, direct := conn.Binding()
	if !direct {
		_, _ = rand.Read(nonce[:]) // documented never to fail
	}
	challenge := format.Challenge{Operator: f.operator, Nonce: nonce}
	if conn.AsksChallenge() {
		_ = conn.Write(codec.Encode(&wire.Replies{{Body: &challenge}})) // if that fails, so does the next read
	}
	return challenge
}

func (g *Greeting) read(frame []byte) *wire.Problem {
	err := codec.Decode(frame, &g.Hello)
	checkVersion := wire.CheckClientVersion
	if g.conn.PeerKey() != nil {
		checkVersion = wire.CheckPeerVersion
	}
	switch problem := checkVersion(g.Version); {
	case problem != nil: // first, since another version's hello may have other fields
		return problem
	case err != nil:
		return wire.Problemf(wire.Invalid, "the hello is malformed: %v", err)
	case g.Network != g.front.network.ID:
		return wire.Problemf(wire.Denied, wire.OtherNetwork)
	}
	return nil
}

// Client returns the client that has said hello. If its hello or its token is no good, it dismisses it and returns nil.
func (g *Greeting) Client() *Caller {
	problem := g.Problem
	if problem == nil && g.Token == nil {
		problem = wire.Problemf(wire.Denied, "a client needs an access token")
	}
	if problem == nil && g.conn.PeerKey() != nil { // it has a peer's place, and can have no client's
		problem = wire.Problemf(wire.Denied, "a client shows no certificate")
	}
	if problem != nil {
		g.Dismiss(problem)
		return nil
	}
	issuer, err := g.front.Verify(g.Token)
	if err != nil {
		g.Dismiss(wire.Problemf(wire.Denied, "%v", err))
		return nil
	}
	if !g.Token.Bound() && !g.conn.Seat() { // a bound token counts only once its key is shown
		g.Dismiss(noPlace())
		return nil
	}
	return &Caller{Token: g.Token, Issuer: issuer, Challenge: g.challenge}
}

func noPlace() *wire.Problem {
	return wire.Problemf(wire.Overloaded, "%v; try another", transport.ErrFull)
}

// Dismiss tells a connection why it ends. Closing at once could lose the message.
func (g *Greeting) Dismiss(problem *wire.Problem) {
	conn := g.conn
	defer time.AfterFunc(lastWords, func() { _ = conn.Close() }).Stop()
	if conn.Write(wire.Dismissal(problem, g.front.network.Handovers())) == nil {
		conn.Linger(lastWords) // requests may have come behind the hello
	}
}

// Verify checks a token's signature once, however often its clients connect. It returns the tenure that the token lapses with.
func (f *Front) Verify(token *format.Token) (*format.Tenure, error) {
	for {
		if issuer, known := f.tokens.Get(*token); known && issuer.Lasts.Err() == nil {
			return issuer, nil
		}
		generation := f.network.Generation()
		if err := token.Verify(f.network); err != nil {
			return nil, err
		}
		issuer := f.network.Tenure(int(token.Operator))
		if int(issuer.Since) <= generation { // otherwise the seat changed hands just now, and either key may have signed
			f.tokens.Add(*token, issuer)
			return issuer, nil
		}
	}
}
