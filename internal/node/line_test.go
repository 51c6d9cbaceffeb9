package node_test

import (
	"crypto/ed25519"
	"math"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// A line speaks the wire protocol itself, so that it can say what the client library never would.
type line struct {
	stream wire.Stream // if it poses as a node
	*rig
	conn      *transport.Conn
	deadline  *time.Timer // closes the connection, if one read or write outlasts the rig's patience
	challenge format.Challenge
	last      uint64
	unread    wire.Replies
}

func tlsKey(key format.Key) ed25519.PrivateKey {
	seed := key.Seed()
	return ed25519.NewKeyFromSeed(seed[:])
}

// dial connects to a node, showing self to TLS unless that is nil.
func (m *machine) dial(self ed25519.PrivateKey) (*line, error) {
	server := m.Key.Address()
	address := m.Listen
	if self == nil {
		address = m.door()
	}
	conn, err := transport.Dial(m.rig.Context(), address, server[:], self)
	if err != nil {
		return nil, err
	}
	return m.rig.lineOver(conn), nil
}

func (r *rig) lineOver(conn *transport.Conn) *line {
	conn.SetReadLimit(wire.MaxFrame)
	deadline := time.AfterFunc(rigPatience, func() { _ = conn.Close() })
	deadline.Stop()
	r.Cleanup(func() { deadline.Reset(0) })
	return &line{rig: r, conn: conn, deadline: deadline}
}

func (m *machine) greet(self ed25519.PrivateKey, hello wire.Hello) (l *line) {
	m.rig.Helper()
	m.rig.await("the node listens", func() bool {
		l, _ = m.dial(self)
		return l != nil
	})
	l.write(&hello)
	return l
}

func (r *rig) hello(token *format.Token, peer *wire.Peer) wire.Hello {
	hello := wire.Hello{Version: wire.ClientVersion, Network: r.net.ID, Token: token, Peer: peer}
	if peer != nil {
		hello.Version = wire.PeerVersion
	}
	return hello
}

func (m *machine) open() *line { return m.openWith(m.rig.token(math.MaxUint32)) }

func (m *machine) openWith(token *format.Token) (l *line) {
	m.rig.Helper()
	var answer codec.Value
	m.rig.await("the hello reaches a node", func() bool {
		l = m.greet(nil, m.rig.hello(token, nil))
		answer = l.next()
		return !hearsNoNode(answer)
	})
	l.challenge = as[*wire.Welcome](l.rig, answer).Challenge
	return l
}

// pose connects as a node of an operator, with its key.
func (m *machine) pose(id wire.NodeID) *line {
	return m.greet(tlsKey(m.rig.Keys[id.Operator]), m.rig.hello(nil, &wire.Peer{NodeID: id}))
}

func (l *line) write(frame codec.Value) {
	l.Helper()
	l.ok(l.tryWrite(frame))
}

// encode sends an envelope from loop 0 to loop 0.
func (l *line) encode(frame codec.Value) []byte {
	if e, ok := frame.(*wire.Envelope); ok {
		encoded, _ := l.stream.Frame(nil, wire.Route{}, e, wire.MaxPeerFrame)
		return encoded
	}
	return codec.Encode(frame)
}

func (l *line) tryWrite(frame codec.Value) error {
	l.deadline.Reset(rigPatience)
	defer l.deadline.Stop()
	return l.conn.Write(l.encode(frame))
}

func (l *line) request(credential *format.Credential, body codec.Value) wire.Request {
	l.last++
	return wire.Request{ID: l.last, Key: credential, Body: body}
}

func (l *line) next() codec.Value {
	l.Helper()
	return l.nextReply().Body
}

func (l *line) nextReply() wire.Reply {
	l.Helper()
	l.deadline.Reset(rigPatience)
	defer l.deadline.Stop()
	for len(l.unread) == 0 {
		frame, err := l.conn.Read()
		l.ok(err)
		l.ok(codec.Decode(frame, &l.unread))
	}
	reply := l.unread[0]
	l.unread = l.unread[1:]
	return reply
}

func (l *line) login(key format.Key) *format.Credential { return l.challenge.Answer(l.net, key) }

// call returns the first reply that comes after a request.
func (l *line) call(credential *format.Credential, body codec.Value) codec.Value {
	l.Helper()
	l.write(&wire.Requests{l.request(credential, body)})
	return l.next()
}

// The details of the two answers to a request that waited too long for admission, and so was never looked at.
const (
	saysBusy    = "this operator is busy"
	saysStalled = "this node is waiting for its disk"
)

func turnedAway(reply codec.Value) bool {
	problem, failed := reply.(*wire.Problem)
	return failed && (problem.Detail == saysBusy || problem.Detail == saysStalled)
}

// leastPatience is the shortest that a request waits for admission before it is told "busy".
const leastPatience = 200 * time.Millisecond

// insist repeats a call for as long as a slow machine could explain its failure. That never explains
// a "busy" that comes at once, unless the call has been kept waiting before.
func (l *line) insist(credential *format.Credential, body codec.Value) (reply codec.Value) {
	l.Helper()
	began := time.Now()
	l.await("the call is decided", func() bool {
		reply = l.call(credential, body)
		problem, failed := reply.(*wire.Problem)
		if failed && problem.Reason == wire.Overloaded && time.Since(began) < leastPatience {
			l.Fatalf("told %q with no wait", problem)
		}
		return !failed || problem.Reason > wire.NotReady && problem.RetryAfter() == 0
	})
	return reply
}

func (l *line) send(notes ...format.Note) codec.Value {
	l.Helper()
	return l.insist(nil, &wire.Send{Notes: notes})
}

var firstClaim = format.Claim{Counter: 1, Nonce: 1}

func (l *line) claim(key format.Key) *wire.Claimed {
	l.Helper()
	return as[*wire.Claimed](l.rig, l.insist(l.login(key), &wire.Claim{Claim: firstClaim}))
}

func (l *line) submit(key format.Key, t *format.Transition) codec.Value {
	l.Helper()
	return l.insist(l.login(key), &wire.Submit{Claim: firstClaim, Transition: t})
}

// awaitEnd returns once the node has closed the connection.
func (l *line) awaitEnd() {
	l.Helper()
	began := time.Now()
	l.deadline.Reset(rigPatience)
	frame, err := l.conn.Read()
	for err == nil && len(frame) == 1 { // a heartbeat
		frame, err = l.conn.Read()
	}
	if err == nil || time.Since(began) > rigPatience/2 {
		l.Fatalf("the connection went on: %x", frame)
	}
}

// transition returns a chain's first, which pays a note of each size.
func (r *rig) transition(key format.Key, to format.Key, sizes ...int) *format.Transition {
	return r.transitionAt(format.Header{Number: 1}, key, to, sizes...)
}

func (r *rig) transitionAt(header format.Header, key format.Key, to format.Key, sizes ...int) *format.Transition {
	header.Partition = key.Address()
	t := &format.Transition{Header: header}
	for i, size := range sizes {
		note := format.NewNote(to.Address(), time.Now(), t.Stamp(i))
		note.Sealed = make([]byte, size)
		note.Identify(r.net)
		t.Outputs = append(t.Outputs, note)
	}
	t.Sign(r.net, key)
	return t
}

func as[Reply codec.Value](r *rig, reply codec.Value) Reply {
	r.Helper()
	typed, ok := reply.(Reply)
	if !ok {
		r.Fatalf("got %T %.200v, want %T", reply, reply, typed)
	}
	return typed
}

func (r *rig) refused(reply codec.Value, reason wire.Reason, mention string) {
	r.Helper()
	if problem := as[*wire.Problem](r, reply); problem.Reason != reason || !strings.Contains(problem.Detail, mention) {
		r.Fatalf("got reason %d, %q; want reason %d, mentioning %q", problem.Reason, problem.Detail, reason, mention)
	}
}
