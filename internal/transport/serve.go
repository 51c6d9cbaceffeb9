//go:build linux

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

var rejectFull = ws.RejectConnectionError(
	ws.RejectionStatus(http.StatusServiceUnavailable), ws.RejectionReason(ErrFull.Error()))

// Serve accepts connections on l and calls handle for each in a goroutine of
// its own. A connection is closed when handle returns or ctx ends, unless a Worker has adopted it.
//
// An anonymous connection has the time and the room of a handshake until handle calls Seat. While room.Clients
// are seated, further dialers get ErrFull. Dialers with a key have places of their own, so handle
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
	config, direct *tls.Config
	anonymous      *hall
	keyed          *semaphore.Weighted
	peersFull      func(ed25519.PublicKey)
}

func (e *Entrance) serveFrames(ctx context.Context, l net.Listener, config *tls.Config, room Room, handle func(*Conn)) error {
	s := &server{config, config.Clone(), newHall(room), semaphore.NewWeighted(int64(room.Peers)), e.PeersFull}
	s.direct.NextProtos = []string{directProtocol}
	config.ClientAuth = tls.RequestClientCert
	for _, u := range e.ushersTo(s.anonymous) {
		u.watchPort(l)
	}
	return e.serve(ctx, l, s.anonymous.lobby, true, func(sock *socket) func() {
		switch c, err := s.handshake(sock); {
		case err != nil:
			return nil
		case c.peer == nil:
			return func() { s.anonymous.receive(c, handle) }
		default:
			return func() { c.hand(handle) }
		}
	})
}

func (s *server) handshake(sock *socket) (c *Conn, err error) {
	direct := false
	stream := sock.secure(&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hungUp(sock.Conn) { // while it waited for its turn, as when another operator answered first
			return nil, errHungUp
		}
		// A client for whom there is no place goes on to the upgrade, which says so before it can have sent a request.
		direct = slices.Contains(hello.SupportedProtos, directProtocol) && !s.anonymous.full()
		if direct {
			return s.direct, nil
		}
		return s.config, nil
	}, SessionTicketsDisabled: true})
	if err := stream.Handshake(); err != nil {
		return nil, err
	}
	if !direct {
		return s.upgrade(sock, stream)
	}
	c = newConn(sock, stream, stream, ws.StateServerSide, nil)
	c.binding, err = directBinding(stream)
	return c, err
}

// upgrade is the rest of the handshake for a node, which it gives a place, and for a client that speaks plain WebSocket.
func (s *server) upgrade(sock *socket, stream *tls.Conn) (*Conn, error) {
	peer, err := presentedKey(stream.ConnectionState())
	if err != nil {
		return nil, err
	}
	c := newConn(sock, stream, stream, ws.StateServerSide, peer)
	_, err = ws.Upgrader{OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
		if peer != nil && s.keyed.TryAcquire(1) {
			c.leave = func() { s.keyed.Release(1) }
		} else if peer != nil || s.anonymous.full() {
			if peer != nil && s.peersFull != nil {
				s.peersFull(peer)
			}
			return nil, rejectFull
		}
		return ws.HandshakeHeaderString(""), nil
	}}.Upgrade(&cappedStream{stream, maxUpgradeBytes})
	if err != nil && c.leave != nil {
		c.leave()
	}
	return c, err
}

// ServeAs is Serve for a deputy.
func (e *Entrance) ServeAs(ctx context.Context, l net.Listener, d *Deputy, room Room, handle func(*Conn)) error {
	config, err := tlsConfig(nil)
	if err != nil {
		return errors.Join(err, l.Close())
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.current.Load(), nil }
	return e.serveFrames(ctx, l, config, room, handle)
}
