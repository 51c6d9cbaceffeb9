package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheWalkthrough(t *testing.T) {
	const page = "docs/walkthrough.md"
	u, b := newUser(t), newBrowser(t)
	before, after, _ := strings.Cut(readText(t, filepath.Join("..", page)), "```console\nWALLET=")
	shown := u.followPart(page, before, "4 of 5 operators vote").stdout
	printed := func(label string) string { return regexp.MustCompile(label + `: +(\S+)`).FindStringSubmatch(shown)[1] }

	b.open(printed("Page"))
	b.opens("new", printed("Token"), "")
	b.shows("#majority", "4 of 5")

	u.env = append(u.env, "WALLET="+b.text("#address"), "NOTERELAY_NETWORK=acme/network.toml", "NOTERELAY_TOKEN=desks.token")
	wages, rest, _ := strings.Cut(after, "The page now shows")
	u.followPart(page, wages, `{"USD":"4000"}`, `"outcome":"saved"`)
	b.shows("#balances", "10.00")
	b.pays("#pay", printed("To"), "2.50", "", "Saved")
	u.followPart(page, rest, "USD  250", "The audit passed", "today.root: verified root", "fx-key.balance: verified disclosure", "all 2 desks and 8 tellers", " 4250 ")
}

func TestFoundersWhoSlipAreToldHowToGoOn(t *testing.T) {
	u := newUser(t)
	u.runScript("founding", u.movePorts(`
noterelay operator new --dir a --name a --seed 127.0.0.1:1 --admin 127.0.0.1:2
noterelay operator new --dir b --name b --seed 127.0.0.1:3 --admin 127.0.0.1:2
for name in a b; do noterelay network found --name n --out $name/network.toml */card.toml; done
noterelay node run --config a/node.toml 2> a/log &
echo $! > a/pid`)).exits(0)

	// Operator a skipped node init.
	eventually(t, "status names the skipped step", func() bool {
		return strings.Contains(u.run("node", "status", "--config", "a/node.toml").stdout, "node init")
	})
	u.run("node", "ready", "--config", "a/node.toml", "--timeout", "0").exits(1, "node status")
	u.runScript("stopping", `kill $(cat a/pid); until grep -q '"stopped"' a/log; do sleep 0.1; done`).exits(0)
	u.run("node", "init", "--no-durable-counter", "--config", "a/node.toml").
		exits(1, "keep the folder", "A new network never votes")
	try.OK(t, os.RemoveAll(filepath.Join(u.home, "a", "data"))) // harmless only because no other node has met it
	u.runScript("the repair", "noterelay node init --config a/node.toml --no-durable-counter\n"+
		"noterelay node run --config a/node.toml &").exits(0)
	eventually(t, "it votes, and lacks only the other founder", func() bool {
		return strings.Contains(u.run("node", "ready", "--config", "a/node.toml", "--timeout", "0").stderr, "reaches no majority")
	})

	// Operator b has a's admin port.
	u.run("node", "run", "--config", "b/node.toml").exits(1, "choose a free one in b/node.toml")
	u.run("node", "ready", "--config", "b/node.toml").exits(2, "another operator's node")
	admin := try.Value(devnet.FreeAddresses(t.Context(), 1))[0]
	u.runScript("its repair", `sed -i "s/^admin = .*/admin = '`+admin+`'/" b/node.toml
noterelay node init --config b/node.toml --no-durable-counter
noterelay node run --config b/node.toml &`).exits(0)
	for _, name := range []string{"a", "b"} {
		u.run("node", "ready", "--config", name+"/node.toml").exits(0)
	}
}
