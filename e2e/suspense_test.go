package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (c *cooperative) suspense(flags ...string) result {
	return c.client("desk", append([]string{"suspense", "--key", payroll}, flags...)...)
}

// prints fails unless a command succeeded, with all these texts in its output.
func (r result) prints(texts ...string) {
	r.t.Helper()
	r.exits(0)
	for _, text := range texts {
		if !strings.Contains(r.stdout, text) {
			r.t.Fatalf("wanted %q in the output of %v", text, r)
		}
	}
}

// Bob and Carol turn down what the first release paid them, before any desk has carried over.
func TestReturnsThatNothingCoversAreShownApartAndSettledOnce(t *testing.T) {
	c := unpack(t, "e5b2282")
	c.up()
	c.turnsDown("bob.key")
	c.turnsDown("carol.key")
	c.awaitMail(payroll, 2)
	before, _ := c.balance(payroll)
	c.collect(payroll, "--credit-from", c.address(bank))
	equal(t, "the notes that wait", len(c.inbox(payroll)), 0)

	entries := objects[client.SuspenseEntry](t, c.suspense("--state", "elsewhere").exits(0).stdout)
	equal(t, "the entries", len(entries), 2)
	equal(t, "the first", fmt.Sprint(entries[0].Party, entries[0].Amount, entries[0].Cause), fmt.Sprint(c.address("bob.key"), " 60uncovered"))
	c.suspense("--json=false").prints(entries[1].ID+": 70 USD, uncovered", c.address("carol.key"))
	c.client("balance", "--key", payroll).prints(`"suspense":{"entries":2,"amounts":{"USD":"130"}}`)
	for _, state := range [][]string{nil, {"--state", "empty"}} {
		equal(t, "the statement's rows", strings.Count(c.client("statement", append(state, "--key", payroll)...).stdout, `"kind":"suspended"`), 2)
	}
	c.settle()
	c.as(payroll, "save root", "--out", "root").exits(0)
	for i, desk := range c.desks() {
		c.as(desk, "disclose", "--root", "root", "--out", fmt.Sprint(i)).exits(0)
	}
	c.client("verify", "--total", "--account", "net/treasury.toml", "--root", "root", "0", "1", "2").prints(`"in_suspense":"130"`, `"final":false`)

	c.suspense("--settle", entries[0].ID).exits(2, "--to")
	c.suspense("--settle", "0123", "--to", "balance").exits(2, "no such entry")
	c.suspense("--settle", entries[0].ID, "--to", "balance").prints(`"amount":"60"`)
	desk := c.startDesk(payroll)
	c.client("balance", "--key", payroll, "--json=false").prints("70 in suspense")
	equal(t, "the running desk's entries", object[client.SuspenseEntry](c.suspense().exits(0)).ID, entries[1].ID)
	for range 2 {
		c.suspense("--settle", entries[0].ID, "--to", "balance").exits(0)
		c.suspense("--settle", entries[1].ID, "--to", "balance").exits(0)
	}
	c.suspense("--settle", entries[1].ID, "--to", "dismissed").exits(2, "70 USD went to the desk's balance")
	c.suspense().exits(0, "Nothing is in suspense")
	c.client("desk", "stop", "--key", payroll).exits(0)
	desk.wait().exits(0)

	c.carryOver()
	c.holds(payroll, before+130)
	// Alice has not collected the shop's 300, so the 200 that she spent there were wages.
	for desk, want := range map[string]int{payroll: 1000 - 200 + 800 - 100, shop: 300} {
		owed := objects[struct{ Owed map[string]string }](t, c.discloseNow(desk))[0].Owed
		equal(t, "what "+desk+" owes", owed["USD"], fmt.Sprint(want))
	}
}

func (c *cooperative) discloseNow(desk string) string {
	c.settle()
	root, disclosure := desk+".root", desk+".now"
	c.as(desk, "save root", "--out", root).exits(0)
	c.as(desk, "disclose", "--root", root, "--out", disclosure).exits(0)
	return c.client("verify", "--account", "net/treasury.toml", "--root", root, disclosure).exits(0).stdout
}

func TestAnEditedTallyIsReadStrictly(t *testing.T) {
	n := newNetwork(t)
	write := func(name, text string) string {
		try.OK(t, os.WriteFile(n.home+"/"+name, []byte(text), 0o600))
		return name
	}
	others := []string{write("1", `{"desk":"`+n.address(n.desk(1))+`"}`), write("2", `{"desk":"`+n.address(n.desk(2))+`"}`)}
	debt := `[{"wallet":"` + n.address(n.wallet) + `","asset":"USD","amount":"400"}]`
	good := `{"desk":"` + n.address(n.desk(0)) + `","paid":` + debt + `,"credited":` + debt + `}`
	carry := func(text string) result {
		return n.client("desk", append([]string{"carry-over", "--key", n.desk(0), "--account", "net/treasury.toml", write("0", text)}, others...)...)
	}
	for _, slip := range [][3]string{
		{`"credited"`, `"creditted"`, "creditted"},
		{`"credited"`, `"paid"`, "duplicate"},
		{`"asset":"USD",`, ``, "asset"},
		{`"400"}]}`, `400}]}`, "double quotes"},
		{`}]}`, `}],}`, "comma"},
		{`"paid"`, "// checked\n\"paid\"", "comments"},
	} {
		carry(strings.Replace(good, slip[0], slip[1], 1)).exits(2, slip[2])
	}
	carry("\ufeff" + strings.ReplaceAll(good, ",", ",\r\n")).prints(`"carried_over":0`)
}

func TestADeskThatLeftUnconvertedAnswersARepeatFromAnyFolder(t *testing.T) {
	c := unpack(t, "04f6aac")
	c.up()
	d := c.deals[slices.IndexFunc(c.deals, func(d deal) bool { return d.From == leaver })]
	equal(t, "the note", c.transfer("pay", d.From, d.To, d.Amount, "--id", d.ID, "--state", "empty", "--memo", d.ID), d.NoteID)
}

func TestAConversionReadsTheFoldersThatItIsGiven(t *testing.T) {
	c := unpack(t, "e5b2282")
	c.up()
	c.turnsDown("bob.key")
	c.awaitMail(payroll, 1)
	standby := []string{"--key", payroll, "--state", "standby", "--credit-from", "none", "--earlier-state"}
	c.client("receive", append(standby, "misspelt")...).exits(2, "misspelt is no state folder")
	c.client("receive", append(standby, ".local/state/noterelay")...).exits(0)
	equal(t, "the entry is unvouched", object[client.SuspenseEntry](c.suspense().exits(0)).Unvouched, false)
}
