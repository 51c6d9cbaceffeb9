package peer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/transport"
)

const (
	peerFrame    = 256 << 10 // where an envelope is cut
	maxKeptFrame = 4 << 20
	firstRedial  = 10 * time.Millisecond
	lastRedial   = 500 * time.Millisecond
	unackedFor   = 3 * time.Second // before a connection counts as broken
	idleLink     = 5 * time.Minute
	idleAside    = 20 * time.Second // for a link that has carried only notices, as a seed's do to every node that starts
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

// A link is the way to one peer. It is dialled when first needed.
// Envelopes go out over it in order, and only heartbeats come back.
type link struct {
	peers       *Peers
	to          wire.NodeID
	wake, alive pause.Signal
	frame       []byte       // only the link's goroutine touches it
	told        int          // the handovers that its connection has carried; likewise
	refusal     atomic.Value // the peer's last reason for ending a connection, as a string
	working     atomic.Bool  // it has carried the protocol's messages

	mu sync.Mutex
	outbox
	closed  bool
	failing bool   // the last dial did
	addr    string // last dialled
	conn    *transport.Conn
}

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

func (l *link) idleAfter() time.Duration {
	if l.working.Load() {
		return idleLink
	}
	return idleAside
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
		if l.expire() {
			l.wake.Raise()
		}
	}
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
	conn, err := transport.DialWith(l.peers.ctx, connect, addr, l.peers.cfg.Network.Tenure(int(l.to.Operator)).Key[:], l.peers.cfg.Key)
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
	hello := &wire.Hello{Version: wire.PeerVersion, Network: l.peers.cfg.Network.ID, Peer: self, Handover: l.peers.ownHandover()}
	if err := conn.Write(codec.Encode(hello)); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// write sends the queue until the connection breaks. A frame is never sent twice.
func (l *link) write(conn *transport.Conn, idle *time.Timer) {
	broken := make(chan struct{})
	go func() {
		l.readHeartbeats(conn)
		close(broken)
	}()
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(l.peers.ctx, func() { _ = conn.Close() })()
	l.told = 0
	for more := true; more && l.tellHandovers(conn) == nil; more = l.await(idle, broken) {
		for e := l.next(); e != nil; e = l.next() {
			if l.tellHandovers(conn) != nil || l.writeEnvelope(conn, *e) != nil {
				return
			}
		}
		idle.Reset(l.idleAfter())
	}
}

// writeEnvelope encodes into the link's own buffer, since fresh memory is slow to touch.
func (l *link) writeEnvelope(conn *transport.Conn, rest wire.Envelope) error {
	for {
		l.frame, rest.Messages = rest.Frame(l.frame[:0], peerFrame)
		err := conn.Write(l.frame)
		if cap(l.frame) > maxKeptFrame {
			l.frame = nil
		}
		if err != nil || len(rest.Messages) == 0 {
			return err
		}
	}
}
