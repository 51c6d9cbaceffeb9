package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"

	"github.com/gobwas/ws"
)

// browsers serves the same frames to browsers, as anonymous clients of an HTTP/1.1
// server whose connections lie on sockets. It accepts any origin, since no cookie grants anything.
//
// A connection is closed when handle returns
// or the server's BaseContext ends, unless a Worker has adopted it.
func browsers(h *hall, handle func(*Conn)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h.full() {
			http.Error(w, ErrFull.Error(), http.StatusServiceUnavailable)
			return
		}
		c := upgradeBrowser(w, r)
		if c == nil {
			return
		}
		defer context.AfterFunc(r.Context(), func() { _ = c.Close() })()
		h.receive(c, handle)
	})
}

// upgradeBrowser returns nil if it has refused the request.
func upgradeBrowser(w http.ResponseWriter, r *http.Request) *Conn {
	stream, buffered, _, err := ws.HTTPUpgrader{Timeout: handshakeTimeout}.Upgrade(r, w)
	if stream == nil {
		return nil
	}
	under := stream
	if secured, ok := stream.(*tls.Conn); ok {
		under = secured.NetConn() // closing TLS itself waits for the other end
	}
	s := under.(*socket)
	if err != nil {
		_ = s.Close()
		return nil
	}
	ahead, _ := buffered.Peek(buffered.Reader.Buffered())
	return newConn(s, io.MultiReader(bytes.NewReader(bytes.Clone(ahead)), stream), stream, ws.StateServerSide, nil)
}
