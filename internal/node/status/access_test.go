package status

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheLivePageAdmitsNobodyWhileTheRevocationsAreFetched(t *testing.T) {
	key := format.GenerateKey()
	net := try.Value(format.NewNetwork("test", 1, []format.Operator{{Name: "only", Key: key.Address(), Seeds: []string{"127.0.0.1:1"}}}))
	server := serve.New(serve.Config{Network: net, Peers: peer.New(t.Context(), peer.Config{Network: net}), Loops: loop.House{{Revoked: new(access.List)}}})
	n := &Node{Parts: Parts{Config: server.Config, Server: server}}

	request, answer := httptest.NewRequest(http.MethodGet, "/live.json", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+string(try.Value(new(format.IssueToken(net, key, 9)).MarshalText())))
	n.admit(web.ViewerOf, func(http.ResponseWriter, *http.Request, *format.Token) {})(answer, request)
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("the answer is %d: %s", answer.Code, answer.Body)
	}
}
