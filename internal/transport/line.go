//go:build linux

package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxUnsent is how much may wait for an anonymous reader before its connection is dropped.
	MaxUnsent = 32 << 20
	// visitCost is the most that one connection is read for, before the others have their turn.
	visitCost = 512 << 10
)

// errNoData means that nothing more can be read now. TLS survives this error, and no other.
var errNoData = os.ErrDeadlineExceeded

// errSkip has all further input thrown away.
var errSkip = errors.New("the last answer is written")

var errUnread = errors.New("the other end has stopped reading")

// A Faulty connection is how tests cut a link, or lose its packets. While it is Held, a worker moves none of its bytes.
type Faulty interface{ Held(writing bool) bool }

// A carrier moves a line's bytes. Its methods never wait.
type carrier interface {
	// begin has its worker visit the line whenever bytes have come, and watch changes when.
	begin(*line) error
	watch(reads, writes bool)
	// receive returns errNoData if nothing has come, and send 0 if there is no room.
	receive([]byte) (int, error)
	send([]byte) (int, error)
	closeWrite()
	close()
}

// A line is a connection that a Worker owns. Its reads and writes never wait.
type line struct {
	worker  *Worker
	conn    *Conn
	handler Handler
	carrier carrier
	faulty  Faulty  // or nil
	budget  *budget // that pays for its work, until a sealed visit has said hello; or nil

	readable bool // a poll has said so, and no read has come up short since
	until    int  // the socket's cost at which this visit reads no more
	skipping bool // all that it sends, after a frame that was too large
	saidAll  bool // nothing more will be written
	unsent   backlog

	// Something that no poll would show the end of holds these up, so each pass tries again.
	readWaits, writeWaits, listed bool

	ended bool
	over  chan<- error // or nil
}

// noConn stands in for a connection that a worker has taken over, so that its memory can go. All its methods fail.
var noConn = new(net.TCPConn)

