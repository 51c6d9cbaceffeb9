package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"noterelay.example/noterelay/internal/testnet/try"
)

func (n *network) startBank(flags ...string) *process {
	n.Helper()
	p := n.start(append([]string{"bank", "run", "--json", "--key", n.bankKey(), "--timeout", patience.String(),
		"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")}, flags...)...)
	p.line()
	return p
}

func (n *network) bank(command string, flags ...string) result {
	n.Helper()
	return n.sub("bank", command, append([]string{"--key", n.bankKey()}, flags...)...)
}

func (n *network) bankDeposit(id, to string, amount int, flags ...string) result {
	n.Helper()
	return n.bank("deposit", append(flags, "--id", id, "--to", n.address(to), "--amount", fmt.Sprint(amount),
		"--asset", "USD")...)
}

func (n *network) allowDeposits(flags ...string) result {
	n.Helper()
	return n.sub("teller", "allow", append(flags, "--key", n.tellers(), "--bank", n.address(n.bankKey()))...)
}

// differs fails unless a match has found differences, with all these texts in its output.
func (r result) differs(texts ...string) {
	r.t.Helper()
	r.exits(1, "do not match")
	r.status = 0
	r.prints(texts...)
}

type bankRow struct {
	Kind, Amount, Memo, Ref, Reason string
	NoteID                          string `json:"note_id"`
}

// awaitRows waits until a key's statement has so many of a kind.
func (n *network) awaitRows(key, kind string, count int, flags ...string) (rows []bankRow) {
	n.Helper()
	eventually(n.T, fmt.Sprint(count, " rows are ", kind), func() bool {
		rows = objects[bankRow](n.T, n.client("statement", append(flags, "--key", key)...).exits(0).stdout)
		rows = slices.DeleteFunc(rows, func(r bankRow) bool { return r.Kind != kind })
		return len(rows) == count
	})
	return rows
}

// saveBooks returns the files of the members' statements.
func (n *network) saveBooks(desks ...string) (paths []string) {
	for i, key := range append(n.tellerKeys(), desks...) {
		paths = append(paths, filepath.Join(n.home, fmt.Sprint("books-", i, ".csv")))
		text := n.client("statement", "--key", key, "--json=false", "--csv").exits(0).stdout
		try.OK(n.T, os.WriteFile(paths[i], []byte(text), 0o600))
	}
	return paths
}

// match saves a file as a German spreadsheet's "Unicode text" does.
func (n *network) match(rows string, books []string) result {
	n.Helper()
	text := "Kind;ID;Amount;Asset;Kunde\r\n\r\n" + strings.ReplaceAll(rows, "\n", ";\"Müller; K.\"\r\n") + ";;;;\r\n"
	saved := try.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
	try.OK(n.T, os.WriteFile(filepath.Join(n.home, "day.csv"), []byte(saved), 0o600))
	flags := []string{"--json=false", "--file", "day.csv", "--decimals", "USD=2", "--from", "1h", "--books"}
	return n.bank("match", append(flags, books...)...)
}

