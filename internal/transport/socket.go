package transport

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const gatherSize = 256 << 10

var gatherBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, gatherSize) }}

// socket lies under TLS, which would otherwise make a system call for every
// 16 KiB record of a long frame.
type socket struct {
	net.Conn
	closed  chan struct{}
	closing sync.Once

	// These belong to the reader.
	eager   bool
	ready   bool   // a poll has shown that the next Read will not wait
	peeking bool   // Read fails at once
	aside   func() // is called before a Read that may wait

	turns turns // nil once the handshake is over

	mu       sync.Mutex // TLS also writes while it reads, to send alerts
	gathered *bufio.Writer
}

func newSocket(raw net.Conn) *socket { return &socket{Conn: raw, closed: make(chan struct{})} }

func (s *socket) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

func (s *socket) stepAside() {
	if s.aside != nil {
		s.aside()
	}
}

// turns has a place for each handshake that may compute at once. A burst of them
// would otherwise all be ready to run, and the node's own few goroutines would wait behind them.
type turns chan struct{}

func (t turns) take() { t <- struct{}{} }
func (t turns) give() { <-t }

// takeTurns makes the socket's user hold a place, except while it reads or writes, until done is called.
func (s *socket) takeTurns(t turns) (done func()) {
	t.take()
	s.turns = t
	return func() {
		s.turns = nil
		t.give()
	}
}

func (s *socket) Write(p []byte) (int, error) {
	if s.turns != nil {
		s.turns.give()
		defer s.turns.take()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered != nil {
		return s.gathered.Write(p)
	}
	return s.Conn.Write(p)
}

// gather joins the writes made during fill into as few system calls as it can.
func (s *socket) gather(fill func() error) error {
	w := gatherBuffers.Get().(*bufio.Writer)
	defer gatherBuffers.Put(w)
	w.Reset(s.Conn)
	s.mu.Lock()
	s.gathered = w
	s.mu.Unlock()

	err := fill()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = nil
	return cmp.Or(err, w.Flush())
}

const (
	lookEvery = 2 * time.Millisecond
	looks     = 8 // after the last data, so that a quiet connection costs nothing
)

func (s *socket) Read(p []byte) (int, error) {
	if s.turns != nil {
		s.turns.give()
		defer s.turns.take()
	}
	if s.peeking {
		return 0, os.ErrDeadlineExceeded // which TLS survives
	}
	if !s.ready {
		s.stepAside()
	}
	s.ready = false
	for left := looks; s.eager && left >= 0; left-- {
		var deadline time.Time
		if left > 0 {
			deadline = time.Now().Add(lookEvery)
		}
		if err := s.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
		if n, err := s.Conn.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	return s.Conn.Read(p)
}
