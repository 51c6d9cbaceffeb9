package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// newDesk returns the key of a desk made as in production.
func (n *network) newDesk(name string) string {
	n.Helper()
	n.sub("account", "card", "--role", "desk", "--name", name, "--key", name+".key", "--out", name+".card").exits(0)
	return name + ".key"
}

func (n *network) dollars(key string) string {
	n.Helper()
	return object[balance](n.client("balance", "--key", key).exits(0)).Balances["USD"]
}

func TestReceiveCreditsWhatARunningDeskWould(t *testing.T) {
	n := newNetwork(t)
	fx, rates, bank := n.newDesk("fx"), n.newDesk("rates"), n.desk(0)
	n.sub("account", "found", "--name", "t", "--out", "t.toml", "fx.card", "rates.card").exits(0)
	n.auditBriefly("t.toml", fx).exits(1, "nothing was checked", "account join")
	n.sub("account", "join", "--account", "t.toml", "--key", rates).exits(0)

	deposit := n.transfer("send", bank, fx, 100)
	n.transfer("send", n.wallet, fx, 7000)
	n.client("receive", "--key", fx, "--account", "t.toml").exits(2, "--credit-from", "Nothing was consumed")
	equal(t, "notes that still wait", len(n.inbox(fx)), 2)
	got := n.client("receive", "--key", fx, "--account", "t.toml", "--credit-from", n.address(bank)).exits(0, "7000 USD from "+n.address(n.wallet))
	sameNotes(t, objects[note](t, got.stdout), deposit)
	equal(t, "fx's balance", n.dollars(fx), "100")

	// A colleague's payment needs no flag. An outsider's goes back, and both sides see that.
	n.receive(rates, n.transfer("pay", fx, rates, 30))
	n.fund(n.wallet, 9)
	payment := n.transfer("pay", n.wallet, rates, 9, "--id", "order")
	eventually(t, "the payment arrives", func() bool { return len(n.inbox(rates)) == 1 })
	equal(t, "the notes credited", n.client("receive", "--key", rates).exits(0, "credits nothing", "goes back").stdout, "")
	equal(t, "rates' balance", n.dollars(rates), "30")
	eventually(t, "the return arrives", func() bool { return len(n.inbox(n.wallet)) == 1 })
	equal(t, "the note that came back", object[map[string]any](n.client("receive", "--key", n.wallet).exits(0))["returns"], any(payment))
	equal(t, "the wallet's balance", n.dollars(n.wallet), "9")
	equal(t, "returned", object[map[string]any](n.client("fate", "--key", n.wallet, "--id", "order").exits(0))["returned"], true)

	// The key file speaks for every writer.
	path := filepath.Join(n.home, rates)
	try.OK(t, os.WriteFile(path, []byte(readText(t, path)+"\n# credit-from: "+n.address(bank)+"\n"), 0o600))
	for _, want := range []string{"31", "32"} {
		n.transfer("send", n.wallet, rates, 7000)
		n.transfer("send", bank, rates, 1)
		n.client("receive", "--key", rates).exits(0)
		equal(t, "rates' balance", n.dollars(rates), want)
		if want == "31" {
			n.startDesk(rates)
		}
	}
}

func TestAWalletThatNamesItsSendersTrustsNoOtherWallet(t *testing.T) {
	n := newNetwork(t)
	n.run("keygen", "--out", "other.key").exits(0)
	n.fund(n.wallet, 5)
	n.transfer("pay", n.wallet, "other.key", 5)
	eventually(t, "the payment arrives", func() bool { return len(n.inbox("other.key")) == 1 })
	n.client("receive", "--key", "other.key", "--credit-from", n.address(n.desk(0))).exits(0, "credits nothing")
	equal(t, "balance", n.dollars("other.key"), "")
}

func TestAnOlderLocalNetworksDesksStillCreditAnyone(t *testing.T) {
	n := newNetwork(t)
	try.OK(t, os.WriteFile(n.desk(0), []byte(strings.Replace(readText(t, n.desk(0)), "# credit-from: anyone\n", "", 1)), 0o600))
	n.run("dev", "up", "--dir", n.dir).exits(0)
	n.fund(n.desk(0), 5)
	equal(t, "balance", n.dollars(n.desk(0)), "5")
}

func TestInitMakesNoSecondFirstDisk(t *testing.T) {
	n := newNetwork(t)
	config, data := n.nodeConfig(2, 0), n.nodes()[2].DataDir
	withoutItsMark := func(what string) {
		marks, _ := filepath.Glob(filepath.Join(filepath.Dir(config), "founded-*"))
		equal(t, "marks", len(marks), 1)
		try.OK(t, os.Remove(marks[0]))
		founding := n.run("node", "init", "--no-durable-counter", "--json", "--config", config).exits(0)
		equal(t, "a disk is made "+what, object[map[string]any](founding)["created"], false)
	}
	sent := n.transfer("send", n.wallet, n.desk(0), 5)
	eventually(t, "operator 3 reports the note", func() bool { return strings.Contains(n.client("status", "--via", "3").stdout, `"deepest_mailbox":1`) })
	n.kill(2)
	try.OK(t, os.RemoveAll(data))
	withoutItsMark("beside a majority")

	n.kill(0, 1)
	withoutItsMark("beside a minority that holds a note")

	n.kill(3, 4)
	n.run("node", "init", "--no-durable-counter", "--config", config).exits(2, "made before", "node run")
	_, err := os.Stat(data)
	equal(t, "the data folder is still missing", os.IsNotExist(err), true)

	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	sameNotes(t, n.inbox(n.desk(0), "--via", "2"), sent)
}

func TestAnOperatorIsKeptFromLeakingTokensOrLosingItsSeed(t *testing.T) {
	u := newUser(t)
	u.runScript("founding", u.movePorts(`
noterelay operator new --dir a --name a --seed 127.0.0.1:1 --gossip 127.0.0.1:2 --admin 127.0.0.1:3 --web wss://a.example/relay --web-listen :7403
noterelay network found --name n --out a/network.toml a/card.toml`)).exits(0)
	u.run("node", "run", "--config", "a/node.toml").exits(2, "plain text", "web_cert")
	u.run("node", "retire", "--config", "a/node.toml").exits(2, "only seed")
}

func TestAStateFolderThatCannotBeWrittenLeavesAWriteInDoubt(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.wallet, 5)
	n.env = append(n.env, "NOTERELAY_NETWORK=net/network.toml", "NOTERELAY_TOKEN=net/token", "MEMO="+strings.Repeat("x", 100_000))
	var ids []string
	for command, source := range map[string]string{"send": "", "pay": " --from own"} {
		line := "noterelay " + command + source + " --json --timeout 90s --key wallet.key --to " + n.address(n.desk(0)) + ` --amount 5 --asset USD --memo "$MEMO" --id a-` + command + " --state " + command
		got := n.runScript("with small files", "ulimit -f 64; "+line).exits(4, "file too large", `--id "a-`)
		equal(t, "outcome", object[outcome](got).Outcome, "in_doubt")
		ids = append(ids, object[outcome](n.runScript("with room", line).exits(0)).NoteID)
	}
	n.receive(n.desk(0), ids...)
}
