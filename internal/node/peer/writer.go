package peer

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

const (
	peerFrame    = 256 << 10 // where an envelope is cut
	maxKeptFrame = 4 << 20
)

// A writer sends a link's queue over one connection, on a worker's goroutine. It is a transport.Handler. A frame is never sent twice.
type writer struct {
	*link
	conn   *transport.Conn
	posted atomic.Bool // a call of send
	used   atomic.Bool // since the last look for an idle link

	attached bool
	told     int    // the handovers that the connection has carried
	frame    []byte // is used again, since fresh memory is slow to touch
}

// write has the link's worker send its queue, until the connection breaks or has long been idle.
func (l *link) write(conn *transport.Conn) {
	w := &writer{link: l, conn: conn}
	ended := make(chan struct{})
	defer close(ended)
	go w.closeWhenIdle(ended)
	conn.SetReadLimit(wire.MaxFrame)
	l.writer.Store(w)
	defer l.writer.Store(nil)
	_ = l.worker.Serve(conn, w) // peers come and go
	_ = conn.Close()
}

func (w *writer) closeWhenIdle(ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		case <-time.After(w.idleAfter()):
		}
		if !w.used.Swap(false) {
			_ = w.conn.Close()
		}
	}
}

func (w *writer) stir() {
	if !w.posted.Swap(true) {
		w.worker.Post(w.Drained)
	}
}

// Begin implements transport.Handler.
func (w *writer) Begin() {
	w.attached = true
	w.Drained()
}

// End implements transport.Handler.
func (w *writer) End() { w.attached = false }

// Room implements transport.Handler.
func (w *writer) Room(int, bool) bool { return true }

// Refuse implements transport.Handler.
func (w *writer) Refuse(error) { _ = w.conn.Close() }

// Drained implements transport.Handler. It sends all that waits with one system call, as far as the socket has room.
// The rest stays in the outbox, which can still drop it.
func (w *writer) Drained() {
	w.posted.Store(false)
	if !w.attached {
		return
	}
	w.used.Store(true)
	if w.conn.Gather(w.writeQueue) != nil {
		_ = w.conn.Close()
	}
}

func (w *writer) writeQueue() error {
	for w.conn.Unsent() == 0 {
		e := w.next() // first, so that no proof in it is by a key that is yet to be told of
		if err := w.tellHandovers(); err != nil || e == nil {
			return err
		}
		if err := w.writeEnvelope(*e); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) writeEnvelope(rest wire.Envelope) error {
	for {
		w.frame, rest.Messages = rest.Frame(w.frame[:0], peerFrame)
		err := w.conn.Write(w.frame)
		if cap(w.frame) > maxKeptFrame {
			w.frame = nil
		}
		if err != nil || len(rest.Messages) == 0 {
			return err
		}
	}
}
