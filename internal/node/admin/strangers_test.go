package admin

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestIdleStrangersGiveWayAndHoldersOfTheSecretDoNot(t *testing.T) {
	const most, crowd = 8, 40
	server := httptest.NewUnstartedServer(Require("secret", http.NotFoundHandler()))
	BoundStrangers(server.Config, most, leastStay)
	server.Start()
	defer server.Close()
	answers := func(c net.Conn, secret string) bool {
		_, _ = fmt.Fprintf(c, "HEAD / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", secret) // the read fails too
		response, err := http.ReadResponse(bufio.NewReader(c), &http.Request{Method: http.MethodHead})
		return err == nil && response.Body.Close() == nil
	}
	open := func(secret string) net.Conn {
		c := try.Value(net.Dial("tcp", server.Listener.Addr().String()))
		t.Cleanup(func() { _ = c.Close() })
		if !answers(c, secret) {
			t.Fatal("a new connection got no answer")
		}
		return c
	}
	holder := open("secret")
	var strangers []net.Conn
	for range crowd {
		strangers = append(strangers, open("guess"))
	}
	kept := 0
	for _, c := range strangers {
		if answers(c, "guess") {
			kept++
		}
	}
	if held := answers(holder, "secret"); kept != most || !held {
		t.Errorf("it kept %d strangers, want %d; it kept the holder: %v", kept, most, held)
	}
}