func TestABanksDayOutlastsItsMachine(t *testing.T) {
	n := newNetwork(t)
	bank, desk, wallet := n.bankKey(), n.desk(0), n.newWallet("customer")
	first := n.startBank("--state", "first")
	n.startDesk(desk, "--state", "desk")
	n.allowDeposits("--max-payment", "USD=200000").exits(0)
	n.client("receive", "--key", wallet).exits(0)

	made := object[outcome](n.bankDeposit("credit-1", wallet, 123450, "--memo", "salary").exits(0))
	n.bankDeposit("credit-2", desk, 900).exits(0)
	n.awaitBalance(wallet, 123450)
	n.awaitBalance(desk, 900)
	equal(t, "the deposit's memo", n.awaitRows(wallet, "received", 1)[0].Memo, "salary")
	n.transfer("pay", wallet, bank, 3000, "--id", "cash-1", "--memo", "IBAN 1")
	n.transfer("pay", wallet, bank, 450, "--id", "cash-2", "--memo", "IBAN 2")
	n.transfer("pay", desk, bank, 100, "--id", "fee")
	before := n.awaitRows(bank, "received", 3)

	try.OK(t, first.cmd.Process.Kill())
	first.wait()
	try.OK(t, os.RemoveAll(filepath.Join(n.home, "first")))
	n.startBank("--state", "standby")
	payouts := n.awaitRows(bank, "received", 3)
	equal(t, "the standby has each payout, with its memo", slices.Equal(payouts, before), true)
	note := map[string]string{}
	for _, payout := range payouts {
		note[payout.Amount] = payout.NoteID
	}
	equal(t, "a repeat", object[outcome](n.bankDeposit("credit-1", wallet, 123450, "--memo", "salary").exits(0)), made)
	n.bankDeposit("credit-1", wallet, 1).exits(2, "different payment")
	n.awaitFate(bank, "credit-1", "arrived")

	for _, payout := range note {
		n.bank("settle", "--payout", payout).exits(0)
	}
	n.awaitFate(wallet, "cash-1", "settled")
	n.awaitFate(desk, "fee", "settled")
	n.awaitRows(desk, "settled", 1)
	n.awaitRows(wallet, "settled", 2)
	for _, reason := range []string{"account closed", "said twice"} {
		n.bank("return", "--payout", note["3000"], "--reason", reason).exits(0)
	}
	n.awaitFate(wallet, "cash-1", "returned")
	n.client("fate", "--key", wallet, "--id", "cash-1").prints("account closed")
	n.bank("return", "--payout", note["100"], "--reason", "no such fee").exits(0)
	n.awaitFate(desk, "fee", "returned")
	n.collects(wallet, 123000)
	equal(t, "the other payout", n.fate(wallet, "cash-2"), "settled")
	n.awaitBalance(desk, 900)
	n.holds(bank, 450)
	n.bank("settle", "--payout", made.NoteID).exits(2, "no payout")

	books := n.saveBooks(desk)
	day := fmt.Sprintf("deposit;credit-1;1.234,50;USD\ndeposit;credit-2;9;USD\npayout;%[1]s;-30,00;USD\n"+
		"Payout;%[2]s;4,5;USD\npayout;%[3]s;1,00;USD\nreturn;%[1]s;30,00;USD\nreturn;%[3]s;1,00;USD\n",
		note["3000"], note["450"], note["100"])
	n.match(day, books).prints("7 matched")
	n.match(strings.Replace(day, ";4,5", ";4,05", 1), books).differs("Another amount: payout of 405 USD", "line 6")
	n.match(day+"deposit;credit-2;9;USD\n", books).differs("Doubled: deposit of 900 USD")
	n.match(strings.Replace(day, "credit-2", "credit-3", 1), books).differs("Only in the file", "Not in the file")
	n.match(strings.Replace(day, ";4,5", ";vier", 1), books).exits(2, "line 6", "vier")
	n.match(day, books[:len(books)-1]).differs("Not in the books: deposit of 900 USD", "4 matched")

	n.settle()
	n.sub("bank", "stop", "--key", bank).exits(0)
	n.closeWith(n.threeDesks()[1:], "--expect", "USD=123900").exits(0)
	n.transfer("pay", desk, bank, 7)
	eventually(t, "the payout waits", func() bool { return len(n.inbox(bank)) == 1 })
	n.match(day, n.saveBooks(desk)).differs("On its way: payout of 7 USD", "7 matched")
}

func TestARecoveredWalletsCashOutIsListedOnceAndMatches(t *testing.T) {
	n := newNetwork(t)
	bank, lost := n.bankKey(), n.newWallet("customer")
	n.startBank()
	n.allowDeposits("--max-payment", "USD=100").exits(0)
	wallet := n.recoverWallet(n.protect(lost), "new")
	n.bankDeposit("credit", lost, 100).exits(0)
	n.awaitBalance(wallet, 100)
	n.transfer("pay", wallet, bank, 30, "--id", "cash")
	payout := n.awaitRows(bank, "received", 1)[0].NoteID
	n.bank("settle", "--payout", payout).exits(0)
	n.bank("return", "--payout", payout, "--reason", "account closed").exits(0)
	n.awaitBalance(wallet, 100)

	var kinds []string
	for _, row := range objects[bankRow](t, n.client("statement", "--key", bank).exits(0).stdout) {
		kinds = append(kinds, row.Kind)
	}
	equal(t, "the running bank's statement", strings.Join(kinds, " "), "deposited received settled returned")
	day := fmt.Sprintf("deposit;credit;1,00;USD\npayout;%[1]s;0,30;USD\nreturn;%[1]s;0,30;USD\n", payout)
	n.match(day, n.saveBooks()).prints("3 matched")
	n.bank("match", "--json=false", "--file", "day.csv", "--decimals", "USD=2", "--to", "1h").
		exits(0, "no other day's file has it: payout of 30 USD").prints("Outside the period: 3.")
}

