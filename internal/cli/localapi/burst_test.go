package localapi

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestConnectionsThatAllOpenBeforeAnyWritesAreAnswered(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(http.NotFoundHandler(), slog.Default())
	server.Config.ReadHeaderTimeout = 0 // the test's machine may be slow
	server.Start()
	defer server.Close()
	conns := make([]net.Conn, min(1500, files.OpenLimit()/4))
	for i := range conns {
		conns[i] = try.Value(net.Dial("tcp", server.Listener.Addr().String()))
		t.Cleanup(func() { _ = conns[i].Close() })
	}
	time.Sleep(300 * time.Millisecond) // as a busy caller does
	for i, c := range conns {
		_, _ = io.WriteString(c, "GET / HTTP/1.0\r\n\r\n") // the read fails too
		if answer, err := io.ReadAll(c); len(answer) == 0 {
			t.Fatalf("connection %d got no answer: %v", i, err)
		}
	}
}
