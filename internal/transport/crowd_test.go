package transport

import (
	"context"
	"net"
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
	serving.Go(func() { _ = Serve(t.Context(), l, private, smallLobby, echo) })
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
	l, serving := &countedListener{Listener: listen(t)}, new(sync.WaitGroup)
	_, private := newKey(t)
	s := newServer(try.Value(tlsConfig(private)), smallLobby, nodeShare, echo)
	for range cap(s.computing) {
		s.computing.take()
	}
	serving.Go(func() { _ = s.serve(t.Context(), l) })
	t.Cleanup(serving.Wait)
	for range crowd {
		dialTCP(t, l.Addr().String())
	}
	if got := l.accepted.Load(); got > 1 {
		t.Errorf("it accepted %d sockets, for a lobby of %d", got, smallLobby.Handshakes)
	}
	for range cap(s.computing) {
		<-s.computing
	}
}
