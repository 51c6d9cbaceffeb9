//go:build linux

package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/door"
)

const (
	// maxPost is the most in the body of one POST: a frame of the largest size, and its seals.
	maxPost = 9 << 20
	// postSockets is what a POST holds of the process's files: its own connection, and both ends of a pair.
	postSockets = 3
)

// posts takes sealed visits as the bodies of HTTP requests, and streams the door's bytes back. A worker serves
// each at the other end of a pair of sockets, as it does any visit. So a proxy may repeat a request, and learns nothing.
type posts struct {
	ushers []*usher
	budget *budget
	next   atomic.Uint64
	// stepOut takes a request's connection out of the lobby, for as long as its visit has a place.
	stepOut func(*http.Request) (back func())
}

func (p *posts) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", "*") // no cookie grants anything
	header.Set("Cache-Control", "no-store, no-transform")
	if r.ContentLength > maxPost {
		http.Error(w, "the body is longer than a visit may be", http.StatusRequestEntityTooLarge)
		return
	}
	p.budget.admit(r.Context()) // a proxy's one connection may bring any number of them
	visit, err := p.begin()
	if err != nil {
		http.Error(w, "this node takes no visit just now", http.StatusServiceUnavailable)
		return
	}
	defer func() { _ = visit.Close() }()
	defer context.AfterFunc(r.Context(), func() { _ = visit.Close() })()

	buffer := make([]byte, firstBuffer)
	body := http.MaxBytesReader(w, r.Body, maxPost)
	n, _ := io.ReadFull(body, buffer[:len(door.Ask)+1])
	if n == 0 || !door.Begins(buffer[0]) {
		http.Error(w, "the body is no sealed visit", http.StatusBadRequest)
		return
	}
	_, _ = visit.Write(buffer[:n]) // a door that stops reading may still have said why
	if string(buffer[:n]) == door.Ask {
		_ = visit.CloseWrite()
	}
	// The server waits without a deadline for the rest of a body, and only at its end begins to notice a hang-up.
	if _, err := io.CopyBuffer(struct{ io.Writer }{visit}, body, buffer); err == nil {
		defer p.stepOut(r)()
	} else {
		_ = visit.CloseWrite()
	}

	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Accel-Buffering", "no") // so that nginx passes a receipt on ahead of the verdict
	_, _ = io.CopyBuffer(flushing{w, http.NewResponseController(w)}, struct{ io.Reader }{visit}, buffer)
}

// begin returns this end of a new visit, once a worker has the other.
func (p *posts) begin() (*net.UnixConn, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	near, err := connOf(pair[0])
	if err != nil {
		return nil, errors.Join(err, unix.Close(pair[1]))
	}
	first, taken := p.next.Add(1), make(chan bool, 1)
	for i := range uint64(len(p.ushers)) {
		u := p.ushers[(first+i)%uint64(len(p.ushers))]
		offer := func() {
			waits := u.Waits != nil && u.Waits()
			if !waits {
				u.receive(pair[1], postSockets)
			}
			taken <- !waits
		}
		if u.Worker.Post(offer) && <-taken {
			return near.(*net.UnixConn), nil
		}
	}
	return nil, errors.Join(net.ErrClosed, near.Close(), unix.Close(pair[1]))
}

// connOf hands a socket to Go's poller.
func connOf(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	defer func() { _ = file.Close() }() // the connection has a copy
	return net.FileConn(file)
}

// flushing sends each write at once, and gives up on a reader that has stopped.
type flushing struct {
	io.Writer
	control *http.ResponseController
}

func (f flushing) Write(p []byte) (int, error) {
	_ = f.control.SetWriteDeadline(time.Now().Add(handshakeTimeout)) // if that fails, so does the write
	defer func() { _ = f.control.SetWriteDeadline(time.Time{}) }()
	n, err := f.Writer.Write(p)
	return n, errors.Join(err, f.control.Flush())
}
