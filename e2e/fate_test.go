package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

type whereabouts struct {
	Fate, Via, Reason string
	Parts             []whereabouts
}

func (n *network) whereIs(key, id string) whereabouts {
	n.Helper()
	return object[whereabouts](n.client("fate", "--key", key, "--id", id).exits(0))
}

func (n *network) awaitFate(key, id, want string) {
	n.Helper()
	eventually(n.T, id+" is "+want, func() bool { return n.fate(key, id) == want })
}

// distrustful writes a network file that trusts no treasury, and returns its path.
func (n *network) distrustful() string {
	network, path := try.Value(files.ReadNetwork(filepath.Join(n.dir, "network.toml"))), filepath.Join(n.home, "distrustful.toml")
	network.Trusted, network.Tellers = nil, nil
	try.OK(n.T, files.WriteNetwork(path, network))
	return path
}

func TestFateFollowsAWalletsPaymentAndItsReturn(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 70)
	n.transfer("pay", n.wallet, n.bankKey(), 60, "--id", "cash")
	equal(t, "fate", n.fate(n.wallet, "cash"), "arrived")

	n.bankTurnsDown()
	n.awaitFate(n.wallet, "cash", "returned")
	n.collects(n.wallet, 70, "--state", t.TempDir())
	back := n.whereIs(n.wallet, "cash")
	equal(t, "fate, once another folder has collected the return", [2]string{back.Fate, back.Reason}, [2]string{"returned", "the recipient does not credit this sender"})

	n.startTransfer("pay", n.wallet, n.desk(1), 71, "--id", "dear").wait().exits(3)
	type answer struct{ Fate, Outcome string }
	equal(t, "a refused order", object[answer](n.client("fate", "--key", n.wallet, "--id", "dear").exits(0)), answer{"unknown", "refused"})
}

// bankTurnsDown has the bank send back the one payment that comes for it.
func (n *network) bankTurnsDown() {
	n.Helper()
	eventually(n.T, "it has arrived", func() bool { return len(n.inbox(n.bankKey())) == 1 })
	n.client("receive", "--key", n.bankKey(), "--network", n.distrustful(), "--credit-from", "none").exits(0, "goes back")
}

func TestADepositFromAnUnlistedSenderGoesBack(t *testing.T) {
	n := newNetwork(t)
	desk, bank := n.desk(0), n.newWallet("bank.key")
	n.startDesk(desk, "--credit-from", "none")
	n.transfer("send", bank, desk, 5000, "--id", "deposit")
	n.awaitFate(bank, "deposit", "returned")
	n.client("receive", "--key", desk, "--credit-from", n.address(bank)).exits(2, "the running desk does not credit")

	n.client("receive", "--key", bank, "--credit-from", "anyone").exits(0, "were not credited")
	back := n.whereIs(bank, "deposit")
	equal(t, "fate", [2]string{back.Fate, back.Reason}, [2]string{"returned", "the recipient does not credit this sender"})
	n.holds(bank, 0)
	n.holds(desk, 0)
	n.sub("desk", "stop", "--key", desk).exits(0)
}

func TestAPassedOnNoteIsNeverFromItsTeller(t *testing.T) {
	n := newNetwork(t)
	bank, wallet := n.bankKey(), n.address(n.wallet)
	n.payWallet(0, 7)
	n.transfer("pay", n.wallet, bank, 7, "--memo", "new payout account")
	eventually(t, "it has arrived", func() bool { return len(n.inbox(bank)) == 1 })
	teller := object[whereabouts](n.client("inbox", "--key", bank).exits(0)).Via

	asBank := []string{"--key", bank, "--network", n.distrustful()}
	for _, command := range [][]string{{"inbox"}, {"receive", "--credit-from", teller}, {"statement"}} {
		note := object[map[string]any](n.client(command[0], append(command[1:], asBank...)...).exits(0))
		equal(t, command[0], [4]any{note["from"], note["counterparty"], note["via"], note["claimed_from"]}, [4]any{nil, nil, teller, wallet})
	}
	for _, format := range []string{"--csv", "--csv=false"} {
		text := n.client("statement", append(asBank, "--json=false", format)...).exits(0).stdout
		equal(t, "the statement names the wallet", strings.Contains(text, "which says that "+wallet), true)
	}
}

func TestCarryingOverNeedsEveryDesksTally(t *testing.T) {
	n := newNetwork(t)
	n.receive(n.wallet, n.payWallet(0, 7))
	n.fund(n.desk(1), 1)
	n.fund(n.desk(2), 1)
	desk := func(command string, i int, args ...string) result {
		return n.sub("desk", command, append(args, "--key", n.desk(i), "--account", filepath.Join(n.dir, "treasury.toml"))...)
	}
	desk("tally", 0, "--out", "0.tally", "--state", t.TempDir()).exits(2, "--earlier-state")
	desk("tally", 0, "--out", "0.tally").exits(0)
	desk("tally", 1, "--out", "1.tally").exits(0)
	desk("carry-over", 0, "0.tally").exits(2, n.address(n.desk(1)), "is missing")
	desk("carry-over", 0, "0.tally", n.wallet).exits(2, "is not a file that")
	desk("tally", 2, "--out", "2.tally").exits(0)
	done := desk("carry-over", 0, "0.tally", "1.tally", "2.tally").exits(0)
	equal(t, "debts that were on record, and were carried over too", object[map[string]int](done)["carried_over"], 0)
}

func TestTheBrowserClientFollowsAPaymentThroughATellerAndBack(t *testing.T) {
	n, b := walletPage(t)
	friend, shop := n.newWallet("friend.key"), n.desk(1)
	n.payWallet(0, 70)
	fate := func(method, to string) string { return script[string](n, b, "fate", n.wallet, to, method, method) }
	equal(t, "a payment", fate("pay", shop), "arrived")
	equal(t, "a direct note", fate("send", friend), "waiting")

	n.turnsDown(1, "sold out")
	n.client("receive", "--key", friend).exits(0)
	eventually(t, "both have come back, behind the credit", func() bool { return len(n.inbox(n.wallet)) == 3 })
	equal(t, "the direct note", fate("send", friend), "returned the recipient does not credit this sender")
	equal(t, "the payment", fate("pay", shop), "returned sold out")
	n.collects(n.wallet, 70)
	equal(t, "once another device has collected it", fate("pay", shop), "returned sold out")
}
