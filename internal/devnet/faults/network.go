package faults

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/transport"
)

// retransmitAfter is Linux's least retransmission timeout. A program never sees
// a lost packet on TCP, only this wait.
const retransmitAfter = 200 * time.Millisecond

// Dial connects to a node of an operator, through the machine's network.
func (m *Machine) Dial(ctx context.Context, operator int, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if trips := m.RoundTripMS; operator < len(trips) && trips[operator] > 0 {
		conn, err = lengthen(conn, time.Duration(trips[operator]/2*float64(time.Millisecond)))
		if err != nil {
			return nil, err
		}
	}
	return &link{Conn: conn, machine: m}, nil
}

// Listener puts the connections that l accepts on the machine's network.
func (m *Machine) Listener(l net.Listener) net.Listener { return listener{l, m} }

type listener struct {
	net.Listener
	machine *Machine
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &link{Conn: conn, machine: l.machine}, nil
}

// NewFaulty implements transport.FaultyListener.
func (l listener) NewFaulty() transport.Faulty { return &link{machine: l.machine} }

// Loses implements transport.FaultyListener.
func (l listener) Loses() bool {
	c := l.machine.now()
	return c.Isolated || c.LossPercent > 0 && rand.Float64()*100 < c.LossPercent
}

// A link holds bytes back while its machine is cut off, and delivers them late
// afterwards, as TCP does. Neither end is told.
type link struct {
	net.Conn
	machine         *Machine
	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
	readAt, writeAt time.Time // when a lost packet is sent again; only a worker touches them
}

func (l *link) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if err := l.pass(&l.readBy); err != nil {
		_ = l.Close() // the stream would have a hole
		return 0, err
	}
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	if err := l.pass(&l.writeBy); err != nil {
		return 0, err
	}
	return l.Conn.Write(p)
}

// pass waits until a packet gets through.
func (l *link) pass(deadline *atomic.Pointer[time.Time]) error {
	for {
		switch c := l.machine.now(); {
		case c.Isolated:
			time.Sleep(pollEvery)
		case rand.Float64()*100 < c.LossPercent:
			time.Sleep(retransmitAfter)
		default:
			return nil
		}
		if l.closed.Load() {
			return net.ErrClosed
		}
		if by := deadline.Load(); by != nil && !by.IsZero() && time.Now().After(*by) {
			return os.ErrDeadlineExceeded
		}
	}
}

// Held implements transport.Faulty. It is pass for a caller that cannot wait.
func (l *link) Held(writing bool) bool {
	again := &l.readAt
	if writing {
		again = &l.writeAt
	}
	switch c := l.machine.now(); {
	case c.Isolated, !again.IsZero() && time.Now().Before(*again):
		return true
	case c.LossPercent > 0 && rand.Float64()*100 < c.LossPercent:
		*again = time.Now().Add(retransmitAfter)
		return true
	}
	return false
}

// SyscallConn lets a node poll the connection, as it does any other.
func (l *link) SyscallConn() (syscall.RawConn, error) { return l.Conn.(syscall.Conn).SyscallConn() }

func (l *link) Close() error {
	l.closed.Store(true)
	return l.Conn.Close()
}

func (l *link) SetDeadline(t time.Time) error {
	l.readBy.Store(&t)
	l.writeBy.Store(&t)
	return l.Conn.SetDeadline(t)
}

func (l *link) SetReadDeadline(t time.Time) error {
	l.readBy.Store(&t)
	return l.Conn.SetReadDeadline(t)
}

func (l *link) SetWriteDeadline(t time.Time) error {
	l.writeBy.Store(&t)
	return l.Conn.SetWriteDeadline(t)
}

// lengthen returns a connection to the same peer that is slower by delay, each way.
func lengthen(far net.Conn, delay time.Duration) (net.Conn, error) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, far.Close())
	}
	near, nearErr := connOf(pair[0])
	middle, middleErr := connOf(pair[1])
	if err := errors.Join(nearErr, middleErr); err != nil {
		return nil, errors.Join(err, far.Close())
	}
	go carry(far, middle, delay)
	go carry(middle, far, delay)
	return near, nil
}

func connOf(socket int) (net.Conn, error) {
	file := os.NewFile(uintptr(socket), "socket")
	defer func() { _ = file.Close() }() // the connection has a copy
	return net.FileConn(file)
}

func carry(to, from net.Conn, delay time.Duration) {
	type packet struct {
		arrives time.Time
		data    []byte
	}
	wire := make(chan packet, 1024)
	go func() {
		defer close(wire)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			wire <- packet{time.Now().Add(delay), bytes.Clone(buffer[:n])}
		}
	}()
	for p := range wire {
		time.Sleep(time.Until(p.arrives))
		if _, err := to.Write(p.data); err != nil {
			_ = from.Close() // which ends the reader, and so this loop
		}
	}
	_ = to.Close()
}
