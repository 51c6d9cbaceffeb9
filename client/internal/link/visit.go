package link

import (
	"context"
	"errors"
	"net"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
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
	greeted bool

	patience  time.Duration        // with a silence
	datagrams *transport.Datagrams // nil over TCP
}

func (v *visit) way() way {
	if v.datagrams != nil {
		return overUDP
	}
	return overTCP
}

// knock makes the connection a sealed visit. It asks for the card even if it has that, since a write that went
// to a node which is frozen or has restarted could never be refused.
func (c *conn) knock(ctx context.Context, address string, first way) error {
	p, operator, began := c.pool, c.state.Operator, time.Now()
	v := &visit{address: address, known: p.doors.at(operator, address), pass: p.passName()}
	raw, shown, err := c.reachDoor(ctx, v, first)
	if err != nil {
		return err
	}
	raw, c.holder = c.reached(raw), p.Network.Tenure(operator)
	c.visit, v.patience = v, silentWay+time.Since(began)
	if shown == nil {
		shown, err = v.askCard(ctx, raw, v.known.Key(c.holder, time.Now()))
	}
	if err == nil && v.known.See(shown, p.Network, operator, c.holder, time.Now()) != nil {
		err = errNoDoor
	}
	if err == nil {
		v.guest, v.passed, err = v.known.Knock(v.pass, time.Now())
	}
	if err != nil {
		_ = raw.Close()
		return err
	}
	p.doors.learn(operator, address, v.known)
	if v.datagrams != nil {
		p.doors.hold(v.datagrams)
	}
	c.socket = transport.Knock(raw, v.guest)
	return nil
}

func (v *visit) askCard(ctx context.Context, raw net.Conn, known door.ID) (*door.Shown, error) {
	ctx, cancel := context.WithTimeout(ctx, v.patience)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	shown, err := transport.AskCard(raw, known)
	if !stop() {
		return nil, errSilentWay
	}
	if err != nil && !errors.Is(err, door.ErrBusy) {
		return nil, errNoDoor
	}
	return shown, err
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
	return nil
}
