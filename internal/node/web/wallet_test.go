package web

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestALinkOpensAPageThatIsUp(t *testing.T) {
	node := Handler(try.Value(format.NewNetwork("test", 1, []format.Operator{{}})), http.NotFoundHandler())
	serve := func(h http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server
	}
	up, dead := serve(node.ServeHTTP), serve(node.ServeHTTP)
	frozen := serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	proxy := serve(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "Back soon") })
	dead.Close()
	upOf := func(servers ...*httptest.Server) string {
		var operator format.Operator
		for _, server := range servers {
			operator.Web = append(operator.Web, strings.Replace(server.URL, "http", "ws", 1)+"/relay")
		}
		return new(WalletPages).Up(t.Context(), try.Value(format.NewNetwork("test", 1, []format.Operator{operator})))
	}
	for name, first := range map[string]*httptest.Server{"a dead node": dead, "a frozen one": frozen, "a proxy": proxy} {
		try.Until(t, "the link passes over "+name, func() bool { return upOf(first, up) == up.URL+"/wallet/" })
	}
	if page := upOf(proxy, dead); page != proxy.URL+"/wallet/" {
		t.Errorf("with no page up, the link is to %q", page)
	}
}

func TestThePagesAreCompressedAndFetchedOnce(t *testing.T) {
	node := Handler(try.Value(format.NewNetwork("test", 1, []format.Operator{{}})), http.NotFoundHandler())
	get := func(path, encodings, tag string) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequest("GET", path, nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", encodings)
		request.Header.Set("If-None-Match", tag)
		node.ServeHTTP(answer, request)
		return answer
	}
	for _, path := range []string{"/", "/live.js", "/wallet/", "/wallet/noterelay.js", "/wallet/page.css"} {
		plain, packed := get(path, "br, gzip;q=0.0", ""), get(path, "br, gzip;q=0.5", `W/"older"`)
		size, kind := plain.Body.Len(), plain.Header().Get("Content-Type")
		if packed.Body.Len() > size/2 || packed.Header().Get("Content-Type") != kind {
			t.Errorf("%s has %d bytes, and packed %d, with %v", path, size, packed.Body.Len(), packed.Header())
		}
		if string(try.Value(io.ReadAll(try.Value(gzip.NewReader(packed.Body))))) != plain.Body.String() {
			t.Errorf("%s unpacks to other bytes", path)
		}
		if again := get(path, "gzip", packed.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s is sent again, with status %d", path, again.Code)
		}
	}
	if missing := get("/wallet/none.js", "gzip", ""); missing.Code != http.StatusNotFound {
		t.Errorf("a missing file has status %d", missing.Code)
	}
}
