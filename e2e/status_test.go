package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

// statusText runs 'status' as a person or a probe does, without --json.
func (n *network) statusText(flags ...string) result {
	n.Helper()
	access := []string{"status", "--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")}
	return n.run(append(access, flags...)...)
}

func (n *network) statusSays(want string) {
	n.Helper()
	eventually(n.T, "status says "+want, func() bool { return strings.Contains(n.statusText().stdout, want) })
}

func TestAMajorityIsJudgedByShard(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "3", "--shards", "32")
	b := phoneAt(t, n.liveLink("--via", "4"))
	b.shows("#verdict.good", "5 of 5")

	n.killNode(0, 0)
	n.killNode(1, 1)
	n.killNode(2, 2)
	b.shows("#verdict.warn", "Majority in every shard, so writes go on: 2 of 5")
	b.screenshot("three-nodes-down")
	n.statusSays("There is a majority in every shard")
	n.statusText().exits(0)
	c := n.library()
	for range 20 {
		n.leave(c, client.GenerateKey().Address(), 1)
	}

	n.killNode(0, 1)
	n.killNode(3, 1)
	b.shows("#verdict.bad", "% of shards")
	n.statusSays(" of 32 shards: ")
	n.statusText().exits(3, "writes to their addresses are refused")
}

// split starts the operators again, each reaching only those on its own side.
func (n *network) split(sides ...int) {
	n.Helper()
	door, err := net.Listen("tcp", "127.0.0.1:0") // it answers nobody
	try.OK(n.T, err)
	n.Cleanup(func() { try.OK(n.T, door.Close()) })

	n.kill(0, 1, 2, 3, 4)
	for operator, side := range sides {
		relay := n.library().Network()
		for other := range sides {
			if sides[other] != side {
				relay.Operators[other].Seeds = []string{door.Addr().String()}
			}
		}
		settings := n.settings(operator)
		settings.Network = filepath.Join(n.home, fmt.Sprint("side-", operator, ".toml"))
		try.OK(n.T, files.WriteNetwork(settings.Network, relay))
		try.OK(n.T, settings.Save(n.nodeConfig(operator, 0)))
	}
	n.restart(0, 1, 2, 3, 4)
}

func TestThereIsNoMajorityInASplit(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	link := n.liveLink()
	n.split(0, 0, 1, 1, 2)
	n.statusSays("5 of 5 operators vote, but no 3 of them reach each other")
	n.startTransfer("send", n.wallet, n.desk(0), 1, "--timeout", "2s").wait().exits(3)
	n.statusText().exits(3, "no majority")
	phoneAt(t, link).shows("#verdict.bad", "No majority")
}

func TestStatusSeesFrozenOperatorsAtItsFirstLook(t *testing.T) {
	n := newNetwork(t)
	n.statusText().exits(0)
	n.signal(syscall.SIGSTOP, 2, 3, 4)
	n.statusText().exits(3, "no majority")
}

func TestADeadTokenIsBlamedAndAGoodOneMendsThePage(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	issuer, tokenFile := n.nodeConfig(1, 0), filepath.Join(n.home, "viewer")
	id := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", tokenFile).exits(0)).ID
	b := phoneAt(t, n.liveLink("--token", tokenFile))
	b.shows("#account", "3 desks")

	n.run("token", "revoke", "--config", issuer, "--id", id).exits(0)
	got := n.statusText("--token", tokenFile).exits(1, "token is revoked")
	equal(t, "what status says of the network", got.stdout, "")
	n.client("status", "--token", tokenFile).exits(1, "token is revoked")

	b.shows("#trouble", "revoked")
	b.fill("#token", n.token())
	b.click("#entry button")
	b.shows("#verdict.good", "5 of 5")
	b.shows("#locked", "desks and auditors")
	equal(t, "the old root, or its error", b.text("#fold, #root-error"), "")
	b.hides("#uncounted")
}

func TestLargeNotesAreCountedOnceOrMarkedAsAnEstimate(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	sendTwice := func(count int) {
		notes := make([]client.Note, count)
		for i := range notes {
			payment := client.Payment{To: n.deskAddress(1), Memo: make([]byte, 60_000)}
			notes[i] = try.Value(client.Seal(n.library().Network(), client.GenerateKey(), payment))
		}
		for operator := range 2 {
			for _, result := range n.clientVia(operator, patience).SendNotes(t.Context(), notes...) {
				try.OK(t, result.Err)
			}
		}
	}
	sendTwice(9)
	b := phoneAt(t, n.liveLink())
	b.shows("#mailboxes", "desk 1\n9")
	n.statusSays(" 9 waiting")

	// A node stores one copy of these, so it takes 80 to pass the 4 MiB that it reads through.
	sendTwice(71)
	b.shows("#mailboxes", "desk 1\nabout ")
	n.statusSays(" about ")
}

func TestLivePageNamesTheDesksAndMarksOneThatLeft(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	b := phoneAt(t, n.liveLink())
	b.shows("#account", "under one root")
	n.serveDirectory(0, "USD=2")
	n.leave(n.library(), n.deskAddress(0), 2)
	b.shows("#partitions", "<b>Harbour</b>")
	b.shows("#mailboxes", "<b>Harbour</b>\n2")

	n.leave(n.library(), n.deskAddress(2), 1)
	n.member(n.desk(0), "propose", "--remove", n.address(n.desk(2)), "--threshold", "2", "--out", "exit").exits(0)
	apply := []string{"--change", "exit", "--abandon"}
	for desk := range 3 {
		apply = append(apply, fmt.Sprint("signed", desk))
		n.member(n.desk(desk), "sign", "--change", "exit", "--abandon", "--out", apply[len(apply)-1]).exits(0)
	}
	n.member(n.desk(0), "apply", apply...).exits(0)
	b.shows("#account", "2 desks and 2 tellers under one root, and 1 that left")
	b.shows("#partitions .left", "left")
	eval[chromedp.Void](b, `document.querySelector("#terms summary").click()`)
	b.shows("#terms", "Root age")
	b.screenshot("names")
}

// serveDirectory has an operator serve a signed directory, which names desk 0 and gives an asset's decimals.
func (n *network) serveDirectory(operator int, asset string) {
	n.Helper()
	file := filepath.Join(n.home, "directory.json")
	directory := func(args ...string) {
		n.run(append([]string{"directory", "--network", filepath.Join(n.dir, "network.toml")}, args...)...).exits(0)
	}
	n.run("account", "card", "--role", "desk", "--name", "<b>Harbour</b>", "--key", n.desk(0), "--out", "harbour.card").exits(0)
	directory("draft", "--account", filepath.Join(n.dir, "treasury.toml"), "--asset", asset, "--out", file, "harbour.card")
	directory("sign", "--key", n.desk(0), file)
	directory("sign", "--key", n.desk(1), file)
	n.kill(operator)
	settings := n.settings(operator)
	settings.Directory = file
	try.OK(n.T, settings.Save(n.nodeConfig(operator, 0)))
	n.restart(operator)
}
