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
	for range 2 * cap(newTurns(nodeShare)) {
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

func TestSilentServersHoldNoTurnToCompute(t *testing.T) {
	s, silent := serve(t, listen(t), 1, func(c *Conn) { _, _ = c.Read() }), listen(t)
	t.Cleanup(func() { _ = silent.Close() })
	_, self := newKey(t)
	ended := make(chan error, 2*cap(newTurns(nodeShare)))
	for range cap(ended) {
		go func() {
			_, err := Dial(t.Context(), silent.Addr().String(), s.key, self)
			ended <- err
		}()
		c := try.Value(silent.Accept())
		t.Cleanup(func() { _ = c.Close() })
		try.Value(c.Read(make([]byte, 1))) // so the dial has had a turn
	}
	s.dial(t, self)
	if len(ended) > 0 {
		t.Errorf("a node's dial waited until another had ended with: %v", <-ended)
	}
}
