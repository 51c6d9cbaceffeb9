package e2e

import (
	"crypto/rand"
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

func folderIn(t *testing.T, parent string) string {
	folder := filepath.Join(parent, "noterelay-"+rand.Text())
	try.OK(t, os.Mkdir(folder, 0o700))
	t.Cleanup(func() { try.OK(t, os.RemoveAll(folder)) })
	return folder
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
	onDisk := folderIn(t, "/var/tmp") // the usual place may be in memory
	n := newNetwork(t)
	n.run("checkup", "--network", n.networkFile(), "--token", "net/token", "--account", "net/treasury.toml", "--key", n.desk(0)).finds("credit-from: anyone")
	n.fund(n.desk(0), 1) // which records that it credits anyone
	n.killTellers()
	first := n.startHost(n.tellers())
	// One host under two names is no standby.
	flags := []string{"--account", "net/treasury.toml", "--key", n.desk(0), "--tellers", n.tellers(), "--host", first.admin,
		"--host", strings.Replace(first.admin, "127.0.0.1", "localhost", 1)}
	equal(t, "a trial's findings", n.failedChecks(flags...), "archives, counters, recovery keys, senders, standbys, tokens")
	n.run("status", "--network", n.networkFile(), "--token", "net/token").prints("could wait for all 5")

	n.down()
	for operator := range 5 {
		settings := n.settings(operator)
		settings.DurableCounter, settings.Archive = onDisk, "history"
		try.OK(t, settings.Save(n.nodeConfig(operator, 0)))
	}
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	n.client("receive", "--key", n.desk(0), "--credit-from", "none").exits(0)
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
	equal(t, "an outage's findings", n.failedChecks(flags[:4]...), "operators, pages")
}

func TestCheckupFindsWhatATreasuryLacks(t *testing.T) {
	n := newNetwork(t)
	n.run("keygen", "--out", "lone.key").exits(0)
	key := try.Value(client.LoadKey(filepath.Join(n.home, "lone.key")))
	try.OK(t, files.WriteAccount(filepath.Join(n.home, "bare.toml"), &client.Account{Name: "bare", Partitions: []client.Address{key.Address()}}))
	n.client("checkup", "--account", "bare.toml", "--key", "lone.key").
		finds("names no bank", "names no auditor", "has no tellers", "does not list it", "has not joined", "has no recovery key")
}

func TestCheckupFindsAPageThatLacksTheTreasuryAndACounterInMemory(t *testing.T) {
	inMemory := folderIn(t, "/dev/shm")
	n := newNetwork(t)
	n.down()
	settings := n.settings(0)
	settings.DurableCounter = inMemory
	try.OK(t, settings.Save(n.nodeConfig(0, 0)))
	n.up()
	n.run("network", "trust", "--network", n.networkFile(), "--account", n.found("later", nil, "a")).exits(0)
	n.client("checkup").finds("page of operator-3 does not know the treasury", "operator-0, operator-1, operator-2, operator-3, operator-4.\",\"what_to_do\":\"Have each follow")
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
