package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

type total struct {
	Desks, Tellers int
	Left           []string
	Assets         map[string]struct {
		Held, Owed, Total string
		OnItsWay          string `json:"on_its_way"`
	}
	OnTheirWay int `json:"payments_on_their_way"`
	Final      bool
}

// discloseTellers returns the files of the tellers' disclosures at a root.
func (n *network) discloseTellers(root string) (files []string) {
	n.Helper()
	for _, key := range n.tellerKeys() {
		files = append(files, filepath.Join(n.TempDir(), "teller"))
		n.client("disclose", "--account", "net/treasury.toml", "--key", key, "--root", root, "--out", files[len(files)-1]).exits(0)
	}
	return files
}

// totalIn returns the last line of what `verify --total` has printed.
func totalIn(r result) total {
	r.t.Helper()
	lines := objects[total](r.t, r.exits(0).stdout)
	return lines[len(lines)-1]
}

func TestATotalShowsWhatIsOnItsWayToATellerAndFromOne(t *testing.T) {
	n := newNetwork(t)
	saveRoot := func(root string) string {
		n.settle()
		n.client("save", "root", "--account", "net/treasury.toml", "--key", n.desk(0), "--out", root).exits(0)
		return root
	}
	expect := func(root, want string) {
		t.Helper()
		flags := append(n.discloseTellers(root), "--total", "--account", "net/treasury.toml", "--root", root)
		for desk := range 3 {
			flags = append(flags, filepath.Join(t.TempDir(), "desk"))
			n.client("disclose", "--account", "net/treasury.toml", "--key", n.desk(desk), "--root", root, "--out", flags[len(flags)-1]).exits(0)
		}
		got := totalIn(n.client("verify", flags...))
		equal(t, "the total at "+root, fmt.Sprint(got.Desks, got.Tellers, got.Assets["USD"], got.Final), "3 2 "+want)
	}
	n.fund(n.desk(0), 1000)
	n.killTellers()
	n.transfer("pay", n.desk(0), n.wallet, 300)
	eventually(t, "the wages wait", func() bool { return len(n.inbox(n.tellerKeys()[0]))+len(n.inbox(n.tellerKeys()[1])) > 0 })
	expect(saveRoot("paid"), "{700 0 700 300} false")
	n.startTellers()
	n.awaitBalance(n.wallet, 300)
	n.transfer("pay", n.wallet, n.desk(1), 20)
	eventually(t, "the purchase waits", func() bool { return len(n.inbox(n.desk(1))) > 0 })
	expect("paid", "{700 0 700 300} false")
	expect(saveRoot("bought"), "{700 280 980 20} false")
	n.collects(n.desk(1), 20)
	expect(saveRoot("sold"), "{720 280 1000 0} true")
}

func TestATotalConfirmsNoFigureWhileMoneyIsOnItsWay(t *testing.T) {
	n := newNetwork(t)
	const treasury = "net/treasury.toml"
	forger, payee, round := n.desk(0), n.desk(1), 0
	saveRoot := func(out string) {
		n.settle()
		n.client("save", "root", "--account", treasury, "--key", payee, "--out", out).exits(0)
	}
	discloseAt := func(root string) (verify func(...string) result) {
		round++
		flags := append(n.discloseTellers(root), "--total", "--account", treasury, "--root", root)
		for desk := range 3 {
			flags = append(flags, fmt.Sprint(round, "-", desk))
			n.client("disclose", "--account", treasury, "--key", n.desk(desk), "--root", root, "--out", flags[len(flags)-1]).exits(0)
		}
		return func(more ...string) result { return n.client("verify", append(more, flags...)...) }
	}
	expectHidden := func(verify func(...string) result) {
		t.Helper()
		got := totalIn(verify())
		equal(t, "the total, and what is on its way", fmt.Sprint(got.Assets["USD"], got.OnTheirWay, got.Final), "{1000 0 1000 500} 2 false")
		verify("--expect", "USD=1000").exits(1, "not final")
	}
	n.fund(forger, 1500) // of which the auditor knows only 1,000
	first, second := n.transfer("pay", forger, payee, 200), n.transfer("pay", forger, payee, 300)
	eventually(t, "the payments arrive", func() bool { return len(n.inbox(payee)) == 2 })
	saveRoot("early")
	late := n.transfer("pay", forger, payee, 1) // after the root, where its payer still holds it
	eventually(t, "that arrives too", func() bool { return len(n.inbox(payee)) == 3 })
	expectHidden(discloseAt("early"))
	n.receive(payee, first, second, late)
	expectHidden(discloseAt("early"))

	saveRoot("late")
	verify := discloseAt("late")
	verify("--expect", "USD=1000").exits(1, "USD is 1500, and 1000 was expected")
	verify("--expect", "EUR=0").exits(1, "USD is 1500, and 0 was expected")
	verify("--expect", "USD=1500", "--expect", "EUR=1").exits(1, "EUR is 0")
	verify("--expect", "USD=15.00").exits(2, "--expect", "whole number")
	verify("--expect", "").exits(2, "--expect")
	equal(t, "final", totalIn(verify("--expect", "USD=1500")).Final, true)
}