func TestADepositThatIsNotCreditedIsDeclined(t *testing.T) {
	n := newNetwork(t)
	bank, wallet, unused := n.bankKey(), n.newWallet("customer"), n.newWallet("unused")
	n.client("receive", "--key", wallet).exits(0)
	declined := func(id, to string, amount int, why string) {
		t.Helper()
		n.bankDeposit(id, to, amount).exits(0)
		n.awaitFate(bank, id, "returned")
		n.client("fate", "--key", bank, "--id", id).prints(why)
		n.client("receive", "--key", bank).exits(0, why)
		n.client("fate", "--key", bank, "--id", id).prints("returned", why)
		n.client("fate", "--key", bank, "--id", id, "--state", t.TempDir()).prints("returned")
	}
	declined("early", wallet, 10, "takes no deposits from this bank")
	n.allowDeposits("--max-payment", "USD=100").exits(0)
	n.allowDeposits().prints(`"USD":"100"`)
	declined("large", wallet, 101, "over the limit")
	declined("mistyped", unused, 10, "never been used")
	n.bankDeposit("good", wallet, 100).exits(0)
	n.awaitBalance(wallet, 100)
	n.allowDeposits("--none").exits(0)
	declined("late", wallet, 10, "takes no deposits from this bank")
	n.holds(wallet, 100)

	n.startBank("--state", "standby")
	equal(t, "what a standby hears", n.awaitRows(bank, "declined", 4)[1].Memo, "it is over the limit for one payment")
	n.match("deposit;good;1,00;USD\ndeposit;late;0,10;USD\ndeclined;late;-0,10;USD\n", n.saveBooks()).
		prints("3 matched")
	n.match("deposit;good;1,00;USD\ndeposit;late;0,10;USD\n", n.saveBooks()).differs("Not in the file: declined")

	n.transfer("send", bank, n.desk(0), 5, "--id", "direct")
	n.bankDeposit("direct", n.desk(0), 5).exits(2)
	n.sub("bank", "run", "--key", wallet).exits(2, "no bank")
	n.sub("bank", "deposit", "--key", wallet, "--id", "a", "--to", n.address(wallet), "--amount", "1",
		"--asset", "USD").exits(2, "no bank")
}

func TestTheWalletPageShowsADepositAndWhatBecameOfACashOut(t *testing.T) {
	n, b := fundedPage(t)
	n.startBank()
	n.allowDeposits("--max-daily", "USD=5000").exits(0)
	n.bankDeposit("credit", n.wallet, 2500, "--memo", "from savings").exits(0)
	b.shows("#balances", "125.00 USD")
	b.shows("#activity", "from savings")
	b.pays("#pay", n.address(n.bankKey()), "30", "IBAN 1", "Saved")
	payout := n.awaitRows(n.bankKey(), "received", 1)[0].NoteID
	n.bank("settle", "--payout", payout).exits(0)
	b.shows("#activity .state", "Settled")
	b.shows("#balances", "95.00 USD")
	b.reloads()
	b.shows("#activity .state", "Settled")
	n.bank("return", "--payout", payout, "--reason", "account closed").exits(0)
	b.shows("#activity .state", "Came back")
	b.shows("#activity", "Sent back: account closed")
	if _, sum := b.savesHistory(); sum != 12500 {
		t.Errorf("the saved history adds up to %d", sum)
	}
}

func TestTheBanksGuide(t *testing.T) {
	runGuide(t, "docs/banks.md", "settled", "account closed", "3 matched. Differences: 0.")
}
