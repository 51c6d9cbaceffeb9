package transport

import (
	"context"
	"crypto/tls"
	"net/http"

	"github.com/gobwas/ws"
)

// Handler serves the same frames to browsers, as anonymous clients of an
// HTTP/1.1 server. It accepts any origin, since no cookie grants anything.
//
// The HTTP server supplies TLS and limits the number of connections. A
// connection is closed when handle returns or the server's BaseContext ends.
func Handler(handle func(*Conn)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stream, buffered, _, err := ws.HTTPUpgrader{Timeout: handshakeTimeout}.Upgrade(r, w)
		if stream == nil {
			return // the upgrader has answered
		}
		s := newSocket(stream)
		if secured, ok := stream.(*tls.Conn); ok {
			s.Conn = secured.NetConn() // closing TLS itself waits for the other end
		}
		defer func() { _ = s.Close() }()
		if err != nil {
			return
		}
		stop := context.AfterFunc(r.Context(), func() { _ = s.Close() })
		defer stop()
		handle(newConn(s, buffered.Reader, stream, ws.StateServerSide, nil))
	})
}
