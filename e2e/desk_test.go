package e2e

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheTreasuryGuide(t *testing.T) {
	runGuide(t, "docs/treasury.md",
		"The audit passed: 4 partitions", "all 2 desks and 2 tellers", "operator-4", "&pass=",
		"fx.balance: verified disclosure", "750 USD", "verified receipt", "verified certificate",
		"2 of the 2 signatures", `"name": "Bullion desk"`,
		"It is in force.", "has left", "A change needs 3", "It reads no more.", "The audit passed: 12 partitions")
}

func TestTheDesksGuide(t *testing.T) {
	const page = "docs/desks.md"
	api := between(t, readText(t, "../"+page), "## Start it", "## Keep a desk running")
	got := newUser(t).followPart(page, api, `"memo":"opening deposit"`, `"note_ids":[`, ",paid,", `{"number":6,"balances":{"USD":"400"}}`)
	equal(t, "answers that name the first payment's transition", strings.Count(got.stdout, `"number":4,"ref"`), 2)
}

// The rest of the page needs Node.js, and has a test of its own.
func TestTheSendersGuide(t *testing.T) {
	const page = "docs/wallets.md"
	sending := between(t, readText(t, "../"+page), "# Wallets", "## The wallet page")
	newUser(t).followPart(page, sending, "waiting  ", "consumed  ", "No notes are in doubt", "verified receipt")
}

// sub runs a subcommand that is a client.
func (n *network) sub(command, subcommand string, flags ...string) result {
	n.Helper()
	return n.start(append([]string{command, subcommand, "--json", "--timeout", patience.String(),
		"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")}, flags...)...).wait()
}

func (n *network) startDesk(key string, flags ...string) *process {
	n.Helper()
	p := n.start(append([]string{"desk", "run", "--json", "--key", key, "--timeout", patience.String(),
		"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")}, flags...)...)
	p.line()
	return p
}

func (n *network) fate(key, id string) string {
	n.Helper()
	return n.whereIs(key, id).Fate
}

func TestCommandsGoThroughADeskAndAStandbyPaysNothingTwice(t *testing.T) {
	n := newNetwork(t)
	key, memo := n.desk(0), "=HYPERLINK(\"x\")\x1b[2J"
	first := n.startDesk(key, "--state", "first", "--credit-from", "anyone")
	deposit := n.transfer("send", n.wallet, key, 100, "--memo", memo)
	sameNotes(t, objects[note](t, n.client("receive", "--key", key).exits(0).stdout), deposit)
	equal(t, "a second receive", n.client("receive", "--key", key).exits(0).stdout, "")

	paid := n.transfer("pay", key, n.wallet, 30, "--id", "a") // with another --state than the desk's
	n.startTransfer("pay", key, n.wallet, 31, "--id", "a").wait().exits(2, "different payment")
	n.startTransfer("pay", key, n.wallet, 71).wait().exits(3, "too low")
	eventually(t, "the teller has it", func() bool { return n.fate(key, "a") == "arrived" })
	rows, err := csv.NewReader(strings.NewReader(n.client("statement", "--key", key, "--json=false", "--csv").exits(0).stdout)).ReadAll()
	try.OK(t, err)
	equal(t, "rows", len(rows), 3)
	equal(t, "the memo's cell", rows[1][9], `'=HYPERLINK("x")\x1b[2J`)
	n.sub("desk", "status", "--key", key).exits(0)

	deliver(t, syscall.SIGSTOP, first.cmd.Process.Pid)
	standby := n.startDesk(key, "--state", "standby")
	equal(t, "the note of the repeated id", n.transfer("pay", key, n.wallet, 30, "--id", "a"), paid)
	n.transfer("pay", key, n.wallet, 1)
	equal(t, "balance", object[balance](n.client("balance", "--key", key).exits(0)).Balances["USD"], "69")
	try.OK(t, first.cmd.Process.Signal(syscall.SIGCONT))
	first.wait()
	equal(t, "the memo in the first folder", objects[note](t, n.client("statement", "--key", key, "--state", "first").exits(0).stdout)[0].Memo, memo)

	try.OK(t, standby.cmd.Process.Kill())
	standby.wait()
	equal(t, "the note of the id, with no desk", n.transfer("pay", key, n.wallet, 30, "--id", "a"), paid)
	n.sub("desk", "stop", "--key", key).exits(1, "desk run")
}

