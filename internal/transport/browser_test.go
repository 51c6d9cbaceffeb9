package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"

	"noterelay.example/noterelay/internal/testnet/try"
)

func serveWeb(t *testing.T, secure *tls.Config, handle func(*Conn)) (address string) {
	l, serving := listen(t), new(sync.WaitGroup)
	serving.Go(func() {
		_ = NodeEntrance().ServeWeb(t.Context(), l, secure, roomFor(100), http.NotFoundHandler(), seated(handle))
	})
	t.Cleanup(serving.Wait)
	return l.Addr().String()
}

// openAsBrowser connects from a foreign origin, and sends the
// frames under random masks as a browser does.
func openAsBrowser(t *testing.T, handle func(*Conn), frames ...ws.Frame) net.Conn {
	_, private := newKey(t)
	address := serveWeb(t, try.Value(tlsConfig(private)), handle)
	dialer := ws.Dialer{TLSConfig: &tls.Config{InsecureSkipVerify: true}, Header: ws.HandshakeHeaderString("Origin: https://wallet.example\r\n")}
	c, _, _, err := dialer.Dial(t.Context(), "wss://"+address+RelayPath)
	try.OK(t, err)
	t.Cleanup(func() { _ = c.Close() })
	for _, f := range frames {
		_, err := c.Write(ws.MustCompileFrame(ws.MaskFrame(f)))
		try.OK(t, err)
	}
	return c
}

func TestBrowserFragmentsPingsAndCloses(t *testing.T) {
	t.Run("read", func(t *testing.T) { sendFragmentsAPingAndAClose(t, echo) })
	t.Run("served by a worker", func(t *testing.T) { sendFragmentsAPingAndAClose(t, servedEcho(runWorker(t), nil)) })
}

func sendFragmentsAPingAndAClose(t *testing.T, handle func(*Conn)) {
	sent := randomFrame(200_000)
	c := openAsBrowser(t, handle,
		ws.NewFrame(ws.OpBinary, false, sent[:131_001]),
		ws.NewPingFrame([]byte("hello")),
		ws.NewFrame(ws.OpContinuation, true, sent[131_001:]),
		ws.NewCloseFrame(nil))
	want := slices.Concat(ws.MustCompileFrame(ws.NewPongFrame([]byte("hello"))),
		ws.MustCompileFrame(ws.NewBinaryFrame(sent)), ws.MustCompileFrame(ws.NewCloseFrame(nil)))
	got, err := io.ReadAll(c)
	try.OK(t, err)
	if !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes that are not a pong, the echo and a close (%d bytes)", len(got), len(want))
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	part := make([]byte, DefaultReadLimit/2+1)
	for name, c := range map[string]struct {
		frames []ws.Frame
		want   error
	}{
		"text":               {[]ws.Frame{ws.NewTextFrame(nil)}, errText},
		"stray continuation": {[]ws.Frame{ws.NewFrame(ws.OpContinuation, true, nil)}, ws.ErrProtocolContinuationUnexpected},
		"huge header alone":  {[]ws.Frame{{Header: ws.Header{Fin: true, OpCode: ws.OpBinary, Length: 1 << 62}}}, ErrTooLarge},
		"fragments add up":   {[]ws.Frame{ws.NewFrame(ws.OpBinary, false, part), ws.NewFrame(ws.OpContinuation, true, part)}, ErrTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			result := make(chan error, 1)
			openAsBrowser(t, func(c *Conn) { _, err := c.Read(); result <- err }, c.frames...)
			wantError(t, <-result, c.want)
		})
	}
}

func TestPlainRequestIsRefused(t *testing.T) {
	response, err := http.Get("http://" + serveWeb(t, nil, func(*Conn) { t.Error("handler ran") }) + RelayPath)
	try.OK(t, err)
	try.OK(t, response.Body.Close())
	if response.StatusCode != http.StatusBadRequest {
		t.Fatalf("status = %d, want 400", response.StatusCode)
	}
}

type closesCounted struct {
	net.Listener
	closes atomic.Int32
}

func (l *closesCounted) Close() error {
	l.closes.Add(1)
	return l.Listener.Close()
}

// A second close can come before the accepting goroutine knows of the stop, which then takes it for a failure.
func TestAWebPortThatStopsIsClosedOnce(t *testing.T) {
	l, ended := &closesCounted{Listener: listen(t)}, make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() { ended <- NodeEntrance().ServeWeb(ctx, l, nil, roomFor(1), http.NotFoundHandler(), echo) }()
	response, err := http.Get("http://" + l.Addr().String())
	try.OK(t, err)
	try.OK(t, response.Body.Close())
	stop()
	if err := <-ended; err != nil || l.closes.Load() != 1 {
		t.Errorf("it ended with %v, after %d closes", err, l.closes.Load())
	}
}
