package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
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

// total adds up what all the members disclose at a new root.
func (c *cooperative) total() result {
	c.settle()
	root := filepath.Join(c.TempDir(), "root")
	c.as(payroll, "save root", "--out", root).exits(0)
	flags := []string{"--total", "--account", "net/treasury.toml", "--root", root}
	for i, member := range slices.Concat(c.desks(), c.tellerKeys()) {
		flags = append(flags, fmt.Sprint(root, i))
		c.as(member, "disclose", "--root", root, "--out", fmt.Sprint(root, i)).exits(0)
	}
	return c.client("verify", flags...)
}

// Two keys that the payroll desk owes turn out to be banks.
func TestMoneyInSuspenseIsShownApartAndSettledOnce(t *testing.T) {
	c := unpack(t, "b39d9fb")
	c.up("--tellers", "2")
	c.nameBanks("bob.key", onPage)
	c.collect(payroll)
	before, _ := c.balance(payroll)

	entries := objects[client.SuspenseEntry](t, c.suspense("--state", "elsewhere").exits(0).stdout)
	equal(t, "the entries", len(entries), 2)
	slices.SortFunc(entries, func(a, b client.SuspenseEntry) int { return cmp.Compare(a.Amount, b.Amount) })
	equal(t, "the first", fmt.Sprint(entries[0].Party, entries[0].Amount, entries[0].Cause), fmt.Sprint(c.address("bob.key"), " 60bank"))
	c.suspense("--json=false").prints(entries[1].ID+": 700 USD, bank", c.address(onPage))
	c.client("balance", "--key", payroll).prints(`"suspense":{"entries":2,"amounts":{"USD":"760"}}`)
	c.total().prints(`"in_suspense":"760"`, `"final":false`)

	c.suspense("--settle", entries[0].ID).exits(2, "--to")
	c.suspense("--settle", "0123", "--to", "balance").exits(2, "no such entry")
	c.suspense("--settle", entries[0].ID, "--to", "balance").prints(`"amount":"60"`)
	desk := c.startDesk(payroll)
	c.client("balance", "--key", payroll, "--json=false").prints("700 in suspense")
	equal(t, "the running desk's entries", object[client.SuspenseEntry](c.suspense().exits(0)).ID, entries[1].ID)
	for range 2 {
		c.suspense("--settle", entries[0].ID, "--to", "balance").exits(0)
		c.suspense("--settle", entries[1].ID, "--to", "balance").exits(0)
	}
	c.suspense("--settle", entries[1].ID, "--to", "dismissed").exits(2, "700 USD went to the desk's balance")
	c.suspense().exits(0, "Nothing is in suspense")
	c.client("desk", "stop", "--key", payroll).exits(0)
	desk.wait().exits(0)

	c.holds(payroll, before+760)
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

// The bank turns down a payout of the shop, which a standby converts that no longer lists that bank.
func TestAConversionReadsTheFoldersThatItIsGiven(t *testing.T) {
	for name, given := range map[string]bool{"with the folder that paid": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			c := unpack(t, "04f6aac")
			c.up("--tellers", "0")
			c.turnsDown(bank)
			c.awaitMail(shop, 3)
			before, _ := c.balance(shop)
			standby := []string{"--key", shop, "--state", "standby", "--credit-from", "none"}
			if given {
				c.client("receive", append(standby, "--earlier-state", "misspelt")...).exits(2, "misspelt is no state folder")
				c.client("receive", append(standby, "--earlier-state", ".local/state/noterelay")...).exits(0)
				c.holds(shop, before+250+90)
				return
			}
			c.client("receive", standby...).exits(0)
			c.holds(shop, before+250)
			c.client("desk", "suspense", "--key", shop).prints(`"cause":"unrecorded"`, `"amount":"90"`)
			for _, state := range []string{"standby", "empty"} {
				equal(t, "the statement's rows", strings.Count(c.client("statement", "--key", shop, "--state", state).stdout, `"kind":"suspended"`), 1)
			}
		})
	}
}
