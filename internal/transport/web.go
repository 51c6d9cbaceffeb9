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
)

// RelayPath is where ServeWeb serves frames.
const RelayPath = "/relay"

// ServeWeb is Serve for browsers: it serves frames at RelayPath, and pages at
// every other path. With secure, that is HTTPS. A request for a page has
// the time and the room of a handshake. ServeWeb closes l.
func ServeWeb(ctx context.Context, l net.Listener, secure *tls.Config, room Room, pages http.Handler, handle func(*Conn)) error {
	l = sockets{l}
	if secure != nil {
		l = tls.NewListener(l, secure)
	}
	mux := http.NewServeMux()
	mux.Handle("/", pages)
	mux.Handle(RelayPath, browsers(room.Clients, handle))
	server := &http.Server{
		Handler: mux, MaxHeaderBytes: maxUpgradeBytes, ConnState: seat(&Lobby{Size: room.Handshakes}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    log.New(io.Discard, "", 0), // strangers' failed handshakes
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// seat keeps an HTTP connection in the lobby until it carries frames. Each finished request renews its time.
func seat(l *Lobby) func(net.Conn, http.ConnState) {
	var seated sync.Map
	return func(c net.Conn, state http.ConnState) {
		if state == http.StateActive {
			return
		}
		if leave, found := seated.LoadAndDelete(c); found {
			leave.(func())()
		}
		if state == http.StateNew || state == http.StateIdle {
			seated.Store(c, l.Enter(c))
		}
	}
}
