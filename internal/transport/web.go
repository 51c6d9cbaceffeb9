//go:build linux

package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sys/unix"
)

// RelayPath is where ServeWeb serves frames: over a WebSocket, or in a sealed visit that comes by POST.
const RelayPath = "/relay"

// ServeWeb is Serve for browsers: it serves frames at RelayPath, and pages at
// every other path. With secure, that is HTTPS. A request for a page has
// the time and the room of a handshake. ServeWeb closes l.
func (e *Entrance) ServeWeb(ctx context.Context, l net.Listener, secure *tls.Config, room Room, pages http.Handler, handle func(*Conn)) error {
	ctx, cancel := context.WithCancel(ctx)
	h, admitted := newHall(room), handedOn{l, make(chan net.Conn), ctx.Done()}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		// The request's own context ends when the caller shuts its sending side, though it may still want the answer.
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		pages.ServeHTTP(w, r.WithContext(ctx))
	})
	mux.Handle(RelayPath, browsers(h, handle))
	waiting := &httpLobby{lobby: h.lobby}
	mux.Handle("POST "+RelayPath, &posts{ushers: e.ushersTo(h), budget: e.budget, stepOut: waiting.stepOut})
	server := &http.Server{
		Handler: mux, MaxHeaderBytes: maxUpgradeBytes, ConnState: waiting.follow,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    log.New(io.Discard, "", 0), // strangers' bad requests
	}
	defer func() {
		cancel()
		_ = server.Close()
	}()
	go func() { _ = server.Serve(admitted) }() // it ends only with ctx
	return e.serve(ctx, l, h.lobby, secure != nil, func(s *socket) func() {
		if secure == nil {
			return func() { admitted.hand(s) }
		}
		stream := s.secure(secure)
		if err := stream.Handshake(); err != nil {
			if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
				_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nThis port serves only https.\n")
			}
			return nil
		}
		return func() { admitted.hand(stream) }
	})
}

// handedOn is the listener from which an HTTP server gets the connections that an Entrance has admitted.
type handedOn struct {
	net.Listener
	conns chan net.Conn
	ended <-chan struct{}
}

func (l handedOn) hand(c net.Conn) {
	select {
	case l.conns <- c:
	case <-l.ended:
		_ = c.Close()
	}
}

func (l handedOn) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.ended:
		return nil, net.ErrClosed
	}
}

// Close leaves the port to the Entrance, which takes anyone else's closing of it for a failure.
func (handedOn) Close() error { return nil }

// An httpLobby keeps an HTTP connection in the lobby until it carries frames. Each finished request renews its time,
// and so does a slow line that makes progress.
type httpLobby struct {
	lobby  *Lobby
	leaves sync.Map
}

type connKey struct{}

func (h *httpLobby) follow(c net.Conn, state http.ConnState) {
	if state == http.StateActive {
		return
	}
	h.leave(c)
	if state == http.StateNew || state == http.StateIdle {
		h.leaves.Store(c, h.lobby.enter(c, progressOf(c)))
	}
}

// progressOf returns a function that reports whether a connection has moved LeastProgress since it was last asked.
// Only the kernel knows what has arrived, since a write ends when its bytes are buffered.
func progressOf(c net.Conn) func() bool {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	moved := func() (bytes uint64) {
		_ = withDescriptor(c.(*socket).Conn, func(fd int) error { // if that fails, nothing has moved
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil {
				bytes = info.Bytes_acked + info.Bytes_received
			}
			return err
		})
		return bytes
	}
	last := moved()
	return func() bool {
		before := last
		last = moved()
		return last >= before+LeastProgress
	}
}

func (h *httpLobby) leave(c net.Conn) {
	if leave, found := h.leaves.LoadAndDelete(c); found {
		leave.(func())()
	}
}

// stepOut must be undone before the handler returns, since the server then writes the response's end with no deadline.
func (h *httpLobby) stepOut(r *http.Request) (back func()) {
	c := r.Context().Value(connKey{}).(net.Conn)
	h.leave(c)
	return func() { h.follow(c, http.StateIdle) }
}
