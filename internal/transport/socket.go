package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const gatherSize = 256 << 10

var gatherBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, gatherSize) }}

// socket lies under TLS. It gathers writes, since TLS would make a system call for
// every 16 KiB record of a long frame, and it lets a Worker take the reads and writes over.
type socket struct {
	net.Conn
	stream io.ReadWriter // the Conn, and then the worker's line

	owner sync.Mutex
	line  interface{ endSoon() } // once a worker has taken it over

	turn *turn // nil once the handshake is over

	records *recordEnds // nil unless a server's TLS lies on it
	cost    int         // of all that has been read
	most    int         // that the cost may reach, or 0

	mu       sync.Mutex // TLS also writes while it reads, to send alerts
	gathered *bufio.Writer
}

func newSocket(raw net.Conn) *socket {
	return &socket{Conn: raw, stream: raw}
}

func (s *socket) Close() error {
	s.owner.Lock()
	defer s.owner.Unlock()
	if l := s.line; l != nil {
		s.line = nil
		l.endSoon()
		return nil
	}
	return s.Conn.Close()
}

// withDescriptor lends use the system's name for a connection.
func withDescriptor(conn any, use func(fd int) error) error {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return errors.New("the connection is not a socket")
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	if failed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); failed != nil {
		return failed
	}
	return err
}

// turns has a place for each handshake that may compute at once. A burst of them
// would otherwise all be ready to run, and the node's own few goroutines would wait behind them.
type turns chan struct{}

func newTurns(share float64) turns {
	return make(turns, int(math.Ceil(share*float64(runtime.GOMAXPROCS(0)))))
}

func (t turns) take() { t <- struct{}{} }

// A turn is one handshake's use of the places.
type turn struct {
	turns  turns
	charge func(held time.Duration)
	began  time.Time
}

func (t *turn) take() {
	t.turns.take()
	t.began = time.Now()
}

func (t *turn) give() {
	t.charge(time.Since(t.began))
	<-t.turns
}

// takeTurns makes the socket's user hold the place that it has taken, except while it reads or writes, until done is called.
func (s *socket) takeTurns(places turns, charge func(held time.Duration)) (done func()) {
	t := &turn{turns: places, charge: charge, began: time.Now()}
	s.turn = t
	return func() {
		s.turn = nil
		t.give()
	}
}

// secure puts a server's TLS on a socket that has not been read yet.
func (s *socket) secure(config *tls.Config) *tls.Conn {
	s.records = new(recordEnds)
	return tls.Server(s, config)
}

func (s *socket) Read(p []byte) (int, error) {
	if s.most > 0 && s.cost > s.most {
		return 0, errCostly
	}
	if s.turn != nil {
		s.turn.give()
		defer s.turn.take()
	}
	n, err := s.stream.Read(p)
	s.cost += n
	if s.records != nil {
		s.cost += pieceCost * s.records.count(p[:n])
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.turn != nil {
		s.turn.give()
		defer s.turn.take()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered != nil {
		return s.gathered.Write(p)
	}
	return s.stream.Write(p)
}

// gather joins the writes made during fill into as few system calls as it can. Calls may nest.
func (s *socket) gather(fill func() error) error {
	s.mu.Lock()
	if s.gathered != nil {
		s.mu.Unlock()
		return fill()
	}
	w := gatherBuffers.Get().(*bufio.Writer)
	defer gatherBuffers.Put(w)
	w.Reset(s.stream)
	s.gathered = w
	s.mu.Unlock()

	err := fill()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = nil
	return cmp.Or(err, w.Flush())
}
