package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

const crowd = 100

var smallLobby = Room{Clients: crowd, Handshakes: 4}

func TestSlowDialersDoNotPushEachOtherOut(t *testing.T) {
	l, serving := try.Value(Listen("127.0.0.1:0")), new(sync.WaitGroup)
	public, private := newKey(t)
	serving.Go(func() { _ = NodeEntrance().Serve(t.Context(), l, private, smallLobby, echo) })
	t.Cleanup(serving.Wait)
	var sockets []net.Conn
	for range crowd {
		sockets = append(sockets, dialTCP(t, l.Addr().String()))
	}
	for _, socket := range sockets {
		c, err := DialWith(t.Context(), func(context.Context) (net.Conn, error) { return socket, nil }, "", public, nil)
		try.OK(t, err)
		roundTrip(t, c, 10)
	}
}

type countedListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countedListener) Accept() (net.Conn, error) {
	defer l.accepted.Add(1)
	return l.Listener.Accept()
}

func TestAServerThatIsBehindWithItsHandshakesBeginsNoMore(t *testing.T) {
	native, web := &countedListener{Listener: listen(t)}, &countedListener{Listener: listen(t)}
	_, private := newKey(t)
	e, serving := NodeEntrance(), new(sync.WaitGroup)
	for range cap(e.computing) {
		e.computing.take()
	}
	serving.Go(func() { _ = e.Serve(t.Context(), native, private, smallLobby, echo) })
	serving.Go(func() {
		_ = e.ServeWeb(t.Context(), web, try.Value(tlsConfig(private)), smallLobby, http.NotFoundHandler(), echo)
	})
	t.Cleanup(serving.Wait)
	for port, l := range map[string]*countedListener{"native": native, "web": web} {
		for range crowd {
			dialTCP(t, l.Addr().String())
		}
		if got := l.accepted.Load(); got > 1 {
			t.Errorf("the %s port accepted %d sockets, for a lobby of %d", port, got, smallLobby.Handshakes)
		}
	}
	for range cap(e.computing) {
		<-e.computing
	}
}
