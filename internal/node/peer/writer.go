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

	// An output follows its transition by a round trip. One that has not by now most likely goes to another node.
	outputsAge = 500 * time.Millisecond
	writeBurst = 16 // writes that a quiet spell saves up
)

// A writer sends a link's queue over one connection, on a worker's goroutine. It is a transport.Handler. A frame is never sent twice.
type writer struct {
	*link
	conn   *transport.Conn
	posted atomic.Bool // a call of flush
	used   atomic.Bool // since the last look for an idle link

	attached bool
	tally    tally
	repaced  tally  // as of the last look at that
	told     int    // the handovers that the connection has carried
	frame    []byte // is used again, since fresh memory is slow to touch
	stream   wire.Stream
	aged     time.Time   // when the stream last was
	due      time.Time   // the next write
	later    *time.Timer // calls flush then
}

// write has the link's worker send its queue, until the connection breaks or has long been idle.
func (l *link) write(conn *transport.Conn) {
	w := &writer{link: l, conn: conn}
	w.later = time.AfterFunc(time.Hour, func() { w.worker.Post(w.flush) })
	defer w.later.Stop()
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
		w.worker.Post(w.flush)
	}
}

// flush sends the queue. A write costs a packet and its acknowledgment however little it holds, and a busy peer
// reads only once a tick. So a busy link writes once a tick, for all the node's loops, and a quiet one never waits.
func (w *writer) flush() {
	now, tick := time.Now(), w.peers.cfg.Loops.Tick()
	if wait := w.due.Sub(now); wait > 0 {
		w.later.Reset(wait)
		return
	}
	if rested := now.Add(-writeBurst * tick); w.due.Before(rested) {
		w.due = rested
	}
	w.due = w.due.Add(tick)
	w.posted.Store(false)
	w.Drained()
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
	if !w.attached {
		return
	}
	w.used.Store(true)
	w.countPackets()
	if now := w.worker.Now; now.Sub(w.aged) >= outputsAge {
		w.aged = now
		w.stream.Age()
	}
	if w.conn.Gather(w.writeQueue) != nil {
		_ = w.conn.Close()
	}
}

func (w *writer) writeQueue() error {
	for w.conn.Unsent() == 0 {
		item := w.next() // first, so that no proof in it is by a key that is yet to be told of
		if err := w.tellHandovers(); err != nil || item.envelope == nil {
			return err
		}
		if err := w.writeEnvelope(item.route, *item.envelope); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) writeEnvelope(r route, rest wire.Envelope) error {
	loops := wire.Route{From: uint8(r.from), To: r.to.Index}
	for {
		w.frame, rest.Messages = w.stream.Frame(w.frame[:0], loops, &rest, peerFrame)
		err := w.conn.Write(w.frame)
		if cap(w.frame) > maxKeptFrame {
			w.frame = nil
		}
		if err != nil || len(rest.Messages) == 0 {
			return err
		}
	}
}
