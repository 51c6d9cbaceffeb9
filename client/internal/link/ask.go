package link

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/datagram"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/transport"
)

// bulkBytes is what a visit may carry in datagrams, whose window is small, before its client moves to TLS.
const bulkBytes = 256 << 10

// reachDoor opens a visit's connection. If that is over UDP, the door has shown its card.
func (c *conn) reachDoor(ctx context.Context, v *visit, first way) (net.Conn, *door.Shown, error) {
	p, operator := c.pool, c.state.Operator
	var dialled time.Time
	dialTCP := func(ctx context.Context) (net.Conn, error) {
		dialled = time.Now()
		return p.hooks.Dial(c.reach.begin(ctx, true), operator, v.address)
	}
	var plan plan
	if first == overUDP && p.hooks.DialUDP != nil {
		p.doors.withPaths(func(k *paths) { plan = k.plan(operator, time.Now()) })
	}
	if plan.probe {
		go p.probe(operator, v.address)
	}
	if plan.headStart == 0 {
		raw, err := dialTCP(ctx)
		return raw, nil, err
	}

	known := v.known.Key(p.Network.Tenure(operator), time.Now())
	asked, err := p.ask(ctx, operator, v.address, known, plan.full, c.state.OnlyReads)
	if err != nil {
		raw, err := dialTCP(ctx)
		return raw, nil, err
	}
	c.reach.ask(asked)
	raw, shown, err := race(ctx, asked, plan.headStart, dialTCP)
	switch {
	case errors.Is(err, door.ErrBusy):
		p.carriedByUDP(operator)
	case shown != nil && !c.heed(asked.Outlook()):
		p.carriedByUDP(operator)
		return nil, nil, errors.Join(context.Canceled, asked.Close())
	case shown != nil:
		v.datagrams = asked
		p.doors.withPaths(func(k *paths) { k.begun = true })
	case err == nil:
		p.doors.withPaths(func(k *paths) { k.lostToTCP(operator, plan) })
		p.With(func(*pool.Pool) { c.state.BeganAgain(time.Since(dialled)) })
	}
	return raw, shown, err
}

// heed reports whether the visit goes on. If not, the pool has ended the dial.
func (c *conn) heed(told transport.Outlook) (goesOn bool) {
	c.pool.With(func(*pool.Pool) {
		c.state.Told(told.Usual)
		goesOn = !told.Unready || !c.state.PassOver()
	})
	return goesOn
}

func (p *Pool) ask(ctx context.Context, operator int, address string, known door.ID,
	full, onlyReads bool) (*transport.Datagrams, error) {
	socket, err := p.hooks.DialUDP(ctx, operator, address)
	if err != nil {
		return nil, err
	}
	asked := transport.NewDatagrams(socket)
	if err := asked.Ask(known, full, onlyReads); err != nil {
		return nil, errors.Join(err, asked.Close())
	}
	return asked, nil
}

// race waits for the answer to an ask. Once that fails or has had its head start, it dials TCP too, and takes either.
func race(ctx context.Context, asked *transport.Datagrams, headStart time.Duration,
	dialTCP func(context.Context) (net.Conn, error)) (net.Conn, *door.Shown, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = asked.Close() })
	defer stop()
	var tcp struct {
		net.Conn
		err error
	}
	var decided atomic.Bool
	dialled := make(chan struct{})
	late := time.AfterFunc(headStart, func() {
		defer close(dialled)
		tcp.Conn, tcp.err = dialTCP(ctx)
		if !hasInput(asked) && !decided.Swap(true) { // an answer that this process has yet to read came first
			_ = asked.Close()
		}
	})
	shown, err := asked.Shown()
	answered := (err == nil || errors.Is(err, door.ErrBusy)) && !decided.Swap(true)
	if !answered || err != nil {
		_ = asked.Close()
	}
	switch began := !late.Stop(); {
	case answered && began:
		stop()
		cancel()
		<-dialled
		if tcp.err == nil {
			_ = tcp.Close()
		}
		return asked, shown, err
	case answered:
		return asked, shown, err
	case began:
		<-dialled
	case ctx.Err() != nil:
		tcp.err = ctx.Err()
	default:
		tcp.Conn, tcp.err = dialTCP(ctx)
	}
	return tcp.Conn, nil, tcp.err
}

func (p *Pool) carriedByUDP(operator int) { p.doors.withPaths(func(k *paths) { k.carried(operator) }) }

// probe has the next visit use UDP, if an ask is answered.
func (p *Pool) probe(operator int, address string) {
	ctx, cancel := context.WithTimeout(p.life, datagram.WalletQuiet)
	defer cancel()
	asked, err := p.ask(ctx, operator, address, door.ID{}, true, true)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = asked.Close() })
	if _, err := asked.Shown(); err == nil || errors.Is(err, door.ErrBusy) {
		p.carriedByUDP(operator)
	}
}

// retireIfBulky moves a client to TLS once its visit in datagrams has carried much. It runs under the pool's lock.
func (c *conn) retireIfBulky() {
	if v := c.visit; v != nil && v.datagrams != nil && c.line.carried.Load() > bulkBytes {
		c.pool.leave(overTCP)
		c.state.Retire(v.address)
	}
}

// leaveDatagrams follows the end of a visit over UDP.
func (c *conn) leaveDatagrams(why error) {
	p, v := c.pool, c.visit
	_ = v.datagrams.Close()
	p.doors.letGo(v.datagrams)
	if errors.Is(why, transport.ErrQuiet) {
		p.With(func(*pool.Pool) { c.state.CloseIfUnused() })
	}
}
