//go:build linux

package transport

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A descriptor is a socket of the system, as a line's carrier.
type descriptor struct {
	fd      int
	poll    *poll
	worker  *Worker
	watched uint32 // the events that its poll reports
}

func (d *descriptor) begin(l *line) error {
	d.worker, d.watched = l.worker, unix.EPOLLIN
	d.worker.lines[int32(d.fd)] = l
	return d.poll.control(unix.EPOLL_CTL_ADD, d.fd, d.watched)
}

func (d *descriptor) watch(reads, writes bool) {
	var events uint32
	if reads {
		events |= unix.EPOLLIN
	}
	if writes {
		events |= unix.EPOLLOUT
	}
	if events != d.watched {
		d.watched = events
		_ = d.poll.control(unix.EPOLL_CTL_MOD, d.fd, events) // it fails only for a socket that is not on the poll
	}
}

func (d *descriptor) receive(p []byte) (int, error) { return d.transfer(unix.SYS_RECVFROM, p) }

func (d *descriptor) send(p []byte) (int, error) {
	n, err := d.transfer(unix.SYS_SENDTO, p)
	if errors.Is(err, errNoData) {
		return 0, nil
	}
	return n, err
}

// transfer makes a call that cannot wait, so the scheduler need not be told of it.
func (d *descriptor) transfer(call uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(d.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)),
		unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, errNoData
	}
	return 0, errno
}

func (d *descriptor) closeWrite() {
	_ = unix.Shutdown(d.fd, unix.SHUT_WR) // it fails only if the other end has gone
}

func (d *descriptor) close() {
	delete(d.worker.lines, int32(d.fd))
	_ = d.poll.control(unix.EPOLL_CTL_DEL, d.fd, 0) // a child process may hold a copy for a moment
	_ = unix.Close(d.fd)
}
