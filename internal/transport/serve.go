package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/gobwas/ws"
	"golang.org/x/sync/semaphore"
)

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
func (e *Entrance) Serve(ctx context.Context, l net.Listener, self ed25519.PrivateKey, room Room, handle func(*Conn)) error {
	config, err := tlsConfig(self)
	if self == nil {
		err = errors.New("a server needs a key")
	} else if room.Clients < 1 {
		err = fmt.Errorf("connection limit is %d, want at least 1", room.Clients)
	}
	if err != nil {
		return errors.Join(err, l.Close())
	}
	return e.serveFrames(ctx, l, config, room, handle)
}

type server struct {
	config, direct   *tls.Config
	anonymous, keyed *semaphore.Weighted
}

func (e *Entrance) serveFrames(ctx context.Context, l net.Listener, config *tls.Config, room Room, handle func(*Conn)) error {
	s := &server{config, config.Clone(), semaphore.NewWeighted(int64(room.Clients)), semaphore.NewWeighted(int64(room.Peers))}
	s.direct.NextProtos = []string{directProtocol}
	config.ClientAuth = tls.RequestClientCert
	return e.serve(ctx, l, &Lobby{Size: room.Handshakes}, func(sock *socket) func() {
		c, place, err := s.handshake(sock)
		if err == nil {
			return func() { c.hand(handle, place) }
		}
		if place != nil {
			place.Release(1)
		}
		return nil
	})
}

// handshake also returns the limit it took a place from, even when it fails.
func (s *server) handshake(sock *socket) (c *Conn, place *semaphore.Weighted, err error) {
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
