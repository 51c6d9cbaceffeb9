package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOperatorsGuide(t *testing.T) {
	u := newUser(t)
	const page = "docs/operators.md"
	text := readText(t, "../"+page)
	handovers := between(t, text, "## 8.", "To stop this page's network") // TestSeatsGuide follows these
	// A note is counted once it is filed, which takes less time than a person does to type.
	const watch = "noterelay node status --config acme/node.toml"
	text = strings.Replace(text, watch, "until "+watch+` | grep "$bob" >/dev/null; do sleep 0.1; done; `+watch, 1)
	got := u.followPart(page, strings.Replace(text, handovers, "", 1), "saved", "5 of 5 operators have saved that", "token is revoked", "shut out",
		"There is a majority: 5 of 5", "/#token=", "safe to switch off", "125")
	ids := regexp.MustCompile(`Its id is (\w+)`).FindAllString(got.stdout, -1)
	equal(t, "founders with the same id", strings.Count(got.stdout, ids[0]), 5)
	if bob := u.run("address", "--key", "bob.key").stdout; !regexp.MustCompile(`WAITING +MAILBOX\n1 +` + bob).MatchString(got.stdout) {
		t.Errorf("node status does not name the deepest mailbox in %v", got)
	}
	for _, secret := range []string{"acme", "acme/operator.key", "acme/data", "alice.token"} {
		info, err := os.Stat(filepath.Join(u.home, secret))
		try.OK(t, err)
		equal(t, "others' access to "+secret, info.Mode().Perm()&0o077, 0)
	}

	before := string(readTree(t, filepath.Join(u.home, "acme", "operator.key")))
	for command, advice := range map[string]string{
		"operator new --dir acme --name acme --seed 127.0.0.1:1":                                       "exists",
		"operator new --dir new --name new --seed nowhere":                                             "host:port",
		"operator new --dir new --name new --seed 127.0.0.1:1 --web wss://127.0.0.1/relay":             "--web-listen",
		"network found --name coop --out acme/network.toml acme/card.toml":                             "exists",
		"network found --name coop --out new acme/card.toml acme/card.toml":                            "same name or key",
		"token issue --config acme/node.toml --out alice.token":                                        "exists",
		"token revoke --config birch/node.toml --token alice.token":                                    "acme issued this token",
		"token revoke --config birch/node.toml --id 12":                                                "32 hexadecimal digits",
		"node add --dir acme-2 --key acme/operator.key --network acme/network.toml --join localhost:1": "node run --config",
		"node add --dir acme-3 --key bob.key --network acme/network.toml --join localhost:1":           "not the key of any operator",
	} {
		u.run(strings.Fields(command)...).exits(2, advice)
	}
	equal(t, "the key", string(readTree(t, filepath.Join(u.home, "acme", "operator.key"))), before)
	u.run("node", "status", "--config", "acme/node.toml").exits(1, "does not answer", "node run")
}

func TestRunbookDrills(t *testing.T) {
	runGuide(t, "docs/drills.md", `"before the drills"`, `"after the upgrade"`, `"while a disk is lost"`,
		`"with three back from a reboot"`, `"after the backup"`, `"before the mistake"`, `"after the recovery"`,
		`"after a power cut"`, `"with two still dark"`)
}

func (n *network) nodeConfig(operator, index int) string {
	return filepath.Join(n.dir, "operators", strconv.Itoa(operator), fmt.Sprint("node-", index), "node.toml")
}

// settings reads the configuration of an operator's first node.
func (n *network) settings(operator int) *nodeconf.File {
	n.Helper()
	config, err := nodeconf.Load(n.nodeConfig(operator, 0))
	try.OK(n.T, err)
	return config
}

// request returns the status and the body. Headers are pairs of a name and a value.
func request(t *testing.T, method, url string, headers ...string) (int, string) {
	t.Helper()
	r, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	try.OK(t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host, r.Close = r.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(r)
	try.OK(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	try.OK(t, err)
	return response.StatusCode, string(body)
}

func TestMetricsFollowTheNetworkAndCoverTheAlerts(t *testing.T) {
	n := newNetwork(t)
	admin := "http://" + n.settings(0).Admin.Address
	var metrics string
	show := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			eventually(t, "the metrics show "+line, func() bool {
				_, metrics = request(t, "GET", admin+"/metrics")
				return strings.Contains(metrics, "\nnoterelay_"+line+"\n")
			})
		}
	}
	n.transfer("send", n.wallet, n.desk(0), 5, "--via", "0")
	show("notes_saved_total 1", "ack_seconds_count 1", "deepest_mailbox_notes 1", "ready 1", `operator_voting{name="operator-4",operator="4"} 1`)
	for _, name := range regexp.MustCompile(`noterelay_\w+`).FindAllString(string(readTree(t, "../deploy/alerts.yml")), -1) {
		if !regexp.MustCompile("^noterelay_(desk|teller|gateway)_").MatchString(name) && !regexp.MustCompile("\n"+name+"[ {]").MatchString(metrics) {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}

	n.kill(0, 3, 4)
	try.OK(t, os.RemoveAll(n.nodes()[0].DataDir))
	n.restart(0)
	n.run("node", "ready", "--config", n.nodeConfig(0, 0), "--timeout", "0").exits(1, "not ready")
	n.awaitVoters(1, 2)
	show("ready 0", `operator_voting{name="operator-4",operator="4"} 0`, `operator_voting{name="operator-1",operator="1"} 1`)
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 503} {
		status, _ := request(t, "GET", admin+path)
		equal(t, path+" while catching up", status, want)
	}
	n.restart(3)
	show("ready 1", "deepest_mailbox_notes 1")

	n.kill(0)
	n.restart(0)
	n.awaitVoters(0, 1, 2, 3)
	show("deepest_mailbox_notes 1") // though nothing has touched it since the start
}

func TestAdminPortGuardsItself(t *testing.T) {
	n := newNetwork(t)
	admin := "http://" + n.settings(0).Admin.Address
	for _, c := range []struct {
		method, path string
		headers      []string
		want         int
	}{
		{"GET", "/live.json", []string{"Sec-Fetch-Site", "same-origin", "Origin", admin}, 200},
		{"GET", "/live.json", []string{"Sec-Fetch-Site", "cross-site"}, 403},
		{"GET", "/metrics", []string{"Origin", "https://other.example"}, 403},
		{"GET", "/metrics", []string{"Host", "other.example"}, 403},
		{"POST", "/retire", nil, 401},
		{"POST", "/revoke", []string{"Authorization", "Bearer wrong"}, 401},
	} {
		status, _ := request(t, c.method, admin+c.path, c.headers...)
		equal(t, fmt.Sprint(c), status, c.want)
	}
	status, _ := request(t, "GET", "http://"+n.settings(0).Web.Address+"/metrics")
	equal(t, "metrics on the browsers' port", status, 404)
	n.run("node", "retire", "--config", n.nodeConfig(0, 0)).exits(1, "no other node")
}
