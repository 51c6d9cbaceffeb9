package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/node/cputime"
)

// acceptPause is the wait after a failed accept, such as for lack of files.
const acceptPause = 50 * time.Millisecond

var errHungUp = errors.New("the dialer has hung up")

// Room is how many sockets a port may hold at once.
type Room struct {
	Clients    int // anonymous connections
	Peers      int // those whose dialers presented a certificate
	Handshakes int // sockets that are neither yet
}

var rejectFull = ws.RejectConnectionError(
	ws.RejectionStatus(http.StatusServiceUnavailable), ws.RejectionReason(ErrFull.Error()))

// Serve accepts connections on l and calls handle for each in a goroutine of
// its own. A connection is closed when handle returns or ctx ends, unless a Worker has adopted it.
//
// At most room.Clients anonymous connections are served at once; further dialers
// get ErrFull. Dialers with a key have places of their own, so handle
// should return at once for a key that it does not know.
//
// Serve closes l and returns once all handlers have: nil after ctx ends, or an
// error if someone else closed l.
func Serve(ctx context.Context, l net.Listener, self ed25519.PrivateKey, room Room, handle func(*Conn)) error {
	config, err := tlsConfig(self)
	if self == nil {
		err = errors.New("a server needs a key")
	} else if room.Clients < 1 {
		err = fmt.Errorf("connection limit is %d, want at least 1", room.Clients)
	}
	if err != nil {
		return errors.Join(err, l.Close())
	}
	return newServer(config, room, nodeShare, handle).serve(ctx, l)
}

func (s *server) serve(ctx context.Context, l net.Listener) error {
	defer s.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.running.Go(func() {
		<-ctx.Done()
		_ = l.Close()
	})
	for {
		raw, err := l.Accept()
		switch {
		case err == nil && hungUp(raw): // it gave up while it waited, and must not delay those behind it
			_ = raw.Close()
		case err == nil:
			s.budget.admit(ctx) // once ctx ends, so does the handshake
			// The queue stays in the kernel, where it costs nothing. In the lobby, all could be pushed out half done.
			s.computing.take()
			s.running.Go(func() { s.open(ctx, newSocket(raw)) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

type server struct {
	config, direct   *tls.Config
	handle           func(*Conn)
	anonymous, keyed *semaphore.Weighted
	opening          Lobby
	computing        turns
	budget           *budget
	running          sync.WaitGroup
}

// newServer returns a server whose new connections can count on a share of the cores.
func newServer(config *tls.Config, room Room, share float64, handle func(*Conn)) *server {
	direct := config.Clone()
	direct.NextProtos = []string{directProtocol}
	config.ClientAuth = tls.RequestClientCert
	return &server{
		config:    config,
		direct:    direct,
		budget:    newBudget(runtime.GOMAXPROCS(0), share, cputime.Used),
		handle:    handle,
		anonymous: semaphore.NewWeighted(int64(room.Clients)),
		keyed:     semaphore.NewWeighted(int64(room.Peers)),
		computing: newTurns(share),
		opening:   Lobby{Size: room.Handshakes},
	}
}

// open takes an accepted socket through its handshakes and starts its handler. It is given a place to compute.
func (s *server) open(ctx context.Context, raw *socket) {
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	leave := s.opening.Enter(raw)
	c, place, err := s.handshake(raw)
	leave()
	if err != nil {
		if place != nil {
			place.Release(1)
		}
		stop()
		_ = raw.Close()
		return
	}
	// A new goroutine gives back the deep stack that the handshake grew.
	s.running.Go(func() {
		defer stop()
		c.hand(s.handle, place)
	})
}

// handshake also returns the limit it took a place from, even when it fails.
func (s *server) handshake(sock *socket) (c *Conn, place *semaphore.Weighted, err error) {
	defer sock.takeTurns(s.computing, s.budget.charge)()
	stream := tls.Server(sock, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hungUp(sock.Conn) { // while it waited for its turn, as when another operator answered first
			return nil, errHungUp
		}
		// A client for whom there is no place goes on to the upgrade, which says so before it can have sent a request.
		if slices.Contains(hello.SupportedProtos, directProtocol) && s.anonymous.TryAcquire(1) {
			place = s.anonymous
			return s.direct, nil
		}
		return s.config, nil
	}, SessionTicketsDisabled: true})
	if err := stream.Handshake(); err != nil {
		return nil, place, err
	}
	if place == nil {
		return s.upgrade(sock, stream)
	}
	c = newConn(sock, stream, stream, ws.StateServerSide, nil)
	c.binding, err = directBinding(stream)
	return c, place, err
}

// upgrade is the rest of the handshake for a node, and for a client that speaks plain WebSocket.
func (s *server) upgrade(sock *socket, stream *tls.Conn) (c *Conn, place *semaphore.Weighted, err error) {
	peer, err := presentedKey(stream.ConnectionState())
	if err != nil {
		return nil, nil, err
	}
	room := s.anonymous
	if peer != nil {
		room = s.keyed
	}
	_, err = ws.Upgrader{OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
		if !room.TryAcquire(1) {
			return nil, rejectFull
		}
		place = room
		return ws.HandshakeHeaderString(""), nil
	}}.Upgrade(&cappedStream{stream, maxUpgradeBytes})
	return newConn(sock, stream, stream, ws.StateServerSide, peer), place, err
}

// hungUp reports whether the other end has closed a connection.
func hungUp(conn net.Conn) (closed bool) {
	_ = withDescriptor(conn, func(fd int) error {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = ready > 0
		return err
	})
	return closed
}
