package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/gobwas/ws"
)

// handshakeTimeout bounds the opening of a connection, at both ends.
const handshakeTimeout = 10 * time.Second

var (
	// ErrWrongKey reports a server that is not the one the dialer asked for.
	ErrWrongKey = errors.New("server does not hold the expected key")
	// ErrFull reports a server at its limit of connections.
	ErrFull = errors.New("server has too many connections")
)

// A WrongKey is an ErrWrongKey, with the key that the server showed. That may be nil, and is not proved.
type WrongKey struct{ Presented ed25519.PublicKey }

func (*WrongKey) Error() string { return ErrWrongKey.Error() }
func (*WrongKey) Unwrap() error { return ErrWrongKey }

// nodeDials is shared by a node's dials. The first payments of a desk have its node dial every sibling at once.
var nodeDials = newTurns(nodeShare)

// Dial connects to the server at addr, which must prove that it holds the
// given key. Nodes pass their own key as self; clients pass nil. The context
// governs only the dialing, which also gives up after ten seconds.
func Dial(ctx context.Context, addr string, server ed25519.PublicKey, self ed25519.PrivateKey) (*Conn, error) {
	return DialWith(ctx, func(ctx context.Context) (net.Conn, error) { return DialTCP(ctx, addr) }, addr, server, self)
}

// DialWith is Dial over the TCP connection that connect opens.
func DialWith(ctx context.Context, connect func(context.Context) (net.Conn, error), addr string, server ed25519.PublicKey, self ed25519.PrivateKey) (*Conn, error) {
	config, err := pinnedConfig(server, self)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	s := newSocket(raw)
	stream := tls.Client(s, config)
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	done := func() {}
	if self != nil {
		nodeDials.take()
		done = s.takeTurns(nodeDials, func(time.Duration) {})
	}
	in, binding, err := open(stream, addr)
	done()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	c := newConn(s, in, stream, ws.StateClientSide, server)
	c.binding = binding
	return c, nil
}

// pinnedConfig trusts exactly one key, in place of authorities, names and dates. A client also trusts that key's Deputy.
func pinnedConfig(server ed25519.PublicKey, self ed25519.PrivateKey) (*tls.Config, error) {
	config, err := tlsConfig(self)
	if err != nil {
		return nil, err
	}
	if self == nil {
		dialAsClient(config)
	}
	config.InsecureSkipVerify = true // replaced by the check below
	config.VerifyConnection = func(state tls.ConnectionState) error {
		key, err := presentedKey(state)
		if err != nil || key == nil || !key.Equal(server) && (self != nil || !certifiedBy(server, state.PeerCertificates[0])) {
			return &WrongKey{key}
		}
		if !key.Equal(server) {
			return checkUnexpired(state.PeerCertificates[0])
		}
		return nil
	}
	return config, nil
}

// open runs the handshakes, and returns where to read frames from.
func open(stream *tls.Conn, addr string) (in io.Reader, binding []byte, err error) {
	if err := stream.Handshake(); err != nil {
		return nil, nil, err
	}
	binding, err = directBinding(stream)
	if binding != nil || err != nil {
		return stream, binding, err
	}
	in, err = requestUpgrade(stream, addr)
	return in, nil, err
}

func requestUpgrade(stream *tls.Conn, addr string) (io.Reader, error) {
	early, _, err := ws.Dialer{}.Upgrade(stream, &url.URL{Host: addr, Path: "/"})
	switch {
	case errors.Is(err, ws.StatusError(http.StatusServiceUnavailable)):
		return nil, ErrFull
	case err != nil:
		return nil, err
	case early != nil:
		return early, nil
	}
	return stream, nil
}
