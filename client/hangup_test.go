package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A hangUp is a connection whose other end closes just after it has answered:
// a write fails while the answer still waits to be read.
type hangUp struct {
	net.Conn
	armed, answered, closed atomic.Bool
	failing                 sync.Once
	failed                  chan struct{}
}

func (c *hangUp) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.armed.Load() {
		c.answered.Store(true)
		<-c.failed
		time.Sleep(20 * time.Millisecond) // for a writer that would close at once
	}
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *hangUp) Write(p []byte) (int, error) {
	if c.answered.Load() {
		c.failing.Do(func() { close(c.failed) })
		return 0, syscall.EPIPE
	}
	return c.Conn.Write(p)
}

func (c *hangUp) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func TestAReceiptOutlivesAFailedWrite(t *testing.T) {
	w, bob := newWorld(t), client.GenerateKey()
	w.send(usd(bob, 1)) // so that the operators are in touch
	conn, dials := &hangUp{failed: make(chan struct{})}, atomic.Int32{}
	c := w.connect(client.Options{Timeout: 5 * time.Second, Dial: func(_ context.Context, _ int, address string) (_ net.Conn, err error) {
		if dials.Add(1) > 1 {
			return nil, syscall.ECONNREFUSED
		}
		conn.Conn, err = net.Dial("tcp", address)
		return conn, err
	}}, 0)
	note := func() client.Note { return try.Value(client.Seal(w.Network, bob, usd(bob, 1))) }
	expect(t, c.SendNotes(t.Context(), note())[0], client.Saved)

	conn.armed.Store(true)
	first := make(chan client.Result)
	go func() { first <- c.SendNotes(t.Context(), note())[0] }()
	w.eventually("an answer", conn.answered.Load)
	go c.SendNotes(t.Context(), note())
	expect(t, <-first, client.Saved)
}