// takeOver moves a connection's socket out of Go's poller, which would wake a thread for every packet.
func (w *Worker) takeOver(c *Conn, handler Handler, over chan<- error) error {
	d := &descriptor{poll: w.anonymous}
	s, l := c.socket, &line{worker: w, conn: c, handler: handler, carrier: d, over: over, readable: true}
	if c.peer != nil {
		d.poll = w.keyed
	}
	s.owner.Lock()
	defer s.owner.Unlock()
	l.faulty, _ = s.Conn.(Faulty)
	err := withDescriptor(s.Conn, func(fd int) (err error) {
		d.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return err
	}
	_ = s.Conn.Close() // the copy keeps the connection open
	s.Conn, s.stream = noConn, l
	c.users.Add(1)
	if !w.Post(func() { w.add(l) }) {
		c.users.Add(-1)
		return errors.Join(net.ErrClosed, unix.Close(d.fd))
	}
	s.line = l
	return nil
}

// endSoon closes the line from any goroutine. A worker that has stopped has ended it already.
func (l *line) endSoon() { l.worker.Post(func() { l.end(net.ErrClosed) }) }

func (l *line) spent() bool { return l.conn.socket.cost >= l.until }

func (l *line) Read(p []byte) (int, error) {
	if !l.readable || l.spent() {
		return 0, errNoData
	}
	if l.faulty != nil && l.faulty.Held(false) {
		l.readWaits = true
		return 0, errNoData
	}
	n, err := l.carrier.receive(p)
	l.readable = n == len(p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Write keeps what the socket has no room for.
func (l *line) Write(p []byte) (int, error) {
	if l.ended {
		return 0, net.ErrClosed
	}
	rest := p
	if l.unsent.Len() == 0 {
		n, err := l.send(p)
		if err != nil {
			return 0, err
		}
		rest = p[n:]
	}
	if len(rest) == 0 {
		return len(p), nil
	}
	if l.unsent.Len() > MaxUnsent && l.conn.peer == nil {
		_ = l.conn.Close()
		return 0, errUnread
	}
	l.unsent.add(rest)
	l.worker.unsent.Add(int64(len(rest)))
	l.watch()
	return len(p), nil
}

// send writes as much as the socket takes.
func (l *line) send(p []byte) (int, error) {
	l.writeWaits = l.faulty != nil && l.faulty.Held(true)
	if l.writeWaits {
		return 0, nil
	}
	return l.carrier.send(p)
}

func (l *line) sendRest() error {
	n, err := l.unsent.drain(l.send)
	l.worker.unsent.Add(int64(-n))
	if l.unsent.Len() == 0 {
		l.handler.Drained()
		l.endVisit()
	}
	return err
}

// visit moves what bytes it can, and reports whether more are waiting to be read.
func (l *line) visit() (more bool) {
	if budget := l.budget; budget != nil {
		defer func(began time.Time) { budget.charge(time.Since(began)) }(time.Now())
	}
	var err error
	if l.unsent.Len() > 0 {
		err = l.sendRest()
	}
	if err == nil {
		err = l.readAllowed()
	}
	switch err {
	case errNoRoom:
		l.readWaits = true
	case errNoData:
	default:
		l.end(err)
		return false
	}
	l.watch()
	return l.spent() && !l.readWaits
}

// readAllowed reads one visit's worth, or what the connection's meter allows of that. It returns why it stopped.
func (l *line) readAllowed() error {
	s, allowed := l.conn.socket, visitCost
	before := s.cost
	if meter := l.conn.meter; meter != nil {
		allowed = meter.Allows(allowed)
		if allowed <= 0 {
			return errNoRoom
		}
		defer func() { meter.Charge(s.cost - before) }()
	}
	l.readWaits, l.until = false, before+allowed
	return l.takeFrames()
}

// takeFrames returns why it could take no more.
func (l *line) takeFrames() error {
	for !l.skipping {
		frame, err := l.conn.read(l.handler.Room)
		switch {
		case err == nil:
			stranger := l.budget != nil
			l.handler.Take(frame)
			l.conn.takeBack()
			if stranger && l.budget == nil { // it was handed on, so a meter pays for what came with its hello
				return l.readAllowed()
			}
		case err == errSkip:
			l.conn.Skip()
			l.conn.SaidAll()
		case err != errNoData && errors.Is(err, ErrTooLarge):
			l.skipping = true
			l.handler.Refuse(err)
		default:
			return err
		}
	}
	_, err := io.Copy(io.Discard, l.conn.socket) // closing with input unread could lose the refusal
	return cmp.Or(err, io.EOF)
}

// watch makes sure that the line is visited when it can next move.
func (l *line) watch() {
	l.carrier.watch(!l.readWaits, !l.writeWaits && l.unsent.Len() > 0)
	if l.readWaits || l.writeWaits {
		l.visitAgain()
	}
}

// visitAgain has the next pass visit the line.
func (l *line) visitAgain() {
	if !l.listed {
		l.listed = true
		l.worker.waiting = append(l.worker.waiting, l)
	}
}

func (l *line) end(cause error) {
	if l.ended {
		return
	}
	l.ended = true
	l.handler.End()
	l.worker.unsent.Add(int64(-l.unsent.Len()))
	l.unsent = backlog{}
	l.carrier.close()
	l.conn.letGo()
	if l.over != nil {
		l.over <- cause
	}
}

// Unsent is the bytes that wait for the other end to read. Only the goroutine of the Worker that serves the connection may ask.
func (c *Conn) Unsent() int { return c.socket.stream.(*line).unsent.Len() }

// Drop is Close that frees what is Unsent at once. Only the work of the Worker that serves the connection may call it, and no Handler.
func (c *Conn) Drop() { c.socket.stream.(*line).end(errUnread) }

// Skip has all further input thrown away. Only the goroutine of the Worker that serves the connection may call it, and not from Room.
func (c *Conn) Skip() {
	c.socket.stream.(*line).skipping = true
	c.incoming = incoming{}
}

// SaidAll lets the other end of a sealed visit see that the last frame has come, since a POST's response ends only then. It is called as Skip is.
func (c *Conn) SaidAll() {
	l := c.socket.stream.(*line)
	l.saidAll = true
	l.endVisit()
}

func (l *line) endVisit() {
	if l.saidAll && l.conn.sealed && l.unsent.Len() == 0 && !l.ended {
		l.carrier.closeWrite()
	}
}
