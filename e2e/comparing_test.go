package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Real nodes are this slow only with many shards, and far apart.
func TestGuardsWaitForAComparisonThatIsGettingOn(t *testing.T) {
	n := newNetwork(t)
	var stalled atomic.Bool
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		age, _ := time.ParseDuration(r.URL.Query().Get("age"))
		holding := admin.Holding{Copy: outlook.Whole}
		view := web.View{Without: &web.Without{OperatorsScarce: []int{0}}}
		if r.URL.Path == "/retire" {
			if age < time.Second || stalled.Load() {
				holding = admin.Holding{Copy: outlook.Behind, Advancing: !stalled.Load()}
			}
			_ = json.NewEncoder(w).Encode(holding)
			return
		}
		if age < 17*time.Second {
			view.Operators, view.Without.NodeScarce = []web.Operator{{Comparing: true, Advancing: true}}, 1
		}
		_ = json.NewEncoder(w).Encode(view)
	}))
	defer port.Close()
	config := n.nodeConfig(0, 0) + ".far"
	settings := regexp.MustCompile(`(?m)^admin = .*$`).ReplaceAll(readTree(t, n.nodeConfig(0, 0)), []byte(`admin = "`+port.Listener.Addr().String()+`"`))
	try.OK(t, os.WriteFile(config, settings, 0o600))
	n.run("node", "may-restart", "--config", config).exits(0)
	n.run("node", "ready", "--config", config, "--timeout", "0").exits(0)
	stalled.Store(true)
	n.run("node", "ready", "--config", config, "--timeout", "0").exits(1, "not ready")
}
