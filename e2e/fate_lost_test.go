package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// losing runs writes, and then has all operators reboot onto backups from before them.
func (n *network) losing(writes func()) {
	all := []int{0, 1, 2, 3, 4}
	data := func(operator int) string { return filepath.Join(filepath.Dir(n.nodeConfig(operator, 0)), "data") }
	n.down()
	for _, operator := range all {
		try.OK(n.T, exec.Command("cp", "-a", data(operator), data(operator)+".backup").Run())
	}
	n.restart(all...)
	n.awaitVoters(all...)
	n.startTellers()
	writes()
	n.down()
	for _, operator := range all {
		try.OK(n.T, os.RemoveAll(data(operator)))
		try.OK(n.T, os.Rename(data(operator)+".backup", data(operator)))
		config := n.nodeConfig(operator, 0)
		rebooted := regexp.MustCompile(`(?m)^runtime = .*`).ReplaceAllString(readText(n.T, config), "runtime = 'next-boot'")
		try.OK(n.T, os.WriteFile(config, []byte(rebooted), 0o600))
	}
	try.OK(n.T, os.RemoveAll(filepath.Join(n.tellers(), "state"))) // which is ahead of their chains
	n.restart(all...)
	if len(n.nodes()) > len(all) { // only each first node is restored
		n.recoverOrMark()
	}
	n.awaitVoters(all...)
	try.OK(n.T, os.RemoveAll(filepath.Join(n.tellers(), "state"))) // which is ahead of the operators
	n.startTellers()
}

// recoverOrMark follows the runbook. Copies of one moment may resume by themselves before all have agreed to a merge.
func (n *network) recoverOrMark() {
	var agreeing []*process
	for _, config := range try.Value(filepath.Glob(filepath.Join(n.dir, "operators", "*", "*", "node.toml"))) {
		agreeing = append(agreeing, n.start("node", "recover", "--config", config))
	}
	var said string
	for _, p := range agreeing {
		said += p.wait().exits(0).stdout
	}
	if !strings.Contains(said, "token revoke") {
		equal(n.T, "that they name the mark", strings.Contains(said, "node mark-recovery"), true)
		n.markRecovery()
	}
}

func TestALostPaymentIsNeitherWaitingNorSaved(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	pay := func(id string, flags ...string) result {
		return n.client("pay", append(flags, "--key", desk, "--to", n.address(n.desk(1)), "--amount", "1", "--asset", "USD", "--id", id)...)
	}
	n.fund(desk, 10)
	pay("kept").exits(0)
	n.losing(func() { pay("lost").exits(0) })

	check := func() {
		equal(t, "the payment that survived", n.fate(desk, "kept"), "waiting")
		n.client("fate", "--key", desk, "--id", "lost").exits(0, "the network has lost", "in doubt")
		pay("lost").exits(4, "reconcile with this folder")
	}
	check()
	state := t.TempDir()
	pay("later", "--state", state).exits(0) // the chain now has another transition of that number
	check()

	pay("kept", "--state", state).exits(0)
	pay("lost", "--state", state).exits(0)
	n.holds(desk, 7, "--state", state)
}

func TestAStatementLeavesOutWhatTheOperatorsLost(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.fund(desk, 1000)
	n.transfer("pay", desk, n.wallet, 5, "--id", "kept", "--memo", "in the folder")
	n.losing(func() { n.transfer("pay", desk, n.wallet, 250, "--id", "lost") })
	listed := func(flags ...string) []statementRow {
		return objects[statementRow](t, n.client("statement", append(flags, "--key", desk)...).exits(0, "the network has lost").stdout)
	}
	equal(t, "before the chain goes on", moneyOf(listed()), moneyOf(n.statement(desk, "--state", "new")))

	n.transfer("pay", desk, n.wallet, 40, "--id", "later", "--state", "new")
	n.transfer("pay", desk, n.wallet, 250, "--id", "lost", "--state", "new")
	equal(t, "afterwards", moneyOf(listed()), moneyOf(n.statement(desk, "--state", "new")))
	equal(t, "the end alone", moneyOf(listed("--after", "3")), moneyOf(n.statement(desk, "--state", "new", "--after", "3")))
	equal(t, "the memo of what survived", listed()[1].Memo, "in the folder")
}

func TestARunningDeskDoesNotCallALostPaymentSaved(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	pay := func() result { return n.startTransfer("pay", desk, n.wallet, 1, "--id", "lost").wait() }
	n.fund(desk, 10)
	n.startDesk(desk, "--state", "first")
	n.losing(func() { pay().exits(0) })
	pay().exits(4, "which the network's chain does not")

	n.startDesk(desk, "--state", "second")
	pay().exits(0)
	pay().exits(0)
	n.holds(desk, 9)
}

