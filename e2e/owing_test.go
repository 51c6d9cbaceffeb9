package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Administrators who replace their disks in turn wait for this command. A real node pays a small debt too soon to be seen owing.
func TestANodeThatOwesHistoryIsNotReady(t *testing.T) {
	n := newNetwork(t)
	config := n.nodeConfig(0, 0)
	n.run("node", "ready", "--config", config).exits(0)

	var paid atomic.Bool
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(admin.Holding{Owes: !paid.Load()})
	}))
	defer port.Close()
	settings := regexp.MustCompile(`(?m)^admin = .*$`).ReplaceAll(readTree(t, config), []byte(`admin = "`+port.Listener.Addr().String()+`"`))
	try.OK(t, os.WriteFile(config+".owing", settings, 0o600))
	n.run("node", "ready", "--config", config+".owing", "--timeout", "0").exits(1, "owes history")
	paid.Store(true)
	n.run("node", "ready", "--config", config+".owing", "--timeout", "0").exits(0)
}

func TestARestartDoesNotCountOnOperatorsThatOweHistory(t *testing.T) {
	n := newNetwork(t)
	var debtors atomic.Int64
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		view := web.View{Needed: 3, Operators: slices.Repeat([]web.Operator{{Answers: true, Voting: true}}, 5), Without: new(web.Without)}
		for i := range debtors.Load() {
			view.Operators[4-i].Owed = 1
		}
		_ = json.NewEncoder(w).Encode(view)
	}))
	defer port.Close()
	settings, config := n.settings(0), n.nodeConfig(0, 0)+".owing"
	settings.Admin.Address = port.Listener.Addr().String()
	try.OK(t, settings.Save(config))
	debtors.Store(1)
	n.run("node", "may-restart", "--config", config).exits(0)
	debtors.Store(2)
	n.run("node", "may-restart", "--config", config).exits(1, "all the history")
}
