package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// between returns the text from one marker up to the next.
func between(t *testing.T, text, from, to string) string {
	t.Helper()
	_, text, begins := strings.Cut(text, from)
	text, _, ends := strings.Cut(text, to)
	equal(t, "the text from "+from+" is found", begins && ends, true)
	return text
}

func TestANetworkThatNeverVotesIsFoundedAgain(t *testing.T) {
	const each = "for name in acme birch cedar delta ember; do\n"
	u := newUser(t)
	u.followPart("the founding", between(t, readText(t, "../docs/operators.md"), "## 1.", "## 3."))
	u.runScript("three skip a step", `
for name in acme birch; do noterelay node init --config $name/node.toml --no-durable-counter; done
`+each+`noterelay node run --config $name/node.toml 2> $name/node.log & echo $! > $name/pid; done`).exits(0)
	eventually(t, "all five have met, and status names the section", func() bool {
		status := u.run("node", "status", "--config", "acme/node.toml").stdout
		return !strings.Contains(status, "no answer") && strings.Contains(status, "2 of 5") && strings.Contains(status, "A new network never votes")
	})

	section := between(t, readText(t, "../docs/runbook.md"), "## A new network never votes", "Use the `data` path")
	u.runScript("the repair", each+`cd $name; kill $(cat pid); until grep -q '"stopped"' node.log; do sleep 0.1; done
`+between(t, section, "```console\n", "```")+"cd ..; done").exits(0)

	got := u.runScript("a note through each operator", each+`noterelay node ready --config $name/node.toml; done
noterelay token issue --config acme/node.toml --out token
export NOTERELAY_NETWORK=acme/network.toml NOTERELAY_TOKEN=token
bob=$(noterelay keygen --out bob.key)
for via in 0 1 2 3 4; do noterelay send --key bob.key --to $bob --amount 1 --asset USD --memo mended --via $via; done >&2
noterelay inbox --key bob.key
noterelay status`).exits(0)
	equal(t, "notes delivered", strings.Count(got.stdout, "mended"), 5)
	equal(t, "all five still vote", strings.Contains(got.stdout, "5 of 5"), true)
}

// Some keyboards and file systems give an accent as a character of its own.
func TestANameHasOneIDInEitherUnicodeForm(t *testing.T) {
	n := newNetwork(t)
	n.newDesk("fx")
	n.run("operator", "new", "--name", "one", "--dir", "one", "--seed", "127.0.0.1:7000").exits(0)
	var ids []string
	for i, name := range []string{"Tr\u00e9sor", "Tre\u0301sor"} {
		account := n.sub("account", "found", "--name", name, "--out", fmt.Sprint("account-", i), "fx.card").exits(0)
		network := n.run("network", "found", "--json", "--name", name, "--out", fmt.Sprint("network-", i), "one/card.toml").exits(0)
		ids = append(ids, object[struct{ ID string }](account).ID+object[struct{ ID string }](network).ID)
	}
	equal(t, "the ids", ids[1], ids[0])
}
