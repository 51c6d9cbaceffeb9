package link

import (
	"net"
	"sync/atomic"
	"time"
)

// watchEvery is how often a line reports on a frame that is still coming in.
const watchEvery = 5 * time.Millisecond

// A line lies under TLS, or a sealed visit. It sees the bytes of a frame long before the frame
// is whole, and whether the connection waits for the node or for this process.
type line struct {
	net.Conn

	// These are the reader's alone.
	watch    func()
	reported time.Time // or when the frame's first bytes came; zero between frames

	// Until it is open, writes wait here for a read. So the end of the handshake, the hello and the first requests share a packet.
	opening []byte

	reading, writing atomic.Bool
	pings            atomic.Int32              // that are queued, and not written yet
	carried          atomic.Int64              // bytes, both ways
	heard            atomic.Int64              // those from the node
	pushed           atomic.Pointer[time.Time] // when a handshake, a ping, or what was ahead of that, was last given to the system
}

func (l *line) Read(p []byte) (int, error) {
	if l.watch == nil {
		if err := l.flush(); err != nil {
			return 0, err
		}
	}
	l.reading.Store(true)
	n, err := l.Conn.Read(p)
	l.reading.Store(false)
	l.carried.Add(int64(n))
	l.heard.Add(int64(n))
	switch {
	case n == 0 || l.watch == nil:
	case l.reported.IsZero():
		l.reported = time.Now()
	case time.Since(l.reported) >= watchEvery:
		l.reported = time.Now()
		l.watch()
	}
	return n, err
}

func (l *line) Write(p []byte) (int, error) {
	if l.watch != nil && l.opening == nil { // it is watched once it is open
		return l.send(p, l.pings.Load() > 0)
	}
	l.opening = append(l.opening, p...)
	if l.watch == nil {
		return len(p), nil
	}
	return len(p), l.flush()
}

func (l *line) flush() (err error) {
	if opening := l.opening; opening != nil {
		l.opening = nil
		_, err = l.send(opening, true)
	}
	return err
}

func (l *line) send(p []byte, awaited bool) (int, error) {
	if awaited {
		l.pushed.Store(new(time.Now()))
	}
	l.carried.Add(int64(len(p)))
	l.writing.Store(true)
	defer l.writing.Store(false)
	return l.Conn.Write(p)
}

// held returns when this process last held up a ping or its answer. A process that is
// short of CPU must not blame the node, since dialling and sending again cost more CPU.
func (l *line) held() time.Time {
	if !l.reading.Load() || l.pings.Load() > 0 && !l.writing.Load() || hasInput(l.Conn) {
		return time.Now()
	}
	if pushed := l.pushed.Load(); pushed != nil {
		return *pushed
	}
	return time.Time{}
}