func TestATotalNeedsEveryDeskAndTeller(t *testing.T) {
	n := newNetwork(t)
	const treasury = "net/treasury.toml"
	disclose := func(root string, desk int, out string) {
		n.client("disclose", "--account", treasury, "--key", n.desk(desk), "--root", root, "--out", out).exits(0)
	}
	saveRoot := func(out string) {
		n.settle()
		n.client("save", "root", "--account", treasury, "--key", n.desk(0), "--out", out).exits(0)
	}
	verifyOnly := func(root string, files ...string) result {
		return n.client("verify", append([]string{"--total", "--account", treasury, "--root", root}, files...)...)
	}
	verify := func(root string, files ...string) result {
		return verifyOnly(root, append(files, n.discloseTellers(root)...)...)
	}
	totalOf := func(root string, files ...string) total { return totalIn(verify(root, files...)) }
	n.run("keygen", "--out", "payee.key").exits(0)
	n.fund(n.desk(0), 1000)
	n.receive(n.desk(2), n.transfer("pay", n.desk(0), n.desk(2), 100))
	n.transfer("pay", n.desk(0), "payee.key", 250)
	n.transfer("pay", n.desk(0), "payee.key", 50)
	n.awaitBalance("payee.key", 300)
	saveRoot("early")
	n.transfer("pay", n.desk(0), "payee.key", 1) // after the root, so it does not count there
	for desk, out := range []string{"a", "b", "c"} {
		disclose("early", desk, out)
	}
	verify("early", "a", "b").exits(1, n.address(n.desk(2))+" is missing")
	verify("early", "a", "a", "c").exits(1, "disclosed twice")
	verifyOnly("early", "a", "b", "c").exits(1, "teller "+n.address(n.tellerKeys()[0])+" is missing")
	verifyOnly("", "a", "b", "c").exits(2, "--root: the file's name is empty")
	verifyOnly("early", "early").exits(1, "none of the files is a disclosure")
	got := totalOf("early", "a", "b", "c").Assets["USD"]
	equal(t, "held, owed and total", got.Held+" "+got.Owed+" "+got.Total, "700 300 1000")

	// A desk that has left is excused, but only at a root that holds all that it did.
	n.receive(n.desk(1), n.transfer("pay", n.desk(2), n.desk(1), 100))
	saveRoot("emptied")
	n.change("exit", []string{n.desk(2), n.desk(1), n.desk(0)}, "--threshold", "2", "--remove", n.address(n.desk(2)))
	disclose("early", 0, "d")
	disclose("early", 1, "e")
	verify("early", "d", "e").exits(1, "is missing")
	eventually(t, "a root holds the leaver's last transition", func() bool {
		for _, name := range []string{"late", "f", "g"} {
			_ = os.Remove(filepath.Join(n.home, name)) // of the last try
		}
		n.client("save", "root", "--account", treasury, "--key", n.desk(0), "--out", "late").exits(0)
		disclose("late", 0, "f")
		disclose("late", 1, "g")
		return verify("late", "f", "g").status == 0
	})
	late := totalOf("late", "f", "g")
	equal(t, "the total", late.Assets["USD"].Total, "1000")
	equal(t, "who is left out", strings.Join(late.Left, " "), n.address(n.desk(2)))
}

