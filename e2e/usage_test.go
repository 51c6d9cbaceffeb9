package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestReadmeWalkthrough(t *testing.T) {
	u := newQuickUser(t)
	readme, err := os.ReadFile("../README.md")
	try.OK(t, err)
	script := regexp.MustCompile("(?s)```sh\n(noterelay dev up.*?)```").FindSubmatch(readme)
	if script == nil {
		t.Fatal("the README has no walkthrough")
	}
	t.Cleanup(func() { u.run("dev", "down", "--dir", "net") })
	got := u.startProgram("bash", "-euo", "pipefail", "-c", string(script[1])).wait().exits(0)
	for _, want := range []string{"saved", `memo: "deposit 1"`, "paid 100 USD, got 80 EUR", "USD  100", "The audit passed", "There is a majority"} {
		if !strings.Contains(got.stdout, want) {
			t.Errorf("wanted %q from %v", want, got)
		}
	}
}

func TestDemoChecksItselfAndCleansUp(t *testing.T) {
	u := newQuickUser(t)
	scratch := t.TempDir()
	u.env = append(u.env, "TMPDIR="+scratch)
	leftovers := func() []string {
		dirs, _ := filepath.Glob(filepath.Join(scratch, "noterelay-demo-*"))
		return dirs
	}
	got := object[struct {
		OK              bool
		Saved, Consumed int
	}](u.run("demo", "--json").exits(0, "4 of 5", "is now stopped", "its teller has paid 1250 cents, and says that 48750 are left",
		"traded 2700 USD cents for 2500 EUR cents", "trades have both legs"))
	if !got.OK || got.Saved == 0 || got.Consumed < got.Saved {
		t.Fatalf("summary: %+v", got)
	}
	equal(t, "folders left", len(leftovers()), 0)

	demo := u.start("demo")
	for line := ""; !strings.Contains(line, "saved/s"); {
		line = demo.line()
	}
	nodes := (&network{user: u, dir: leftovers()[0]}).nodes()
	try.OK(t, demo.cmd.Process.Signal(os.Interrupt))
	demo.wait().exits(1, "interrupted")
	equal(t, "folders left after Ctrl-C", len(leftovers()), 0)
	for _, node := range nodes {
		eventually(t, "the nodes are gone", func() bool { return devnet.Gone(node.PID) })
	}
}

func TestCopiedNetworkRunsBesideTheOriginal(t *testing.T) {
	n := newNetwork(t)
	id := n.transfer("send", n.wallet, n.desk(0), 5)
	originals := n.nodes()
	copied := &network{n.user, filepath.Join(n.home, "a copy"), n.wallet}
	local := n.devnet()
	try.OK(t, local.Pause(t.Context(), local.Processes()...)) // a steady disk, with live pids in the folder
	try.OK(t, os.CopyFS(copied.dir, os.DirFS(n.dir)))
	try.OK(t, local.Signal(syscall.SIGCONT, local.Processes()...))

	copied.down()
	copied.up()
	copied.receive(copied.desk(0), id)
	for i, node := range copied.nodes() {
		if node.PID == originals[i].PID || !strings.HasPrefix(node.DataDir, copied.dir) {
			t.Errorf("the copy lists %+v", node)
		}
	}
	copied.down()
	n.awaitVoters(0, 1, 2, 3, 4)
	sameNotes(t, n.inbox(n.desk(0)), id)
}

func TestDownAndUpKeepPortsAndData(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 8)
	ports := readTree(t, filepath.Join(n.dir, "network.toml"))
	n.signal(syscall.SIGSTOP, 0)
	n.down()
	for _, node := range n.nodes() {
		equal(t, "pid of a stopped node", node.PID, 0)
		log := objects[struct{ Msg string }](t, string(readTree(t, filepath.Join(node.DataDir, "..", "node.log"))))
		equal(t, "last log message", log[len(log)-1].Msg, "stopped")
	}
	n.run("dev", "up", "--dir", n.dir, "--desks", "4").exits(2, "--desks 3")
	n.up()
	equal(t, "network file", string(readTree(t, filepath.Join(n.dir, "network.toml"))), string(ports))
	n.holds(n.desk(0), 8)
}

func TestConcurrentSendsShareTheDefaultState(t *testing.T) {
	n := newNetwork(t)
	var sends []*process
	for i := range 12 {
		sends = append(sends, n.startTransfer("send", n.wallet, n.desk(0), 1, "--id", strconv.Itoa(i/2)))
	}
	var ids []string
	for i, send := range sends {
		if id := object[outcome](send.wait().exits(0)).NoteID; i%2 == 0 {
			ids = append(ids, id)
		} else {
			equal(t, "note of a repeated --id", id, ids[i/2])
		}
	}
	n.receive(n.desk(0), ids...)
}

func TestReceivePrintsWhatAnEarlierRunCommittedAndLost(t *testing.T) {
	n := newNetwork(t)
	id := n.transfer("send", n.wallet, n.desk(0), 5)
	n.startProgram("bash", "-c", "noterelay receive --timeout 90s --network net/network.toml --token net/token --key net/desks/0.key >/dev/full").wait().exits(1)
	n.holds(n.desk(0), 5)
	sameNotes(t, objects[note](t, n.client("receive", "--key", n.desk(0)).exits(0).stdout), id)
	n.receive(n.desk(0))
}

func TestMemosCannotControlTheTerminal(t *testing.T) {
	n := newNetwork(t)
	const memo = "café \x1b[2J\r\n\u202e\tend"
	n.transfer("send", n.wallet, n.desk(0), 1, "--memo", memo)
	equal(t, "memo in JSON", n.inbox(n.desk(0))[0].Memo, memo)
	text := n.client("inbox", "--key", n.desk(0), "--json=false").exits(0).stdout
	if !strings.Contains(text, `"café \x1b[2J\r\n\u202e\tend"`) {
		t.Fatalf("inbox printed %q", text)
	}
}

func TestBadInputSendsNothing(t *testing.T) {
	n := newNetwork(t)
	id := n.transfer("send", n.wallet, n.desk(0), 5, "--id", "taken")
	address := n.address(n.desk(0))
	typo := address[:10] + map[bool]string{true: "b", false: "a"}[address[10] == 'a'] + address[11:]
	for _, bad := range [][2]string{
		{"--amount", "-1"}, {"--amount", "1.5"}, {"--amount", "0x10"}, {"--amount", "18446744073709551616"},
		{"--to", typo}, {"--via", "5"}, {"--timeout", "0s"}, {"--id", "taken"},
		{"--key", "missing.key"}, {"--token", n.wallet}, {"--network", n.wallet},
	} {
		got := n.startTransfer("send", n.wallet, n.desk(0), 6, bad[:]...).wait().exits(2, bad[0])
		equal(t, "output", got.stdout, "")
	}
	key := n.address(n.wallet)
	n.run("keygen", "--out", n.wallet).exits(2, "exists")
	equal(t, "key after keygen over it", n.address(n.wallet), key)
	n.account("root", "--key", n.wallet).exits(2, "desks or auditors")

	n.receive(n.desk(0), id)
	equal(t, "overdraft", object[outcome](n.startTransfer("pay", n.desk(0), n.wallet, 6).wait().exits(3, "balance")).Outcome, "refused")
	n.holds(n.desk(0), 5)
}
