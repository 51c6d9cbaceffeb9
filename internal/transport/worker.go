//go:build linux

package transport

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/pause"
)

// quietTicks is how many must pass between frames, before a worker stops looking for itself.
const quietTicks = 4

// A Handler takes one connection's frames. Its methods run on the worker's goroutine, and must not wait.
type Handler interface {
	// Begin comes first, and End last.
	Begin()
	End()
	// Room reports whether a frame may grow to this size, which is its whole size or only that of its parts so far.
	// If not, the worker reads no further, and asks again at its next pass.
	Room(bytes int, whole bool) bool
	// Take is given each frame, and owns it, unless the connection only lends its frames.
	Take(frame []byte)
	// Refuse is told of a frame past the read limit. Nothing more is taken after it.
	Refuse(tooLarge error)
	// Drained is told when what was left Unsent has gone.
	Drained()
}

// A Worker owns many sockets, and reads and writes them all from one goroutine.
//
// Waking a thread costs more than reading a frame. So while frames keep coming, it does not wait
// for them: it makes one pass over its ready sockets at each tick. A frame that finds it quiet wakes it at once.
type Worker struct {
	// Now is when the worker last woke.
	Now time.Time

	keyed, anonymous *poll // peers' sockets must not queue behind thousands of clients'
	bell             *bell
	wake             pause.Signal
	rung             atomic.Bool
	unsent           atomic.Int64

	lines   map[int32]*line // by descriptor
	waiting []*line         // that each pass must try again
	usher   *usher          // or nil
	hatch   *hatch          // or nil

	mu      sync.Mutex
	posted  []func()
	stopped bool
}

// NewWorkers returns workers, each of which must be Run to release it.
func NewWorkers(count int) (workers []*Worker, err error) {
	for range count {
		w, err := newWorker()
		if err != nil {
			for _, w := range workers {
				w.stop()
			}
			return nil, err
		}
		workers = append(workers, w)
	}
	return workers, nil
}

func newWorker() (*Worker, error) {
	keyed, keyedErr := newPoll()
	anonymous, anonymousErr := newPoll()
	w := &Worker{keyed: keyed, anonymous: anonymous, wake: pause.NewSignal(), lines: map[int32]*line{}}
	err := errors.Join(keyedErr, anonymousErr)
	if err == nil {
		w.bell, err = newBell(keyed, anonymous)
	}
	if err != nil {
		w.closePolls()
		return nil, err
	}
	return w, nil
}

func (w *Worker) closePolls() {
	_ = unix.Close(w.keyed.fd)
	_ = unix.Close(w.anonymous.fd)
}

// Unsent is the bytes that wait for all its connections' other ends to read.
func (w *Worker) Unsent() int64 { return w.unsent.Load() }

// Wake has the worker call its work soon.
func (w *Worker) Wake() { w.wake.Raise() }

// Post has the worker's goroutine call do, and reports whether it will.
func (w *Worker) Post(do func()) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return false
	}
	w.posted = append(w.posted, do)
	w.Wake()
	return true
}

func (w *Worker) runPosted() {
	w.mu.Lock()
	posted := w.posted
	w.posted = nil
	w.mu.Unlock()
	for _, do := range posted {
		do()
	}
}

// Serve gives a connection's frames to a handler, and returns why that ended. The connection is then closed.
func (w *Worker) Serve(c *Conn, handler Handler) error {
	over := make(chan error, 1)
	if err := w.takeOver(c, handler, over); err != nil {
		return err
	}
	return <-over
}

// Adopt is Serve that returns at once. The connection outlives the server's call of its handler,
// so it needs no goroutine, whose stack each garbage collection would have to scan.
func (w *Worker) Adopt(c *Conn, handler Handler) error { return w.takeOver(c, handler, nil) }

func (w *Worker) add(l *line) {
	err := l.carrier.begin(l)
	l.handler.Begin()
	if err != nil {
		l.end(err)
		return
	}
	l.visit() // TLS may have read ahead, which no poll would show
}

// Run serves until ctx ends. It calls work after each pass and each Wake, and again
// after a tick for as long as that reports work left. It asks for the tick's length each time.
func (w *Worker) Run(ctx context.Context, tick func() time.Duration, work func() (left bool)) {
	defer w.stop()
	go w.bell.listen(func() {
		w.rung.Store(true)
		w.Wake()
	})
	timer := time.NewTimer(0)
	var passed, next time.Time // the last pass, and the earliest for another
	for looking := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		case <-timer.C:
		}
		w.Now = time.Now()
		w.runPosted()
		left := work()
		looking = w.rung.Swap(false) || looking
		if (looking || len(w.waiting) > 0) && !w.Now.Before(next) {
			w.hatch.flush() // so that these answers do not wait for the pass
			found, more := w.pass()
			left = work()
			length := tick()
			looking = more || found && w.Now.Sub(passed) < quietTicks*length
			passed, next = w.Now, w.Now.Add(length)
			if more {
				next = w.Now
			}
			if !looking {
				w.bell.set()
			}
		}
		w.hatch.flush()
		switch wait := time.Until(next); {
		case looking || len(w.waiting) > 0:
			timer.Reset(wait)
			if wait <= 0 {
				runtime.Gosched() // others may need this core
			}
		case left:
			timer.Reset(tick())
		}
	}
}

// pass visits the lines that can move. It reports whether any was ready, and whether it left bytes unread.
func (w *Worker) pass() (found, more bool) {
	waiting := w.waiting
	w.waiting = nil
	for _, l := range waiting {
		l.listed = false
		if !l.ended && l.visit() {
			more = true
		}
	}
	dialled := false
	for _, p := range []*poll{w.keyed, w.anonymous} {
		events := p.ready()
		found, more = found || len(events) > 0, more || len(events) == pollBatch
		for _, e := range events {
			if e.Fd == portEvent {
				dialled = true
				continue
			}
			if e.Fd == hatchEvent {
				more = w.hatch.receive() || more
				continue
			}
			l := w.lines[e.Fd]
			if l.readWaits && e.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 { // a poll reports these unasked, and for ever
				l.end(net.ErrClosed)
				continue
			}
			l.readable = l.readable || e.Events&^unix.EPOLLOUT != 0
			if l.visit() {
				more = true
			}
		}
	}
	if dialled && w.usher.accept() { // last, since a new line may take the descriptor of one that has ended
		more = true
	}
	return found, more
}

func (w *Worker) stop() {
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.runPosted()
	for _, l := range w.lines {
		l.end(net.ErrClosed)
	}
	w.hatch.close()
	_ = w.bell.file.Close()
	w.closePolls()
}