func TestADeskCannotBeginOutsideItsAccountByMistake(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.wallet, 1)
	n.sub("account", "card", "--role", "desk", "--name", "new", "--key", "new.key", "--out", "new.card").exits(0)
	n.sub("account", "card", "--role", "desk", "--name", "used", "--key", n.wallet, "--out", "used.card").exits(0, "cannot join")
	n.sub("account", "card", "--role", "auditor", "--name", "x", "--key", "x.key", "--out", "new.key").exits(2, "left as it is")
	n.sub("account", "found", "--name", "t", "--out", "t.toml", "new.card", "new.card").exits(2, "same key")
	found := n.sub("account", "found", "--name", "t", "--out", "t.toml", "new.card", "used.card").exits(0)
	equal(t, "the cards in another order", n.sub("account", "found", "--name", "t", "--out", "u.toml", "used.card", "new.card").stdout, found.stdout)

	deposit := n.transfer("send", n.desk(0), "new.key", 5)
	n.client("receive", "--key", "new.key").exits(2, "account join")
	n.startTransfer("pay", "new.key", n.wallet, 0).wait().exits(2, "account join")
	n.sub("desk", "run", "--key", "new.key").exits(2, "account join")
	n.sub("account", "join", "--account", "t.toml", "--key", "new.key", "--expect", "00").exits(2, "id is")
	n.sub("account", "join", "--account", "t.toml", "--key", n.wallet).exits(3, "can never join", "new key")
	for range 2 {
		n.sub("account", "join", "--account", "t.toml", "--key", "new.key").exits(0)
	}
	sameNotes(t, objects[note](t, n.client("receive", "--key", "new.key", "--credit-from", "anyone").exits(0).stdout), deposit)
	eventually(t, "one desk of two shows as joined", func() bool {
		return strings.Count(n.sub("account", "show", "--account", "t.toml", "--key", "new.key").exits(0).stdout, `"joined":true`) == 1
	})

	n.client("disclose", "--account", "t.toml", "--key", "new.key", "--out", "shown").exits(0)
	n.client("verify", "--account", "t.toml", "shown").exits(0)
	n.client("verify", "--account", "net/treasury.toml", "shown").exits(1, "not of account")
	n.client("verify", "new.card").exits(2, "no whole proof")
}

func TestANoteInDoubtIsListedAndRetried(t *testing.T) {
	n := newNetwork(t)
	n.kill(0, 1, 2)
	sending := n.startTransfer("send", n.wallet, n.desk(0), 5, "--id", "stuck", "--state", "mine")
	eventually(t, "the note is in the outbox's log", func() bool {
		logs, _ := filepath.Glob(filepath.Join(n.home, "mine", "*", "*", "outbox", "*.log"))
		for _, path := range logs {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), "dstuck") {
				return true
			}
		}
		return false
	})
	try.OK(t, sending.cmd.Process.Kill())
	sending.wait()
	n.env = append(n.env, "NOTERELAY_STATE=mine")
	stuck := object[outcome](n.sub("outbox", "list", "--key", n.wallet).exits(0))
	n.sub("outbox", "retry", "--key", n.wallet, "--timeout", "200ms").exits(4)
	n.sub("save", "receipt", "--key", n.wallet, "--id", "stuck", "--out", "r").exits(4, "outbox retry")

	n.restart(0, 1, 2)
	equal(t, "fate", n.fate(n.wallet, "stuck"), "unknown")
	equal(t, "the retry", object[outcome](n.sub("outbox", "retry", "--key", n.wallet).exits(0)), outcome{"saved", stuck.NoteID})
	equal(t, "notes in doubt", n.sub("outbox", "list", "--key", n.wallet).exits(0).stdout, "")
	equal(t, "fate", n.fate(n.wallet, "stuck"), "waiting")
	n.receive(n.desk(0), stuck.NoteID)
	equal(t, "fate", n.fate(n.wallet, "stuck"), "consumed")
	n.client("fate", "--key", n.wallet, "--id", "never").exits(2, "--state")
}