func TestAFolderWithALostTransitionStopsHoweverLongTheChainGrows(t *testing.T) {
	n := newNetwork(t)
	desk, shop := n.desk(0), n.newWallet("shop.key")
	pay := func(key, id, state string) result {
		return n.client("pay", "--key", key, "--to", n.address(shop), "--amount", "1", "--asset", "USD", "--from", "own", "--id", id, "--state", state)
	}
	prepare := func(state string) result { return n.client("desk", "prepare", "--key", desk, "--state", state) }
	n.fund(n.wallet, 10)
	n.fund(desk, 10)
	keys := []string{desk, n.wallet}
	paid, standby, level, fresh := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	pay(desk, "kept", level).exits(0) // its head stays the chain's, and only its register goes further
	n.losing(func() {
		for _, key := range keys {
			pay(key, "lost", paid).exits(0)
		}
		prepare(standby).exits(0)
		prepare(level).exits(0)
	})
	const astray = "which the network's chain does not"
	pay(desk, "new", level).exits(4, astray)
	for _, key := range keys {
		pay(key, "first", fresh).exits(0)
		pay(key, "second", fresh).exits(0)
		pay(key, "first", paid).exits(4, astray)
	}
	pay(desk, "first", standby).exits(4, astray)
	pay(desk, "lost", standby).exits(4)
	prepare(standby).exits(1, astray)
	n.holds(desk, 7, "--state", fresh)
	n.holds(n.wallet, 8, "--state", fresh)
}

func TestTheBrowserClientDoesNotCallALostPaymentWaiting(t *testing.T) {
	n, b := walletPage(t)
	friend := n.newWallet("friend.key")
	n.mint(n.wallet, 70)
	fate := func() string { return script[string](n, b, "fateOfStored", n.wallet, friend, "lost") }
	n.losing(func() {
		equal(t, "before the loss", script[string](n, b, "fate", n.wallet, friend, "pay", "lost"), "waiting")
	})
	equal(t, "after it", fate(), "unknown")
	n.transfer("pay", n.wallet, friend, 1)
	equal(t, "once another transition has its number", fate(), "unknown")
}

func TestALostDirectNoteIsUnknownUntilItsRepeatSendsItAgain(t *testing.T) {
	n := newNetwork(t)
	shop := n.newWallet("shop.key")
	send := func(id string, flags ...string) result {
		return n.client("send", append(flags, "--key", n.wallet, "--to", n.address(shop), "--amount", "1", "--asset", "USD", "--id", id)...)
	}
	send("kept").exits(0)
	n.losing(func() { send("lost").exits(0) })

	equal(t, "the note that survived", n.fate(n.wallet, "kept"), "waiting")
	type answer struct{ Fate, Outcome string }
	lost := n.client("fate", "--key", n.wallet, "--id", "lost").exits(0, "has lost it")
	equal(t, "the other", object[answer](lost), answer{"unknown", "in_doubt"})
	send("kept").exits(0)
	send("lost").exits(0)
	equal(t, "after its repeat", n.fate(n.wallet, "lost"), "waiting")
	equal(t, "notes in the mailbox", len(n.inbox(shop)), 2)

	n.down()
	send("kept", "--timeout", "1s").exits(4)
}

func TestTheBrowserClientSendsALostDirectNoteAgain(t *testing.T) {
	n, b := walletPage(t)
	friend := n.newWallet("friend.key")
	sendAndAsk := func() string { return script[string](n, b, "fate", n.wallet, friend, "send", "lost") }
	n.losing(func() { equal(t, "before the loss", sendAndAsk(), "waiting") })
	equal(t, "after it", script[string](n, b, "fateOfStored", n.wallet, friend, "lost"), "unknown")
	equal(t, "after its repeat", sendAndAsk(), "waiting")
	equal(t, "notes in the mailbox", len(n.inbox(friend)), 1)
}

func TestALostOrderIsPaidByItsRepeatAndOnlyOnce(t *testing.T) {
	n := newNetwork(t)
	pay := func(id string) { n.transfer("pay", n.wallet, n.desk(1), 10, "--id", id, "--timeout", "1m") }
	n.payWallet(0, 70)
	pay("kept")
	n.losing(func() { pay("lost") })
	n.holds(n.wallet, 60)
	pay("kept")
	pay("lost")
	n.holds(n.wallet, 50)
}
