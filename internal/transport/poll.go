//go:build linux

package transport

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollBatch is the most sockets that one pass takes from a poll.
const pollBatch = 256

// A poll is a set of sockets, which it can ask for those that are ready.
type poll struct {
	fd     int
	events [pollBatch]unix.EpollEvent
}

func newPoll() (*poll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poll{fd: fd}, err
}

func (p *poll) control(op, fd int, events uint32) error {
	return unix.EpollCtl(p.fd, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// ready never waits. What it returns is valid until the next call.
func (p *poll) ready() []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events[0])), pollBatch, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:count]
}

// A bell is how a quiet worker hears of its polls. It rings once each time that it is set,
// so the packets of a busy worker, which looks for itself, wake nobody.
type bell struct {
	*poll
	file    *os.File // the same poll, so that Go's own poller does the waiting
	watched []*poll
}

func newBell(watched ...*poll) (*bell, error) {
	p, err := newPoll()
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(p.fd, true)
	for _, w := range watched {
		err = errors.Join(err, p.control(unix.EPOLL_CTL_ADD, w.fd, unix.EPOLLIN|unix.EPOLLONESHOT))
	}
	b := &bell{p, os.NewFile(uintptr(p.fd), "bell"), watched}
	if err != nil {
		return nil, errors.Join(err, b.file.Close())
	}
	return b, nil
}

func (b *bell) set() {
	for _, w := range b.watched {
		_ = b.control(unix.EPOLL_CTL_MOD, w.fd, unix.EPOLLIN|unix.EPOLLONESHOT) // it fails only for what was never added
	}
}

// listen calls ring each time that the bell does, until its file is closed.
func (b *bell) listen(ring func()) {
	raw, _ := b.file.SyscallConn() // it fails only for a nil file
	_ = raw.Read(func(uintptr) (done bool) {
		if len(b.ready()) > 0 {
			ring()
		}
		return false
	})
}
