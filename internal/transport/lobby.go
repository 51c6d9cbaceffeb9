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

// LeastProgress is the bytes that a slow line must move in 10 s, for a transfer to get 10 s more.
const LeastProgress = 2 << 10

type seat struct {
	timeout *time.Timer
	over    bool // it has left, or been pushed out
}

// Enter admits c, and closes it unless leave is called in time.
func (l *Lobby) Enter(c io.Closer) (leave func()) { return l.enter(c, func() bool { return false }) }

// enter renews the time for as long as progresses says so, whenever it is up.
func (l *Lobby) enter(c io.Closer, progresses func() bool) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := new(seat)
	s.timeout = time.AfterFunc(handshakeTimeout, func() {
		l.mu.Lock()
		stays := !s.over && progresses()
		if stays {
			s.timeout.Reset(handshakeTimeout)
		}
		l.mu.Unlock()
		if !stays {
			_ = c.Close()
		}
	})
	if l.waiting.Len() >= l.Size {
		oldest := l.waiting.Remove(l.waiting.Front()).(*seat)
		oldest.over = true
		oldest.timeout.Reset(0)
	}
	place := l.waiting.PushBack(s)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
		s.over = true
		s.timeout.Stop()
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