func TestATotalFallsByAPayoutAndSurvivesAHandOver(t *testing.T) {
	n := newNetwork(t)
	leaver, heir, bank, round := n.desk(2), n.desk(1), n.newWallet("bank.key"), 0
	expect := func(want string, desks ...int) {
		t.Helper()
		round++
		root := fmt.Sprint("root-", round)
		n.settle()
		n.client("save", "root", "--account", "net/treasury.toml", "--key", heir, "--out", root).exits(0)
		flags := append(n.discloseTellers(root), "--total", "--account", "net/treasury.toml", "--root", root)
		for _, desk := range desks {
			file := fmt.Sprint(root, "-", desk)
			n.client("disclose", "--account", "net/treasury.toml", "--key", n.desk(desk), "--root", root, "--out", file).exits(0)
			flags = append(flags, file)
		}
		got := totalIn(n.client("verify", flags...)).Assets["USD"]
		equal(t, "held, owed and total", got.Held+" "+got.Owed+" "+got.Total, want)
	}
	n.transfer("send", bank, leaver, 1000)
	n.client("receive", "--key", leaver, "--credit-from", n.address(bank)).exits(0)
	n.transfer("pay", leaver, n.newWallet("payee.key"), 300)
	n.transfer("pay", leaver, bank, 200)
	n.awaitBalance("payee.key", 300)
	expect("500 300 800", 0, 1, 2)

	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	eventually(t, "the estate and the balance arrive", func() bool { return len(n.inbox(heir)) == 2 })
	expect("0 300 300", 0, 1, 2) // it is on its way, which a total says that it leaves out
	n.collects(heir, 500)
	expect("500 300 800", 0, 1, 2)
	n.removeDesk(leaver)
	expect("500 300 800", 0, 1)
}

// auditBriefly waits a second for a first root. That is the limit for each read too, so it asks until the operators have answered.
func (n *network) auditBriefly(account, key string) (got result) {
	n.Helper()
	eventually(n.T, "the operators answer an audit", func() bool {
		got = n.client("audit", "--account", account, "--key", key, "--timeout", "1s")
		return got.status != 3
	})
	return got
}

func TestAnAccountFileThatWasReorderedPassesNoCheck(t *testing.T) {
	n := newNetwork(t)
	first, second := n.address(n.desk(0)), n.address(n.desk(1))
	text := strings.NewReplacer(first, second, second, first).Replace(readText(t, filepath.Join(n.dir, "treasury.toml")))
	try.OK(t, os.WriteFile(filepath.Join(n.home, "tidied.toml"), []byte(text), 0o600))
	n.auditBriefly("tidied.toml", n.desk(0)).exits(1, "nothing was checked")
	n.client("save", "root", "--account", "tidied.toml", "--key", n.desk(0), "--out", "empty").exits(0)
	n.client("verify", "--account", "tidied.toml", "empty").exits(1, "root is empty")
}

func TestFoundingSetsAThresholdAndJoiningMakesARecoveryKey(t *testing.T) {
	n := newNetwork(t)
	fx, rates, loans := n.newDesk("fx"), n.newDesk("rates"), n.newDesk("loans")
	found := n.sub("account", "found", "--name", "t", "--out", "t.toml", "fx.card", "rates.card", "loans.card").exits(0)
	id := object[struct{ ID string }](found).ID
	as := func(key, command string, flags ...string) result {
		return n.client("account", append([]string{command, "--account", "t.toml", "--key", key}, flags...)...)
	}
	as(fx, "join", "--expect", " "+strings.ToUpper(id)+"\r").exits(0, "fx.recovery")
	as(rates, "join", "--recovery", "fx.recovery").exits(2, "another desk", "has not joined")
	as(rates, "join", "--recovery", "cold").exits(0)
	n.client("receive", "--key", loans, "--account", "t.toml").exits(0, "loans.recovery")

	for key, recovery := range map[string]string{fx: "fx.recovery", rates: "cold", loans: "loans.recovery"} {
		stolen := filepath.Join(t.TempDir(), "stolen.key")
		try.OK(t, os.WriteFile(stolen, try.Value(os.ReadFile(filepath.Join(n.home, filepath.Base(key)))), 0o600))
		n.client("desk", "protect", "--key", stolen, "--recovery", "thief").exits(3, "names another recovery key")
		n.client("desk", "protect", "--key", key, "--recovery", recovery).exits(0)
	}
	n.client("desk", "recover", "--recovery", "fx.recovery", "--out", "fx-2.key").exits(0)

	// The first change removes a desk without its signature.
	as(rates, "propose", "--remove", n.address(loans), "--out", "exit").exits(0)
	as(rates, "sign", "--change", "exit", "--out", "1").exits(0)
	as("fx-2.key", "sign", "--change", "exit", "--out", "2").exits(0)
	as(rates, "apply", "--change", "exit", "--abandon", "1").exits(2, "needs 2")
	as(rates, "apply", "--change", "exit", "--abandon", "1", "2").exits(0)
	n.client("audit", "--account", "t.toml", "--key", rates).exits(0)
	n.client("disclose", "--account", "t.toml", "--key", "fx-2.key", "--out", "fx.balance").exits(0)
	n.client("verify", "--account", "t.toml", "fx.balance").exits(0)
}
