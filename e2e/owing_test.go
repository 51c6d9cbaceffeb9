package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Administrators who replace their disks in turn wait for this command. A real node pays a small debt too soon to be seen owing.
func TestANodeThatOwesHistoryIsNotReady(t *testing.T) {
	n := newNetwork(t)
	config := n.nodeConfig(0, 0)
	n.run("node", "ready", "--config", config).exits(0)

	var paid atomic.Bool
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		holding := admin.Holding{Owes: true, Copy: outlook.Ailing}
		if paid.Load() {
			holding = admin.Holding{Copy: outlook.Whole}
		}
		_ = json.NewEncoder(w).Encode(holding)
	}))
	defer port.Close()
	settings := regexp.MustCompile(`(?m)^admin = .*$`).ReplaceAll(readTree(t, config), []byte(`admin = "`+port.Listener.Addr().String()+`"`))
	try.OK(t, os.WriteFile(config+".owing", settings, 0o600))
	n.run("node", "ready", "--config", config+".owing", "--timeout", "0").exits(1, "owes history")
	paid.Store(true)
	n.run("node", "ready", "--config", config+".owing", "--timeout", "0").exits(0)
}
