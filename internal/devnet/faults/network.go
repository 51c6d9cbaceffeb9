package faults

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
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
		conn = lengthen(conn, time.Duration(trips[operator]/2*float64(time.Millisecond)))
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

// A link holds bytes back while its machine is cut off, and delivers them late
// afterwards, as TCP does. Neither end is told.
type link struct {
	net.Conn
	machine         *Machine
	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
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
func lengthen(far net.Conn, delay time.Duration) net.Conn {
	near, middle := net.Pipe()
	go carry(far, middle, delay)
	go carry(middle, far, delay)
	return near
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
