package front

import (
	"crypto/rand"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// Patience is how long a connection may take over its hello, or may stall in a large frame.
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
	g.check(codec.Decode(frame, &g.Hello))
	return g
}

// challenge returns a connection's own challenge, which a client can know before its hello is answered.
func (f *Front) challenge(conn *transport.Conn) format.Challenge {
	nonce, direct := conn.Binding()
	if !direct {
		_, _ = rand.Read(nonce[:]) // documented never to fail
	}
	return format.Challenge{Operator: f.operator, Nonce: nonce}
}

// check finds the problem with a hello, given any error in decoding it.
func (g *Greeting) check(err error) {
	checkVersion := wire.CheckClientVersion
	if g.conn.PeerKey() != nil {
		checkVersion = wire.CheckPeerVersion
	}
	switch problem := checkVersion(g.Version); {
	case problem != nil: // first, since another version's hello may have other fields
		g.Problem = problem
	case err != nil:
		g.Problem = wire.Problemf(wire.Invalid, "the hello is malformed: %v", err)
	case g.Network != g.front.network.ID:
		g.Problem = wire.Problemf(wire.Denied, wire.OtherNetwork)
	}
}

// Client returns the client that has said hello. If its hello or its token is no good, it dismisses it and returns nil.
func (g *Greeting) Client() *Caller {
	caller, problem := g.caller(nil, nil)
	if problem != nil {
		g.Dismiss(problem)
	}
	return caller
}

// caller checks a client's hello, and seats it. A sealed visit may have a login, or a pass in place of all signatures.
func (g *Greeting) caller(login *format.Credential, pass *door.Checked) (*Caller, *wire.Problem) {
	switch {
	case g.Problem != nil:
		return nil, g.Problem
	case g.Token == nil:
		return nil, wire.Problemf(wire.Denied, "a client needs an access token")
	case g.conn.PeerKey() != nil: // it has a peer's place, and can have no client's
		return nil, wire.Problemf(wire.Denied, "a client shows no certificate")
	}
	caller := &Caller{Token: g.Token, Challenge: g.challenge}
	if err := g.front.prove(caller, login, pass); err != nil {
		return nil, wire.Problemf(wire.Denied, "%v", err)
	}
	if caller.HoldsToken() && !g.conn.Seat(g.Token.Delegated()) { // a bound token counts only once its key is shown
		return nil, noPlace()
	}
	return caller, nil
}

// prove finds a caller's issuer, and its holder if it has a login or a pass.
func (f *Front) prove(caller *Caller, login *format.Credential, pass *door.Checked) (err error) {
	if seat := int(caller.Token.Operator); pass != nil && seat < len(f.network.Operators) {
		issuer := f.network.Tenure(seat)
		if door.TokenDigest(f.network, caller.Token, issuer) == pass.Token {
			caller.Issuer, caller.Holder = issuer, pass.Holder
			return nil
		}
	}
	caller.Issuer, err = f.Verify(caller.Token)
	switch {
	case err != nil:
		return err
	case pass != nil:
		return errors.New("the pass is for another access token")
	case login == nil:
		return nil
	case login.Custody != format.Custody{} || !caller.Challenge.Accepts(f.network, login):
		return errors.New("the hello's login does not answer this connection's challenge with an address's own key")
	}
	caller.Holder = login.Address
	return nil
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
