package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// shop returns a key for notes to wait at. It is the bank's, since desks pay that straight.
func (n *network) shop() string { return n.bankKey() }

// waiting checks that exactly these notes come to wait for key.
func (n *network) waiting(key string, ids ...string) {
	n.Helper()
	eventually(n.T, "the notes arrive", func() bool { return len(n.inbox(key)) >= len(ids) })
	sameNotes(n.T, n.inbox(key), ids...)
}

// fundWallet gives the wallet a balance, in the folder state.
func (n *network) fundWallet(amount uint64, state string) {
	n.run("keygen", "--out", "bank.key").exits(0)
	n.transfer("send", "bank.key", n.wallet, amount)
	n.paysFromOwn(n.wallet)
	n.client("receive", "--key", n.wallet, "--credit-from", n.address("bank.key"), "--state", state).exits(0)
}

func TestOneIDIsOneNoteInEveryFolderAndForBothCommands(t *testing.T) {
	n := newNetwork(t)
	shop, desk := n.shop(), n.desk(0)
	n.fund(desk, 100)
	n.fundWallet(100, "home")
	var notes []string
	for _, c := range []struct{ command, other, key string }{{"send", "pay", n.wallet}, {"pay", "send", n.wallet}, {"pay", "send", desk}} {
		id := "rent by " + c.command
		first := n.transfer(c.command, c.key, shop, 7, "--id", id, "--state", "home")
		for _, state := range []string{"away", "home"} {
			why := "already used"
			if c.key == desk && state == "away" {
				why = "a desk's key"
			}
			n.startTransfer(c.other, c.key, shop, 7, "--id", id, "--state", state).wait().exits(2, why)
			n.startTransfer(c.command, c.key, shop, 8, "--id", id, "--state", state).wait().exits(2, "already used")
			equal(t, "the repeat's note", n.transfer(c.command, c.key, shop, 7, "--id", id, "--state", state), first)
		}
		n.startTransfer(c.command, c.key, shop, 7, "--id", "").wait().exits(2, "--id", "empty")
		if asked := n.client("fate", "--key", c.key, "--id", id, "--state", "third"); !strings.Contains(asked.stdout+asked.stderr, first) {
			t.Errorf("fate does not name the note: %v", asked)
		}
		notes = append(notes, first)
	}
	n.waiting(shop, notes...)
	n.holds(n.wallet, 93)
	n.holds(desk, 93)
}

func TestARunningDeskPaysNoIDThatItsKeySent(t *testing.T) {
	n := newNetwork(t)
	shop, desk := n.shop(), n.desk(0)
	n.fund(desk, 100)
	n.startDesk(desk, "--state", "running")
	n.startTransfer("send", desk, shop, 7, "--id", "rent", "--state", "away").wait().exits(2, "a desk's key", "pay")
	paid := n.transfer("pay", desk, shop, 7, "--id", "rent", "--state", "running")
	n.startTransfer("send", desk, shop, 7, "--id", "rent", "--state", "away").wait().exits(2, "a desk's key")

	sent := object[map[string]string](n.startTransfer("send", desk, shop, 7, "--state", "away").wait().exits(0))
	n.startTransfer("pay", desk, shop, 7, "--id", sent["id"], "--state", "running").wait().exits(2, "already used")
	n.waiting(shop, paid, sent["note_id"])
}

func TestADamagedFolderIsExplainedAndANewOnePaysNothingTwice(t *testing.T) {
	n := newNetwork(t)
	shop := n.shop()
	n.fundWallet(100, "pay")
	var notes []string
	for command, role := range map[string]string{"send": "outbox", "pay": "writer"} {
		flags := []string{"--id", "rent-" + command, "--state", command}
		notes = append(notes, n.transfer(command, n.wallet, shop, 7, flags...))
		logs, _ := filepath.Glob(filepath.Join(n.home, command, "*", "*", role, "*.log"))
		for _, path := range logs {
			try.OK(t, os.WriteFile(path, bytes.ReplaceAll([]byte(readText(t, path)), []byte("rent-"), []byte("rant-")), 0o600))
		}
		n.startTransfer(command, n.wallet, shop, 7, flags...).wait().exits(1, "damaged", "aside")
		try.OK(t, os.RemoveAll(filepath.Join(n.home, command)))
		equal(t, "the repeat's note", n.transfer(command, n.wallet, shop, 7, flags...), notes[len(notes)-1])
	}
	n.waiting(shop, notes...)
}

func TestARunWithNoIDDoesNotRepeatOneInDoubt(t *testing.T) {
	n := newNetwork(t)
	shop := n.shop()
	n.kill(0, 1, 2)
	sending := n.startTransfer("send", n.wallet, shop, 5, "--state", "mine")
	eventually(t, "the note is in the outbox's log", func() bool {
		logs, _ := filepath.Glob(filepath.Join(n.home, "mine", "*", "*", "outbox", "*.log"))
		return len(logs) > 0 && strings.Contains(readText(t, logs[0]), "dnrid1.")
	})
	try.OK(t, sending.cmd.Process.Kill())
	sending.wait()
	n.restart(0, 1, 2)
	_, advice, _ := strings.Cut(n.startTransfer("send", n.wallet, shop, 5, "--state", "mine").wait().exits(2, "in doubt").stderr, "add --id ")
	id, _, _ := strings.Cut(advice, ". ")
	settled := n.transfer("send", n.wallet, shop, 5, "--state", "mine", "--id", id)
	equal(t, "its note from another folder", n.transfer("send", n.wallet, shop, 5, "--state", "other", "--id", id), settled)
	n.waiting(shop, settled, n.transfer("send", n.wallet, shop, 5, "--state", "mine"))
}

func TestReadersAnswerBesideAFollower(t *testing.T) {
	n := newNetwork(t)
	shop := n.shop()
	n.fundWallet(100, "home")
	n.env = append(n.env, "NOTERELAY_STATE=home")
	paid := n.transfer("pay", n.wallet, shop, 7, "--id", "lunch")
	follower := n.startClient("receive", "--key", n.wallet, "--follow")
	for range 2 {
		refund := n.transfer("send", "bank.key", n.wallet, 1)
		eventually(t, "the follower prints it", func() bool { return strings.Contains(follower.line(), refund) })
		statement := n.client("statement", "--key", n.wallet).exits(0).stdout
		equal(t, "the statement has both notes", strings.Contains(statement, paid) && strings.Contains(statement, refund), true)
		equal(t, "fate", n.fate(n.wallet, "lunch"), "waiting")
	}
	_, end := n.balance(n.wallet)
	equal(t, "a statement from the end", n.client("statement", "--key", n.wallet, "--after", fmt.Sprint(end)).exits(0).stdout, "")
	n.client("statement", "--key", n.wallet, "--after", "5000").exits(2, fmt.Sprint("ends at transition ", end))
}

func TestARetryNamesTheNoteThatAnotherFolderSent(t *testing.T) {
	n := newNetwork(t)
	shop := n.shop()
	n.kill(0, 1, 2)
	n.startTransfer("send", n.wallet, shop, 5, "--id", "order", "--state", "laptop", "--timeout", "1s").wait().exits(4)
	n.restart(0, 1, 2)
	sent := n.transfer("send", n.wallet, shop, 5, "--id", "order", "--state", "office")
	retried := n.sub("outbox", "retry", "--key", n.wallet, "--state", "laptop").exits(0)
	equal(t, "the retry", object[outcome](retried), outcome{"saved", sent})
	n.waiting(shop, sent)
}
