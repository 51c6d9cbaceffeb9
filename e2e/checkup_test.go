package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (r result) finds(findings ...string) {
	r.t.Helper()
	for _, finding := range findings {
		equal(r.t, "it finds that "+finding, strings.Contains(r.exits(1).stdout, finding), true)
	}
}

func TestTheGuideToGoingLive(t *testing.T) {
	runGuide(t, "docs/going-live.md", "no durable counter", "not yet")
}

// failedChecks names the checks that have findings, each once.
func (n *network) failedChecks(flags ...string) string {
	n.Helper()
	got := n.client("checkup", flags...)
	var checks []string
	for _, finding := range object[struct{ Findings []struct{ Check string } }](got).Findings {
		checks = append(checks, finding.Check)
	}
	got.exits(min(len(checks), 1))
	slices.Sort(checks)
	return strings.Join(slices.Compact(checks), ", ")
}

func TestCheckupPassesATrialOnceEachFindingIsMended(t *testing.T) {
	n := newNetwork(t)
	n.killTellers()
	first := n.startHost(n.tellers())
	// One host under two names is no standby.
	flags := []string{"--account", "net/treasury.toml", "--key", n.desk(0), "--tellers", n.tellers(), "--host", first.admin,
		"--host", strings.Replace(first.admin, "127.0.0.1", "localhost", 1)}
	equal(t, "a trial's findings", n.failedChecks(flags...), "archives, counters, recovery keys, standbys, tokens")
	n.run("status", "--network", n.networkFile(), "--token", "net/token").prints("could wait for all 5")

	n.down()
	for operator := range 5 {
		settings := n.settings(operator)
		settings.DurableCounter, settings.Archive = filepath.Join(n.home, "counters"), "history"
		try.OK(t, os.MkdirAll(settings.DurableCounter, 0o700))
		try.OK(t, settings.Save(n.nodeConfig(operator, 0)))
	}
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	try.OK(t, os.Remove(files.RecoveryBeside(n.desk(0))))
	try.OK(t, os.RemoveAll(files.RecoveryFolder(n.tellers())))
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--tellers", "8", "--out", "year.token").exits(0)
	expires := try.Value(client.LoadToken(filepath.Join(n.home, "year.token"))).Expires
	equal(t, "days that a token lasts by default", time.Until(expires.Time()).Round(24*time.Hour), 365*24*time.Hour)
	try.OK(t, os.Rename(filepath.Join(n.home, "year.token"), filepath.Join(n.dir, "token")))
	first.kill()
	flags = append(flags[:6], "--host", n.startHost(n.tellers()).admin, "--host", n.startHost(n.tellers()).admin)
	eventually(t, "nothing is found", func() bool { return n.failedChecks(flags...) == "" })
	n.run("status", "--network", n.networkFile(), "--token", "net/token").prints("any 3 of the 5 operators with durable counters")

	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--for", "240h", "--out", "brief.token").exits(0)
	n.run("checkup", "--network", n.networkFile(), "--token", "brief.token").finds("This token expires at")
	n.kill(2, 3, 4)
	equal(t, "an outage's findings", n.failedChecks(flags[:4]...), "operators")
}

func TestCheckupFindsWhatATreasuryLacks(t *testing.T) {
	n := newNetwork(t)
	n.run("keygen", "--out", "lone.key").exits(0)
	key := try.Value(client.LoadKey(filepath.Join(n.home, "lone.key")))
	try.OK(t, files.WriteAccount(filepath.Join(n.home, "bare.toml"), &client.Account{Name: "bare", Partitions: []client.Address{key.Address()}}))
	n.client("checkup", "--account", "bare.toml", "--key", "lone.key").
		finds("names no bank", "names no auditor", "has no tellers", "does not list it", "has not joined", "has no recovery key")
}

func TestInitIfNewNeverMakesASecondFirstDisk(t *testing.T) {
	n := newNetwork(t)
	n.down()
	data := n.nodes()[0].DataDir
	try.OK(t, os.RemoveAll(data))
	n.run("node", "init", "--config", n.nodeConfig(0, 0), "--if-new").prints("past its founding")
	_, err := os.Stat(data)
	equal(t, "the data folder is still missing", os.IsNotExist(err), true)
}
