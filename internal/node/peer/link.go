package peer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/transport"
)

// A link drops what its peer does not take in time. The protocol repairs any loss.
const (
	maxQueued   = 48 << 20
	staleAfter  = time.Second
	staleCall   = 5 * time.Second // between siblings, where nothing is sent again
	peerFrame   = 256 << 10       // where an envelope is cut
	firstRedial = 10 * time.Millisecond
	lastRedial  = 500 * time.Millisecond
	unackedFor  = 3 * time.Second // before a connection counts as broken
	idleLink    = 5 * time.Minute
	idleAside   = 20 * time.Second // for a link that has carried only notices, as a seed's do to every node that starts
)

// dialPeer gives up early on data that is not acknowledged. After a cut, TCP's
// own retries would be minutes apart.
func dialPeer(ctx context.Context, _ int, addr string) (net.Conn, error) {
	d := net.Dialer{Timeout: unackedFor, Control: func(_, _ string, raw syscall.RawConn) (err error) {
		if failed := raw.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unackedFor.Milliseconds()))
		}); failed != nil {
			return failed
		}
		return err
	}}
	return d.DialContext(ctx, "tcp", addr)
}

// A link is the way to one peer. It is dialled when first needed, and only written to.
type link struct {
	peers       *Peers
	to          wire.NodeID
	wake, alive pause.Signal
	working     atomic.Bool // it has carried the protocol's messages

	mu      sync.Mutex
	frames  []frame
	bytes   int
	closed  bool
	failing bool   // the last dial did
	addr    string // last dialled
	conn    *transport.Conn
}

type frame struct {
	data   *[]byte
	queued time.Time
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (p *Peers) get(to wire.NodeID) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.byNode[to]
	if l == nil {
		l = &link{peers: p, to: to, wake: pause.NewSignal(), alive: pause.NewSignal()}
		p.byNode[to] = l
		go l.run()
	}
	return l
}

// heard cuts short the wait before dialling a peer that has just dialled this node.
func (p *Peers) heard(from wire.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.byNode[from]; l != nil {
		l.alive.Raise()
	}
}

// redirect drops a connection to a peer that turns out to be at another address.
func (p *Peers) redirect(to wire.NodeID, addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.byNode[to]; l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.alive.Raise()
		if l.conn != nil && l.addr != addr {
			_ = l.conn.Close()
		}
	}
}

// Send queues an envelope. It never blocks on the peer.
func (p *Peers) Send(to wire.NodeID, e *wire.Envelope) {
	l, now := p.get(to), time.Now()
	if !l.working.Load() && !onlyNotice(e) {
		l.working.Store(true)
	}
	for rest := *e; l.hasRoom(now); {
		data := buffers.Get().(*[]byte)
		*data, rest.Messages = rest.Frame((*data)[:0], peerFrame)
		l.mu.Lock()
		l.frames, l.bytes = append(l.frames, frame{data, now}), l.bytes+len(*data)
		l.mu.Unlock()
		l.wake.Raise()
		if len(rest.Messages) == 0 {
			return
		}
	}
}

func onlyNotice(e *wire.Envelope) (only bool) {
	if len(e.Messages) == 1 {
		_, only = e.Messages[0].Body.(*wire.Notice)
	}
	return only
}

func (l *link) idleAfter() time.Duration {
	if l.working.Load() {
		return idleLink
	}
	return idleAside
}

func (l *link) hasRoom(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	stale := staleAfter
	if l.to.Operator == l.peers.cfg.Self.Operator && !l.failing {
		stale = staleCall
	}
	for len(l.frames) > 0 && now.Sub(l.frames[0].queued) > stale {
		buffers.Put(l.pop())
	}
	return l.bytes < maxQueued && !l.closed
}

func (l *link) pop() *[]byte {
	data := l.frames[0].data
	l.frames[0], l.frames, l.bytes = frame{}, l.frames[1:], l.bytes-len(*data)
	return data
}

func (l *link) next() *[]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.frames) == 0 {
		return nil
	}
	return l.pop()
}

// await waits for something to send, and reports whether it came. An idle link ends.
func (l *link) await(idle *time.Timer, broken <-chan struct{}) bool {
	select {
	case <-l.wake:
		return true
	case <-broken:
	case <-l.peers.ctx.Done():
	case <-idle.C:
		l.peers.mu.Lock()
		l.mu.Lock()
		delete(l.peers.byNode, l.to)
		l.closed = true
		l.mu.Unlock()
		l.peers.mu.Unlock()
	}
	return false
}

func (l *link) run() {
	idle := time.NewTimer(idleLink)
	for attempt, wait := 0, firstRedial; !l.closed && l.await(idle, nil); attempt++ {
		idle.Reset(l.idleAfter())
		conn, err := l.dial(attempt)
		l.mu.Lock()
		l.failing = err != nil
		l.mu.Unlock()
		if err == nil {
			began := time.Now()
			l.write(conn, idle)
			if time.Since(began) > lastRedial {
				wait = firstRedial
			}
		} else {
			l.peers.cfg.Log.Debug("cannot reach a peer", "operator", l.to.Operator, "node", l.to.Index, "error", err)
			if l.to.Operator == l.peers.cfg.Self.Operator { // so that the calls for it are declined at once
				l.peers.cfg.Loop.Post(func(core *protocol.Core) { core.CannotDial(l.to.Index) })
			}
		}
		select {
		case <-l.alive:
		case <-time.After(wait):
		case <-l.peers.ctx.Done():
		}
		wait = min(2*wait, lastRedial)
		l.hasRoom(time.Now())
		if l.queued() {
			l.wake.Raise()
		}
	}
}

func (l *link) queued() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.frames) > 0
}

func (l *link) dial(attempt int) (*transport.Conn, error) {
	select {
	case <-l.peers.opened:
	case <-l.peers.ctx.Done():
		return nil, l.peers.ctx.Err()
	}
	addr, err := l.peers.whereToDial(l.to, attempt)
	if err != nil {
		return nil, err
	}
	connect := func(ctx context.Context) (net.Conn, error) { return l.peers.cfg.Dial(ctx, int(l.to.Operator), addr) }
	conn, err := transport.DialWith(l.peers.ctx, connect, addr, l.peers.cfg.Network.Operators[l.to.Operator].Key[:], l.peers.cfg.Key)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.conn, l.addr = conn, addr
	l.mu.Unlock()
	if now, _ := l.peers.whereToDial(l.to, attempt); now != addr {
		_ = conn.Close() // so the hello fails
	}
	self := &wire.Peer{NodeID: l.peers.cfg.Self, Address: l.peers.cfg.Advertise}
	if err := conn.Write(codec.Encode(&wire.Hello{Version: format.Version, Network: l.peers.cfg.Network.ID, Peer: self})); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// write sends the queue until the connection breaks. A frame is never sent twice.
func (l *link) write(conn *transport.Conn, idle *time.Timer) {
	broken := make(chan struct{})
	go func() {
		_, _ = conn.Read() // the peer says nothing here, unless it is to end the connection
		close(broken)
	}()
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(l.peers.ctx, func() { _ = conn.Close() })()
	for more := true; more; more = l.await(idle, broken) {
		for data := l.next(); data != nil; data = l.next() {
			err := conn.Write(*data)
			buffers.Put(data)
			if err != nil {
				return
			}
		}
		idle.Reset(l.idleAfter())
	}
}
