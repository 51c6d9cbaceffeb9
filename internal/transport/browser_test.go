package transport

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"noterelay.example/noterelay/internal/testnet/try"
)

// openAsBrowser connects from a foreign origin, and sends the
// frames under random masks as a browser does.
func openAsBrowser(t *testing.T, handle func(*Conn), frames ...ws.Frame) net.Conn {
	server := httptest.NewUnstartedServer(browsers(100, handle))
	server.Listener = sockets{server.Listener}
	server.StartTLS()
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	dialer := ws.Dialer{TLSConfig: config, Header: ws.HandshakeHeaderString("Origin: https://wallet.example\r\n")}
	c, _, _, err := dialer.Dial(t.Context(), strings.Replace(server.URL, "https", "wss", 1))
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
	server := httptest.NewUnstartedServer(browsers(100, func(*Conn) { t.Error("handler ran") }))
	server.Listener = sockets{server.Listener}
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	try.OK(t, err)
	try.OK(t, response.Body.Close())
	if response.StatusCode != http.StatusBadRequest {
		t.Fatalf("status = %d, want 400", response.StatusCode)
	}
}
