package testnet

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"noterelay.example/noterelay/internal/transport"
)

// A gate holds up an operator's connections while it is frozen.
type gate struct {
	frozen atomic.Pointer[chan struct{}] // closes at the thaw
}

func (g *gate) thaw() {
	if thawed := g.frozen.Swap(nil); thawed != nil {
		close(*thawed)
	}
}

func (g *gate) guard(c net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &gatedConn{Conn: c, gate: g, closed: make(chan struct{})}, nil
}

type gatedListener struct {
	net.Listener
	gate *gate
}

func (l gatedListener) Accept() (net.Conn, error) { return l.gate.guard(l.Listener.Accept()) }

// NewFaulty implements transport.FaultyListener.
func (l gatedListener) NewFaulty() transport.Faulty { return &gatedConn{gate: l.gate} }

// Loses implements transport.FaultyListener.
func (l gatedListener) Loses() bool { return l.gate.frozen.Load() != nil }

type gatedConn struct {
	net.Conn
	gate   *gate
	once   sync.Once
	closed chan struct{}
}

func (c *gatedConn) pass() error {
	if thawed := c.gate.frozen.Load(); thawed != nil {
		select {
		case <-*thawed:
		case <-c.closed:
			return net.ErrClosed
		}
	}
	return nil
}

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if closed := c.pass(); closed != nil {
		return 0, closed
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (int, error) {
	if err := c.pass(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// Held implements transport.Faulty.
func (c *gatedConn) Held(bool) bool { return c.gate.frozen.Load() != nil }

func (c *gatedConn) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *gatedConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
