package transport

import (
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pollBatch    = 64
	blockedAfter = 2 * time.Millisecond
)

// A poller reads the frames of many connections on one goroutine. With a goroutine at work
// for each, every burst would put hundreds of them in line ahead of the node's own few,
// and the collector would walk and shrink all their stacks.
//
// A step that is about to wait, or takes long, keeps the goroutine, and a new one polls on.
type poller struct {
	epoll *os.File
	raw   syscall.RawConn
	begin sync.Once
	stuck *time.Timer

	mu      sync.Mutex
	seats   map[int32]*polled
	last    int32
	serving *polled // by the goroutine that polls
}

// polled is a connection in Conn.Serve.
type polled struct {
	id   int32
	conn *Conn
	raw  syscall.RawConn
	step func() bool

	running sync.Mutex
	ended   bool
	over    chan struct{}
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, true) // so that Go's own poller does the waiting
	p := &poller{epoll: os.NewFile(uintptr(fd), "epoll"), seats: map[int32]*polled{}}
	if err == nil {
		p.raw, err = p.epoll.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() { _ = p.epoll.Close() }

func (p *poller) serve(c *Conn, raw syscall.RawConn, step func() bool) {
	p.begin.Do(func() {
		p.stuck = time.AfterFunc(blockedAfter, func() { p.relieve(nil) })
		go p.work()
	})
	s := &polled{conn: c, raw: raw, step: step, over: make(chan struct{})}
	p.mu.Lock()
	for p.last++; p.seats[p.last] != nil; p.last++ {
	}
	s.id, p.seats[p.last] = p.last, s
	p.mu.Unlock()
	c.socket.aside = func() { p.relieve(s) }

	s.running.Lock()
	s.readBuffered()
	p.watch(s)
	s.running.Unlock()
	select {
	case <-s.over:
	case <-c.socket.closed:
	}

	s.running.Lock()
	defer s.running.Unlock()
	s.ended, c.socket.aside = true, nil
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.seats, s.id)
}

func (p *poller) watch(s *polled) {
	if !s.ended && p.control(unix.EPOLL_CTL_ADD, s) != nil {
		s.end()
	}
}

func (p *poller) control(op int, s *polled) (err error) {
	err = os.ErrClosed
	_ = p.raw.Control(func(epoll uintptr) {
		_ = s.raw.Control(func(fd uintptr) {
			err = unix.EpollCtl(int(epoll), op, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: s.id})
		})
	})
	return err
}

func (s *polled) end() {
	s.ended = true
	close(s.over)
}

func (s *polled) readFrame() {
	if !s.ended && !s.step() {
		s.end()
	}
}

// readBuffered takes the frames that TLS has read already, which no poll would show.
func (s *polled) readBuffered() {
	for !s.ended && s.conn.buffered() {
		s.readFrame()
	}
}

func (p *poller) work() {
	var events [pollBatch]unix.EpollEvent
	count := 0
	poll := func(epoll uintptr) bool {
		var err error
		for count, err = unix.EpollWait(int(epoll), events[:], 0); err == unix.EINTR; {
			count, err = unix.EpollWait(int(epoll), events[:], 0)
		}
		return count > 0
	}
	for p.raw.Read(poll) == nil {
		for _, e := range events[:count] {
			if !p.attend(e.Fd) {
				return // the rest are still ready, for the next goroutine to find
			}
		}
		p.stuck.Stop()
		if count == pollBatch {
			runtime.Gosched()
		}
	}
}

// attend reads from a connection that is ready, and reports whether this goroutine still polls.
func (p *poller) attend(id int32) (polling bool) {
	p.mu.Lock()
	s := p.seats[id]
	p.mu.Unlock()
	if s == nil {
		return true
	}
	// A socket that is being closed cannot be taken off the poll, and its step may still be waiting.
	if !s.running.TryLock() {
		runtime.Gosched()
		return true
	}
	defer s.running.Unlock()
	if s.ended { // its handler may be reading again
		return true
	}
	p.mu.Lock()
	p.serving = s
	p.mu.Unlock()
	p.stuck.Reset(blockedAfter)

	s.conn.socket.ready = true
	s.readFrame()
	s.readBuffered()
	s.conn.socket.ready = false

	p.mu.Lock()
	polling = p.serving == s
	if polling {
		p.serving = nil
	}
	p.mu.Unlock()
	if !polling {
		p.watch(s)
	} else if s.ended {
		_ = p.control(unix.EPOLL_CTL_DEL, s)
	}
	return polling
}

// relieve leaves the polling goroutine to the connection that it serves, if that is s or s is nil.
func (p *poller) relieve(s *polled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving != nil && (s == nil || s == p.serving) {
		_ = p.control(unix.EPOLL_CTL_DEL, p.serving)
		p.serving = nil
		go p.work()
	}
}

// hungUp reports whether the other end has closed a connection.
func hungUp(conn net.Conn) (closed bool) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = ready > 0
		})
	}
	return closed
}
