package link

import (
	"context"
	"errors"
	"net"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// errNoDoor ends a dial whose node shows no card that holds. Over TLS it can say why: it may be of
// another version, or have its seat by a handover that the client has yet to hear of.
var errNoDoor = errors.New("the node shows no card that holds")

// A visit is what a sealed connection has beyond one over TLS.
type visit struct {
	address string
	known   door.Known
	guest   *door.Guest
	pass    format.Hash // names the token and the key that a pass is for
	passed  bool        // it has shown one
	asked   bool        // for the card, so the node has given a sign of life
	greeted bool

	datagrams *transport.Datagrams // nil over TCP
}

// knock makes the connection a sealed visit. If the wallet knows the door, it sends nothing yet.
func (c *conn) knock(ctx context.Context, address string) error {
	p, operator := c.pool, c.state.Operator
	v := &visit{address: address, known: p.doors.at(operator, address), pass: p.passName()}
	raw, shown, err := c.reachDoor(ctx, v)
	if err != nil {
		return err
	}
	raw, c.holder = c.reached(raw), p.Network.Tenure(operator)
	if shown == nil && !v.known.Trusted(c.holder, time.Now()) {
		shown, err = askCard(ctx, raw)
	}
	v.asked = shown != nil
	if v.asked && v.known.See(shown, p.Network, operator, c.holder, time.Now()) != nil {
		err = errNoDoor
	}
	if err == nil {
		v.guest, v.passed, err = v.known.Knock(v.pass, time.Now())
	}
	if err != nil {
		_ = raw.Close()
		return err
	}
	missed := v.known // until the greeting comes, which may be never
	missed.Doubt()
	p.doors.learn(operator, address, missed)
	if v.datagrams != nil {
		p.doors.hold(v.datagrams)
	}
	c.visit, c.socket = v, transport.Knock(raw, v.guest)
	return nil
}

func askCard(ctx context.Context, raw net.Conn) (*door.Shown, error) {
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	shown, err := transport.AskCard(raw)
	if !stop() {
		return nil, ctx.Err()
	}
	if err != nil && !errors.Is(err, door.ErrBusy) {
		return nil, errNoDoor
	}
	return shown, err
}

// takeBusy follows a door's word that it has no time. If that is proved, the wallet knew the door rightly.
func (c *conn) takeBusy(err error) {
	declined := errors.Is(err, door.ErrDeclined)
	if declined {
		c.pool.doors.learn(c.state.Operator, c.visit.address, c.visit.known)
	}
	c.pool.With(func(*pool.Pool) { c.state.TurnedAway(wire.Busy(0, err.Error()), declined) })
}

func (p *Pool) passName() format.Hash {
	holder := p.access.Holder.Address()
	return p.Network.Digest("pass for", func(c *codec.Coder) {
		p.access.Token.Code(c)
		holder.Code(c)
	})
}

// login returns the credential for a visit's hello, or nil if its pass stands in.
func (c *conn) login() *format.Credential {
	if c.visit.passed {
		return nil
	}
	return c.challenge.Answer(c.pool.Network, *c.pool.access.Holder)
}

// shownAlready reports whether the connection's hello has shown this key.
func (c *conn) shownAlready(key *format.Key) bool {
	return c.visit != nil && key.Address() == c.pool.access.Holder.Address() && key.Custody() == format.Custody{}
}

// hearGreeting reads a visit's first frame. That is the first proof of who is at the other end.
func (c *conn) hearGreeting() error {
	p, v, greeting := c.pool, c.visit, new(door.Greeting)
	frame, err := c.socket.Read()
	if err == nil {
		err = codec.Decode(frame, greeting)
	}
	if err != nil {
		return err
	}
	v.greeted = true
	v.known.Greeted(greeting, v.guest, v.pass, p.Network, c.holder, time.Now())
	p.doors.learn(c.state.Operator, v.address, v.known)
	if v.datagrams != nil {
		p.carriedByUDP(c.state.Operator)
	}
	if !v.asked {
		p.With(func(*pool.Pool) { c.state.Greeted() })
	}
	return nil
}
