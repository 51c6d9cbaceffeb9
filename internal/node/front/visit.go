package front

import (
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// Visits is what a process does with the sealed visits of one counter. Its functions run on that counter's goroutine.
type Visits struct {
	Door *transport.Door
	// Holds reports whether hellos should wait unread for now.
	Holds func() bool
	// Place returns what begins the session of a client whose hello is good, or why it gets none.
	Place func() (open func(*Conn) Session, _ *wire.Problem)
}

// Reception has the counter's worker hear the hellos of sealed visits itself.
func (k *Counter) Reception(visits Visits) transport.Reception {
	return transport.Reception{Worker: k.Worker, Greet: func(conn *transport.Conn, host *door.Host) transport.Handler {
		conn.LendFrames()
		return &visitor{&visits, k, conn, host}
	}}
}

// A visitor is a sealed visit before its hello. It is a transport.Handler.
type visitor struct {
	*Visits
	counter *Counter
	conn    *transport.Conn
	host    *door.Host
}

func (*visitor) Begin()   {}
func (*visitor) End()     {}
func (*visitor) Drained() {}

func (v *visitor) Room(int, bool) bool { return !v.Holds() }

func (v *visitor) Refuse(tooLarge error) { v.dismiss(wire.Problemf(wire.Invalid, "%v", tooLarge)) }

func (v *visitor) Take(frame []byte) {
	f := v.counter.front
	g := Greeting{front: f, conn: v.conn, challenge: format.Challenge{Operator: f.operator, Nonce: v.host.Challenge()}}
	var hello door.Hello
	err := codec.Decode(frame, &hello)
	g.Hello.Hello = hello.Hello
	g.check(err)
	caller, problem := g.caller(hello.Login, v.host.Passed())
	var open func(*Conn) Session
	if problem == nil {
		open, problem = v.Place()
	}
	if problem != nil {
		v.dismiss(problem)
		return
	}
	caller.Sealed = true
	checked := v.host.Passed()
	if checked == nil && caller.Holder != (format.Address{}) {
		checked = &door.Checked{Token: door.TokenDigest(f.network, caller.Token, caller.Issuer), Holder: caller.Holder}
	}
	c := v.counter.newConn(v.conn, caller, open)
	c.greeting = v.host.Greet(checked, v.Door.Now())
	if !v.host.Asked() { // the wallet turns to another operator unless it hears a sign of life soon
		_ = errors.Join(c.greet(), v.conn.Flush()) // if that fails, so does the next read
	}
	v.conn.Hand(c)
}

// dismiss comes before any request is taken, and under the visit's key. So the wallet knows that none was.
func (v *visitor) dismiss(why *wire.Problem) {
	_ = v.conn.Gather(func() error { // if that fails, so does the next read
		_ = v.conn.Write(codec.Encode(v.host.Greet(nil, v.Door.Now())))
		return v.conn.Write(wire.Dismissal(why, v.counter.front.network.Handovers()))
	})
	v.conn.Skip()
	v.conn.SaidAll()
	v.conn.Unseat()
	time.AfterFunc(lastWords, func() { _ = v.conn.Close() })
}

// greet writes a visit's first frame ahead of the next.
func (c *Conn) greet() (err error) {
	greeting := c.greeting
	c.greeting = nil
	codec.Borrow(greeting.Code, func(frame []byte) { err = c.conn.WriteAhead(frame) })
	return err
}

// send writes a frame, after the greeting if that has waited for one.
func (c *Conn) send(frame []byte) error {
	if c.greeting == nil {
		return c.conn.Write(frame)
	}
	return errors.Join(c.greet(), c.conn.Write(frame))
}
