package deskd

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAFullDeskSaysSoAndLeavesTheIDOpen(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	var callers []net.Conn // that announce the longest body, and never send it
	for range maxOpenBytes / (maxBody + requestBytes) {
		caller := try.Value(net.Dial("tcp", strings.TrimPrefix(d.URL, "http://")))
		try.Value(fmt.Fprintf(caller, "POST /v1/payments HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"+
			"Expect: 100-continue\r\n\r\n", d.Secret, maxBody))
		try.Value(caller.Read(make([]byte, 100))) // the desk has begun to read it
		callers = append(callers, caller)
	}
	long := w.order("a", "300")
	long += strings.Repeat(" ", maxBody-len(long))
	if got := d.ask(503, "POST /v1/payments", long); got["code"] != "busy" || got["outcome"] != "in_doubt" {
		t.Errorf("got %v", got)
	}
	d.expectBalance(1000)

	for _, caller := range callers {
		try.OK(t, caller.Close())
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		request := try.Value(http.NewRequest("POST", d.URL+"/v1/payments", strings.NewReader(long)))
		request.Header.Set("Authorization", "Bearer "+d.Secret)
		response := try.Value(http.DefaultClient.Do(request))
		try.OK(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			break
		}
		if response.Header.Get("Retry-After") == "" || time.Now().After(deadline) {
			t.Fatal("got", response.Status)
		}
	}
	d.expectBalance(700)
}
