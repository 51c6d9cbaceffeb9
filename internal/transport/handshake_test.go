//go:build linux

package transport

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

// readsCounted is a listener that counts the reads on its connections.
type readsCounted struct {
	net.Listener
	reads *atomic.Int32
}

type countedConn struct {
	*net.TCPConn
	reads *atomic.Int32
}

func (l readsCounted) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countedConn{c.(*net.TCPConn), l.reads}, nil
}

func (c countedConn) Read(p []byte) (int, error) {
	c.reads.Add(1)
	return c.TCPConn.Read(p)
}

func TestADialerThatHasGivenUpCostsNoHandshake(t *testing.T) {
	l := readsCounted{listen(t), new(atomic.Int32)}
	const dialers = 100
	for range dialers {
		c, err := net.Dial("tcp", l.Addr().String())
		try.OK(t, err)
		try.OK(t, c.Close())
	}
	serve(t, l, 1, func(c *Conn) { _, _ = c.Read() }).dial(t, nil)
	if reads := l.reads.Load(); reads >= dialers/2 {
		t.Errorf("the server made %d reads", reads)
	}
}

func TestSilentDialersHoldNoTurnToCompute(t *testing.T) {
	s := serve(t, listen(t), 1, func(c *Conn) { _, _ = c.Read() })
	var silent []net.Conn
	for range 2 * mostComputing {
		c, err := net.Dial("tcp", s.addr)
		try.OK(t, err)
		t.Cleanup(func() { _ = c.Close() })
		silent = append(silent, c)
	}
	s.dial(t, nil)
	try.OK(t, silent[0].SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := silent[0].Read(make([]byte, 1))
	wantError(t, err, os.ErrDeadlineExceeded) // so the dial did not have to wait for its end
}
