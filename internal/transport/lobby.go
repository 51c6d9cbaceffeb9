package transport

import (
	"container/list"
	"errors"
	"io"
	"sync"
	"time"
)

// maxUpgradeBytes bounds the HTTP request that opens a connection.
const maxUpgradeBytes = 8 << 10

// A Lobby bounds the number and the time of unfinished handshakes. When it is
// full the oldest goes, so silent sockets cannot keep a prompt dialer out.
type Lobby struct {
	Size    int
	mu      sync.Mutex
	waiting list.List
}

// Enter admits c, and closes it unless leave is called in time.
func (l *Lobby) Enter(c io.Closer) (leave func()) {
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = c.Close() })
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= l.Size {
		l.waiting.Remove(l.waiting.Front()).(*time.Timer).Reset(0)
	}
	seat := l.waiting.PushBack(timeout)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(seat)
		timeout.Stop()
	}
}

// cappedStream fails reads past a total, which the upgrader does not do itself.
type cappedStream struct {
	io.ReadWriter
	left int
}

func (c *cappedStream) Read(p []byte) (int, error) {
	if c.left <= 0 {
		return 0, errors.New("upgrade request is too long")
	}
	n, err := c.ReadWriter.Read(p)
	c.left -= n
	return n, err
}
