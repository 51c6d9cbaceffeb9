package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

var (
	errNotListening = errors.New("connection refused")
	errReset        = errors.New("connection reset")
	errDialTimeout  = errors.New("the dial timed out")
)

// A Process runs the client library's pool of operators, on the world's clock and network.
type Process struct {
	Key   format.Key
	Skew  time.Duration // of its clock
	Doors Doors         // unless that is nil, it makes sealed visits
	// Misdates is added to the time that a door shows, which nothing proves.
	Misdates time.Duration
	Uplink   Uplink

	MostSockets int // that it has held at once

	w       *World
	pool    *pool.Pool
	sockets []*socket
	held    int       // of them
	due     time.Time // of the pool's next Step
	killed  bool
}

// NewProcess returns a client process that prefers the operators in this order, or with none in a random one.
func (w *World) NewProcess(key format.Key, config pool.Config) *Process {
	p := &Process{Key: key, w: w}
	config.Network = w.Net
	if config.Operators == nil {
		config.Operators = w.Rand.Perm(w.Operators)
	}
	p.pool = pool.New(config, w.NewRand(), p.dial)
	return p
}

// NewRand returns a source of its own, drawn from the seed.
func (w *World) NewRand() *rand.Rand { return rand.New(rand.NewPCG(w.Rand.Uint64(), 4)) }

// Clock returns the time that the process reads.
func (p *Process) Clock() time.Time { return p.w.wallClock().Add(p.Skew) }

func (w *World) wallClock() time.Time { return time.UnixMilli(1e12).Add(w.Now) }

// Kill ends the process. What it has sent may still arrive.
func (p *Process) Kill() { p.killed = true }

// Later schedules a step that a Kill cancels.
func (p *Process) Later(d time.Duration, step func()) {
	p.w.After(d, func() {
		if !p.killed {
			step()
		}
	})
}

// Operators makes one call of the pool.
func (p *Process) Operators(call func(*pool.Pool)) {
	if p.killed {
		return
	}
	p.pool.Now = p.Clock()
	call(p.pool)
	due := p.pool.Step()
	if due.IsZero() || !p.due.IsZero() && !due.Before(p.due) {
		return
	}
	p.due = due
	p.Later(due.Sub(p.Clock()), func() {
		if p.due.Equal(due) {
			p.due = time.Time{}
			p.Operators(func(*pool.Pool) {})
		}
	})
}

// BreakLinks fails each of the process's connections: with a reset, or with silence that tells neither end.
func (p *Process) BreakLinks() {
	sockets := p.sockets
	p.sockets = nil
	for _, s := range sockets {
		s.fail()
	}
}

// A socket is a stream: it loses no single frame, but all from some point on.
type socket struct {
	*Process
	conn    *pool.Conn
	client  *Client
	node    *Node
	life    uint64     // of the node's process
	granted wire.Grant // last
	visit   *Visit     // nil over TLS
	unsent  []*upload
	open    bool
	dead    bool
}

// dial connects to the first of the operator's nodes that runs, from a random one on.
func (p *Process) dial(conn *pool.Conn) pool.Socket {
	w := p.w
	s := &socket{Process: p, conn: conn, client: w.NewClient(p.Key)}
	for i := range s.client.out {
		s.client.out[i].stream, s.client.in[i].stream = true, true
	}
	p.sockets = append(p.sockets, s)
	w.Sockets++
	p.held++
	p.MostSockets = max(p.MostSockets, p.held)
	first := w.Rand.IntN(w.Nodes)
	for i := range w.Nodes {
		if n := w.Node(conn.Operator, (first+i)%w.Nodes); n.Up() && s.node == nil {
			s.node, s.life = n, n.life
		}
	}
	if s.node == nil {
		s.closeAfter(w.Weather.Link.draw(w), errNotListening)
		return s
	}
	if m := s.node.machine; m != nil {
		m.sockets = append(m.sockets, s)
	}
	sealed := p.Doors != nil && conn.Visit
	p.Later(w.Weather.Link.draw(w), func() {
		s.tell(conn.Reached)
		if sealed {
			s.tell(s.knock)
		}
	})
	p.Later(conn.DialTime, func() {
		if !s.open {
			s.closeAfter(0, errDialTimeout)
		}
	})
	if !sealed {
		s.exchange(s.welcome)
	}
	return s
}

// welcome ends a handshake of TLS.
func (s *socket) welcome() {
	s.open = true
	if s.conn.OpenEarly() {
		s.conn.Heard(wire.Reply{Body: &wire.Welcome{}}, nil) // a simulated node turns no hello away
	} else {
		s.conn.Opened()
	}
}

// tell passes news to the pool, unless the stream has died.
func (s *socket) tell(news func()) {
	if !s.dead {
		s.Operators(func(*pool.Pool) { news() })
	}
}

func (s *socket) closeAfter(d time.Duration, cause error) {
	s.dead = true
	s.Later(d, func() { s.Operators(func(*pool.Pool) { s.conn.Closed(cause) }) })
}

func (s *socket) fail() {
	if s.w.Chance(0.7) {
		s.closeAfter(s.w.Weather.Link.draw(s.w), errReset)
	}
	s.dead = true
}

// carries reports whether the stream takes another frame.
func (s *socket) carries() bool {
	switch {
	case s.dead:
	case s.node.life != s.life:
		s.closeAfter(s.w.Weather.Link.draw(s.w), errReset)
	case s.w.Chance(s.w.Weather.Loss / 4): // the losses that TCP does not mend
		s.fail()
	}
	return !s.dead
}

// exchange is a round trip that the node answers outside its Core, unless it is paused or its disk is stuck.
func (s *socket) exchange(answered func()) {
	w, n := s.w, s.node
	var answer func()
	answer = func() {
		switch {
		case !s.carries():
		case n.Stuck():
			s.Later(20*time.Millisecond, answer)
		default:
			w.carry(&s.client.in[n.place], false, func() { s.tell(answered) })
		}
	}
	w.carry(&s.client.out[n.place], false, answer)
}

// Write implements pool.Socket.
func (s *socket) Write(id uint64, _ *format.Key, body codec.Value) {
	s.upload(wire.SizeOf(body), func() {
		if s.visit != nil {
			s.visit.send(id, body)
		} else {
			s.request(id, body)
		}
	})
}

func (s *socket) request(id uint64, body codec.Value) {
	hear := func(grant *wire.Grant, reply codec.Value) {
		if grant != nil && *grant != s.granted {
			s.granted = *grant
			s.conn.Heard(wire.Reply{Body: grant}, nil)
		}
		s.conn.Heard(wire.Reply{ID: id, Body: reply}, pool.CheckReply(s.w.Net, reply))
	}
	if _, ping := body.(*wire.Ping); ping && s.node.hardware == nil {
		s.exchange(func() { hear(nil, &wire.Pong{Voting: s.node.Voting()}) })
	} else if s.carries() {
		s.client.Call(s.node, body).hear = func(grant *wire.Grant, reply codec.Value) {
			s.tell(func() { hear(grant, reply) })
		}
	}
}

// Held implements pool.Socket. A simulated process is never short of CPU.
func (*socket) Held() time.Time { return time.Time{} }

// Close implements pool.Socket.
func (s *socket) Close() {
	s.dead = true
	s.w.Sockets--
	s.held--
	if s.node != nil && s.node.hardware != nil {
		s.w.carry(&s.client.out[s.node.place], false, func() { s.client.gone = true })
	}
}
