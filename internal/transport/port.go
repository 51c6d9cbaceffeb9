//go:build linux

package transport

import (
	"errors"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/datagram"
)

// These stand for a worker's port and its hatch in its poll, where all else is a line's descriptor.
const (
	portEvent  = -1
	hatchEvent = -2
)

// portQueue is how many connections may wait for Accept. The rest stay in the kernel, where they cost nothing.
const portQueue = 16

// A Port is a listener whose connections the workers accept, so that a sealed visit wakes no goroutine.
// Accept returns the others, and waits until Entrance.TakeVisits has given the port its workers.
type Port struct {
	address net.Addr
	places  chan struct{} // one for each connection that is in others, or is being accepted
	others  chan int
	closed  chan struct{}

	mu sync.RWMutex // so that nobody uses the descriptor once it may be another file's
	fd int          // negative once closed

	cookies datagram.Cookies
	udp     []int // one socket for each worker, until that takes it; under mu
}

// OpenPort is Listen for a port that also takes sealed visits.
func OpenPort(address string) (*Port, error) {
	l, err := Listen(address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = l.Close() }() // or Go's poller would wake a thread for each connection
	p := &Port{address: l.Addr(), places: make(chan struct{}, portQueue), others: make(chan int, portQueue), closed: make(chan struct{})}
	err = withDescriptor(l, func(fd int) (err error) {
		// Each connection inherits these. With the second, its first answer carries the acknowledgment of its first packet.
		if err := errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), delayAcks(fd)); err != nil {
			return err
		}
		p.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	return p, err
}

// Addr implements net.Listener.
func (p *Port) Addr() net.Addr { return p.address }

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	select {
	case <-p.closed:
		return nil, net.ErrClosed
	case fd := <-p.others:
		<-p.places
		persist(fd)
		return connOf(fd)
	}
}

// Close implements net.Listener.
func (p *Port) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fd < 0 {
		return net.ErrClosed
	}
	close(p.closed)
	err := errors.Join(unix.Close(p.fd), closeAll(p.udp))
	p.udp = nil
	for p.fd = -1; ; {
		select {
		case fd := <-p.others:
			err = errors.Join(err, unix.Close(fd))
		default:
			return err
		}
	}
}

// watch has a poll report the connections that wait.
func (p *Port) watch(in *poll) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.fd < 0 {
		return nil
	}
	return unix.EpollCtl(in.fd, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: portEvent})
}

// errQueueFull means that connections for TLS wait, and the next might be one too.
var errQueueFull = errors.New("the port's queue is full")

// next accepts one connection without waiting. It returns its descriptor if isVisit likes its first byte, and otherwise leaves it to Accept.
func (p *Port) next(isVisit func(first byte) bool) (fd int, visit bool, err error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	select {
	case p.places <- struct{}{}:
	default:
		return 0, false, errQueueFull
	}
	accepted, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(p.fd), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		<-p.places
		return 0, false, errno
	}
	// The kernel keeps a connection until its first byte comes, unless silent ones have filled its queue.
	// The TLS server then hangs up on a late ask at once, and that wallet dials again with TLS.
	var first byte
	n, _, _ := unix.RawSyscall6(unix.SYS_RECVFROM, accepted, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK, 0, 0)
	if n == 1 && isVisit(first) {
		<-p.places
		return int(accepted), true, nil
	}
	p.others <- int(accepted)
	return 0, false, nil
}
