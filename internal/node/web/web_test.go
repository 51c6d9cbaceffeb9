package web

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestNoTokenIsLedToAPlainAddress(t *testing.T) {
	const plain, secure = "ws://plain.example/relay", "wss://secure.example/relay"
	if link := Link(format.Operator{Web: []string{plain}}, &Ticket{}, nil); link != "" {
		t.Errorf("linked to %s", link)
	}
	both := format.Operator{Web: []string{plain, secure}}
	if link := Link(both, &Ticket{}, nil); !strings.HasPrefix(link, "https://secure.example/#token=") {
		t.Errorf("linked to %s", link)
	}
	network, err := format.NewNetwork("test", 1, []format.Operator{both})
	if err != nil {
		t.Fatal(err)
	}
	answer := httptest.NewRecorder()
	Handler(network, http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequest("GET", "/network.json", nil))
	if text := answer.Body.String(); strings.Contains(text, plain) || !strings.Contains(text, secure) {
		t.Errorf("wallets are told %s", text)
	}
}

func TestWalletsAreToldEachTreasurysTellersInOrder(t *testing.T) {
	network, err := format.NewNetwork("test", 1, []format.Operator{{}})
	if err != nil {
		t.Fatal(err)
	}
	network.Tellers = map[format.Hash][]format.Address{{1}: {{3}, {2}}}
	answer := httptest.NewRecorder()
	Handler(network, http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequest("GET", "/network.json", nil))
	var got struct {
		Tellers map[format.Hash][]format.Address
	}
	if err := json.Unmarshal(answer.Body.Bytes(), &got); err != nil || !reflect.DeepEqual(got.Tellers, network.Tellers) {
		t.Errorf("wallets are told %s (%v)", answer.Body, err)
	}
}
