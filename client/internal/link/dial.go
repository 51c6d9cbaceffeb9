package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// dial starts connecting to a peer that is down, unless that has begun.
func (p *Pool) dial(peer *peer, now time.Time) {
	if peer.dialing.IsZero() && p.life.Err() == nil {
		peer.dialing = now
		go p.serve(peer)
	}
}

// serve is the whole life of one connection.
func (p *Pool) serve(peer *peer) {
	c, err := p.connect(peer)
	p.change(func() {
		now := time.Now()
		if err != nil {
			peer.fail(now, err)
		} else {
			if peer.failures > 0 { // it has just come back, and has catching up to do
				peer.shun(now, time.Second)
			}
			peer.conn, peer.heard, peer.used, peer.failures, peer.err = c, now, now, 0, nil
		}
		peer.dialing = time.Time{}
	})
	if err == nil {
		p.attend(peer, c)
	}
}

// attend serves an open connection until it ends.
func (p *Pool) attend(peer *peer, c *conn) {
	c.redirect = func(address string) { p.redirected(peer, c, address) }
	stop := context.AfterFunc(p.life, c.close)
	defer stop()
	go c.write(p.Network)
	err := c.read(func() { p.hear(peer, c) })
	c.close()
	p.change(func() {
		if peer.conn == c {
			peer.fail(time.Now(), err)
		}
	})
	c.abandon()
}

func (peer *peer) fail(now time.Time, err error) {
	peer.conn, peer.asked, peer.failed, peer.err = nil, time.Time{}, now, err
	peer.failures++
}

// hear records a sign of life.
func (p *Pool) hear(peer *peer, c *conn) {
	p.mu.Lock()
	now := time.Now()
	asked := peer.asked
	if peer.conn == c {
		if p.quiet(peer, now) { // after a freeze it has a backlog to work through
			peer.shun(now, min(now.Sub(asked), 2*time.Second))
			p.pace.observe(now.Sub(asked)) // and if it was only starved, the client was too hasty
		}
		peer.heard, peer.asked = now, time.Time{}
	}
	p.mu.Unlock()
	if !asked.IsZero() {
		p.change(func() {})
	}
}

// connect tries each of the operator's seeds once.
func (p *Pool) connect(peer *peer) (c *conn, err error) {
	seeds := p.Network.Operators[peer.operator].Seeds
	err = errors.New("the network file lists no seeds for it")
	for range seeds {
		p.mu.Lock()
		peer.seed++
		address := seeds[peer.seed%len(seeds)]
		p.mu.Unlock()
		c, err = p.connectTo(peer.operator, address)
		if err == nil {
			break
		}
	}
	return c, err
}

func (p *Pool) connectTo(operator int, address string) (*conn, error) {
	p.mu.Lock()
	ctx, cancel := context.WithTimeout(p.life, p.seedPatience(operator))
	p.mu.Unlock()
	defer cancel()
	connect := func(ctx context.Context) (net.Conn, error) {
		if p.Dial != nil {
			return p.Dial(ctx, operator, address)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	socket, err := transport.DialWith(ctx, connect, address, p.Network.Operators[operator].Key[:], nil)
	if err != nil {
		return nil, err
	}
	c := newConn(socket)
	stop := context.AfterFunc(ctx, c.close)
	c.challenge, err = p.greet(socket, operator)
	if !stop() {
		err = fmt.Errorf("greet %s: %w", address, ctx.Err())
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (p *Pool) greet(socket *transport.Conn, operator int) (format.Challenge, error) {
	socket.SetReadLimit(wire.MaxFrame)
	if err := socket.Write(codec.Encode(&wire.Hello{Version: format.Version, Network: p.Network.ID, Token: &p.Token})); err != nil {
		return format.Challenge{}, err
	}
	replies, err := readReplies(socket)
	if err != nil {
		return format.Challenge{}, err
	}
	for _, reply := range replies {
		if problem, ok := reply.Body.(*wire.Problem); ok {
			return format.Challenge{}, problem
		}
		if welcome, ok := reply.Body.(*wire.Welcome); ok && int(welcome.Challenge.Operator) == operator {
			return welcome.Challenge, socket.Write(codec.Encode(&wire.Requests{{ID: wire.Steerable, Body: &wire.Ping{}}}))
		}
	}
	return format.Challenge{}, errors.New("the node sent no welcome in its operator's name")
}
