package transport

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

// A stuttering connection times out as often as a reader allows, and then gives a few bytes.
type stuttering struct {
	net.Conn
	deadline bool
	timeouts *atomic.Int64
}

func (c *stuttering) SetReadDeadline(t time.Time) error {
	c.deadline = !t.IsZero()
	return nil
}

func (c *stuttering) Read(p []byte) (int, error) {
	if c.deadline {
		c.timeouts.Add(1)
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p[:min(len(p), 100)])
}

type stutteringListener struct {
	net.Listener
	timeouts atomic.Int64
}

func (l *stutteringListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &stuttering{Conn: c, timeouts: &l.timeouts}, err
}

func TestAPreferredConnectionHidesItsTimeoutsFromTLS(t *testing.T) {
	l, ended := &stutteringListener{Listener: listen(t)}, make(chan error, 1)
	c := serve(t, l, 1, func(c *Conn) {
		c.SetReadLimit(1 << 20)
		c.Prefer()
		frame, err := c.Read()
		for ; err == nil && c.Write(frame) == nil; frame, err = c.Read() {
		}
		ended <- err
	}).dial(t, nil)
	c.SetReadLimit(1 << 20)
	for _, size := range []int{1, 3 * recordSize, 500} {
		frame := bytes.Repeat([]byte{byte(size)}, size)
		try.OK(t, c.Write(frame))
		echo, err := c.Read()
		try.OK(t, err)
		if !bytes.Equal(echo, frame) {
			t.Fatalf("a frame of %d bytes changed", size)
		}
	}
	try.OK(t, c.Close())
	if err := <-ended; err == nil || errors.Is(err, os.ErrDeadlineExceeded) || l.timeouts.Load() < looks {
		t.Errorf("the reader ended with %v, after %d timeouts", err, l.timeouts.Load())
	}
}
