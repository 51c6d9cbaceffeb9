package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"noterelay.example/noterelay/internal/testnet/try"
)

func newKey(t testing.TB) (ed25519.PublicKey, ed25519.PrivateKey) {
	t.Helper()
	public, private, err := ed25519.GenerateKey(nil)
	try.OK(t, err)
	return public, private
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	try.OK(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

type testServer struct {
	addr string
	key  ed25519.PublicKey
	stop func() // returns when Serve has
}

const maxKeyedConns = 4096

func roomFor(clients int) Room {
	return Room{Clients: clients, Peers: maxKeyedConns, Handshakes: clients + maxKeyedConns}
}

// seated gives each anonymous client a place, as a node does for one with a token.
func seated(handle func(*Conn)) func(*Conn) {
	return func(c *Conn) {
		if c.PeerKey() != nil || c.Seat(false) {
			handle(c)
		}
	}
}

func serve(t testing.TB, l net.Listener, maxConns int, handle func(*Conn)) testServer {
	public, private := newKey(t)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := NodeEntrance().Serve(ctx, l, private, roomFor(maxConns), seated(handle)); err != nil {
			t.Errorf("Serve: %v", err)
		}
	}()
	stop := func() { cancel(); <-done }
	t.Cleanup(stop)
	return testServer{l.Addr().String(), public, stop}
}

func (s testServer) dial(t testing.TB, self ed25519.PrivateKey) *Conn {
	t.Helper()
	c, err := Dial(t.Context(), s.addr, s.key, self)
	try.OK(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func echo(c *Conn) {
	c.SetReadLimit(1 << 20)
	for {
		frame, err := c.Read()
		if err != nil || c.Write(frame) != nil {
			return
		}
	}
}

func randomFrame(size int) []byte {
	frame := make([]byte, size)
	_, _ = rand.Read(frame)
	return frame
}

func roundTrip(t *testing.T, c *Conn, size int) {
	t.Helper()
	sent := randomFrame(size)
	c.SetReadLimit(size)
	try.OK(t, c.Write(sent))
	got, err := c.Read()
	try.OK(t, err)
	if !bytes.Equal(got, sent) || cap(got) != size {
		t.Fatalf("a frame of %d bytes came back changed: length %d, capacity %d", size, len(got), cap(got))
	}
}

func TestFramesArriveWhole(t *testing.T) {
	c := serve(t, listen(t), 1, echo).dial(t, nil)
	for _, size := range []int{0, 1, 125, 126, 700, recordSize - 8, recordSize - 4, recordSize, 65535, 65536, 1 << 20} {
		roundTrip(t, c, size)
	}
}

func TestBothEndsLearnTheProvenKey(t *testing.T) {
	s := serve(t, listen(t), 1, func(c *Conn) { _ = c.Write(c.PeerKey()) })
	public, private := newKey(t)
	for _, dialer := range []struct {
		self ed25519.PrivateKey
		want []byte
	}{{nil, nil}, {private, public}} {
		c := s.dial(t, dialer.self)
		seen, err := c.Read()
		try.OK(t, err)
		if !bytes.Equal(seen, dialer.want) || !c.PeerKey().Equal(s.key) {
			t.Fatalf("server saw %x, want %x; dialer saw %x, want %x", seen, dialer.want, c.PeerKey(), s.key)
		}
		_, err = c.Read()
		wantError(t, err, io.EOF)
	}
}

func TestWrongServerKeyIsRefused(t *testing.T) {
	s := serve(t, listen(t), 1, func(*Conn) { t.Error("handler ran") })
	other, _ := newKey(t)
	for _, key := range []ed25519.PublicKey{other, nil} {
		_, err := Dial(t.Context(), s.addr, key, nil)
		wantError(t, err, ErrWrongKey)
	}
}

func TestClaimedKeyMustBeHeld(t *testing.T) {
	s := serve(t, listen(t), 1, func(*Conn) { t.Error("handler ran") })
	_, claimed := newKey(t)
	_, held := newKey(t)
	config, err := pinnedConfig(s.key, claimed)
	try.OK(t, err)
	config.Certificates[0].PrivateKey = held
	if _, err := requestUpgrade(tls.Client(dialTCP(t, s.addr), config), s.addr); err == nil {
		t.Fatal("connected with someone else's certificate")
	}
}

func dialTCP(t *testing.T, addr string) net.Conn {
	t.Helper()
	raw, err := net.Dial("tcp", addr)
	try.OK(t, err)
	t.Cleanup(func() { _ = raw.Close() })
	return raw
}

func TestDefaultReadLimit(t *testing.T) {
	c := serve(t, listen(t), 1, echo).dial(t, nil)
	for size, want := range []error{nil, ErrTooLarge} {
		try.OK(t, c.Write(randomFrame(DefaultReadLimit+size)))
		_, err := c.Read()
		wantError(t, err, want)
	}
}

func TestFullServerRefusesClientsButNotNodes(t *testing.T) {
	s := serve(t, listen(t), 1, echo)
	first := s.dial(t, nil)
	roundTrip(t, first, 10)
	_, err := Dial(t.Context(), s.addr, s.key, nil)
	wantError(t, err, ErrFull)
	_, node := newKey(t)
	roundTrip(t, s.dial(t, node), 10)

	try.OK(t, first.Close())
	for deadline := time.Now().Add(time.Minute); errors.Is(err, ErrFull) && time.Now().Before(deadline); {
		_, err = Dial(t.Context(), s.addr, s.key, nil)
	}
	try.OK(t, err)
}

func TestSilentSocketsDoNotKeepDialersOut(t *testing.T) {
	s := serve(t, listen(t), 1, echo)
	for range 2 * maxKeyedConns {
		dialTCP(t, s.addr)
	}
	_, node := newKey(t)
	roundTrip(t, s.dial(t, node), 10)
}

func TestLongUpgradeRequestIsRefused(t *testing.T) {
	s := serve(t, listen(t), 1, func(*Conn) { t.Error("handler ran") })
	config, err := pinnedConfig(s.key, nil)
	try.OK(t, err)
	config.NextProtos = nil // as a plain WebSocket client
	padding := ws.HandshakeHeaderString("Padding: " + strings.Repeat("x", 4*maxUpgradeBytes) + "\r\n")
	if _, _, err := (ws.Dialer{Header: padding}).Upgrade(tls.Client(dialTCP(t, s.addr), config), &url.URL{Host: s.addr}); err == nil {
		t.Fatal("upgraded")
	}
}

func TestCloseUnblocksCallsToAFrozenPeer(t *testing.T) {
	c := serve(t, listen(t), 1, func(c *Conn) {
		_, _ = c.socket.Read(make([]byte, 1))
		_ = c.Write(nil) // tells the test that its write is under way
		<-t.Context().Done()
	}).dial(t, nil)
	results := make(chan error)
	go func() { results <- c.Write(make([]byte, 128<<20)) }()
	_, err := c.Read()
	try.OK(t, err)
	go func() { _, err := c.Read(); results <- err }()
	try.OK(t, c.Close())
	wantError(t, <-results, net.ErrClosed)
	wantError(t, <-results, net.ErrClosed)
}

func TestDialGivesUpOnAFrozenServer(t *testing.T) {
	key, _ := newKey(t)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := Dial(ctx, listen(t).Addr().String(), key, nil)
	wantError(t, err, context.DeadlineExceeded)
}

func TestServeEndsAfterItsHandlers(t *testing.T) {
	var finished atomic.Bool
	s := serve(t, listen(t), 1, func(c *Conn) { echo(c); finished.Store(true) })
	dialTCP(t, s.addr) // stays in its handshake
	roundTrip(t, s.dial(t, nil), 10)
	s.stop()
	if !finished.Load() {
		t.Fatal("Serve returned before its handler")
	}
}

func TestServeRefusesBadSettings(t *testing.T) {
	_, key := newKey(t)
	for name, err := range map[string]error{
		"no key":    NodeEntrance().Serve(t.Context(), listen(t), nil, roomFor(1), echo),
		"short key": NodeEntrance().Serve(t.Context(), listen(t), key[:32], roomFor(1), echo),
		"no room":   NodeEntrance().Serve(t.Context(), listen(t), key, roomFor(0), echo),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

type countingConn struct {
	net.Conn
	writes int
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes++
	return c.Conn.Write(p)
}

func TestAFrameIsOneWrite(t *testing.T) {
	c := serve(t, listen(t), 1, echo).dial(t, nil)
	counter := &countingConn{Conn: c.socket.Conn}
	c.socket.stream = counter
	for i, size := range []int{700, 5000, 240 << 10} {
		roundTrip(t, c, size)
		if counter.writes != i+1 {
			t.Fatalf("%d frames took %d writes", i+1, counter.writes)
		}
	}
}
