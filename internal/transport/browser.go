package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/gobwas/ws"
)

// sockets puts a socket under each connection of an HTTP server, so that a Worker can take it over later.
type sockets struct{ net.Listener }

func (l sockets) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(raw), nil
}

// browsers serves the same frames to browsers, as anonymous clients of an HTTP/1.1
// server that listens on sockets. It accepts any origin, since no cookie grants anything.
//
// The HTTP server supplies TLS and limits the number of connections. A
// connection is closed when handle returns or the server's BaseContext ends.
func browsers(handle func(*Conn)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stream, buffered, _, err := ws.HTTPUpgrader{Timeout: handshakeTimeout}.Upgrade(r, w)
		if stream == nil {
			return // the upgrader has answered
		}
		under := stream
		if secured, ok := stream.(*tls.Conn); ok {
			under = secured.NetConn() // closing TLS itself waits for the other end
		}
		s := under.(*socket)
		defer func() { _ = s.Close() }()
		if err != nil {
			return
		}
		stop := context.AfterFunc(r.Context(), func() { _ = s.Close() })
		defer stop()
		c := newConn(s, afterBuffer{buffered.Reader, stream}, stream, ws.StateServerSide, nil)
		c.asksChallenge = r.URL.Query().Has("challenge")
		handle(c)
	})
}

// AsksChallenge reports whether a browser wants its challenge right behind the upgrade, since it has no Binding.
func (c *Conn) AsksChallenge() bool { return c.asksChallenge }

// afterBuffer reads what the HTTP server had read ahead, and then the stream itself.
type afterBuffer struct {
	buffer *bufio.Reader
	stream io.Reader
}

func (a afterBuffer) Read(p []byte) (int, error) {
	if a.buffer.Buffered() > 0 {
		return a.buffer.Read(p)
	}
	return a.stream.Read(p)
}
