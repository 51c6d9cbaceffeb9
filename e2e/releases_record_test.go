package e2e

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

var record = flag.String("record", "", "RELEASE=PROGRAM: store in testdata/releases what that released program writes")

func TestRecordARelease(t *testing.T) {
	release, released, asked := strings.Cut(*record, "=")
	if !asked {
		t.Skip("needs -record RELEASE=PROGRAM")
	}
	u := newUser(t)
	u.program = released
	c := &cooperative{network: &network{user: u, dir: filepath.Join(u.home, "net")}, release: release, page: newBrowser(t)}
	if c.since(fifthRelease) {
		c.recordWithTellers()
		return
	}
	c.up("--desks", "3")
	c.makeKeys()
	c.tradeToTheEnd()
	if c.hasHeirs() {
		c.leaverLeaves()
	}
	c.leaveMoneyOnItsWay()
	c.store()
}

func (c *cooperative) makeKeys() {
	for _, key := range []string{bank, onPage, "alice.key", "bob.key", "carol.key", "dave.key", "erin.key"} {
		c.run("keygen", "--out", key).exits(0)
	}
	for _, desk := range []string{payroll, shop, leaver} {
		if c.hasDebts() { // before that, a desk had to believe its customers too
			listing := strings.Replace(readText(c.T, c.path(desk)), "credit-from: anyone", "credit-from: "+c.address(bank), 1)
			try.OK(c.T, os.WriteFile(c.path(desk), []byte(listing+"\n"), 0o600))
		}
	}
	c.givePageItsKey()
}

func (c *cooperative) givePageItsKey() {
	c.visit("/wallet/")
	secret := regexp.MustCompile(`nrsecret1\S+`).FindString(readText(c.T, c.path(onPage)))
	c.page.shows("#setup", "Open a wallet")
	eval[chromedp.Void](c.page, `void (document.querySelector("#secret").value = "`+secret+`")`)
	if c.since("b39d9fb") {
		c.page.opens("restore", c.token(), "")
	} else {
		c.page.fill("#token", c.token())
		c.page.click("#open")
	}
	c.page.shows("#address", c.address(onPage))
	c.visit("/network.json") // so that only the script uses the store
}

func (c *cooperative) deal(command, id, from, to string, amount uint64) {
	c.Helper()
	d := deal{Command: command, ID: id, From: from, To: to, Amount: amount}
	d.NoteID = c.write(d)
	c.deals = append(c.deals, d)
}

func (c *cooperative) takes(key string) {
	c.Helper()
	c.awaitMail(key, 1)
	if c.hasDebts() || key == onPage {
		c.collect(key)
	} else {
		c.collect(key, "--credit-from", "anyone")
	}
}

func (c *cooperative) tradeToTheEnd() {
	for _, d := range []deal{
		{Command: "send", ID: "deposit-1", From: bank, To: payroll, Amount: 10_000},
		{Command: "send", ID: "deposit-2", From: bank, To: shop, Amount: 5000},
		{Command: "send", ID: "deposit-3", From: bank, To: leaver, Amount: 3000},
		{Command: "pay", ID: "wages-1", From: payroll, To: "alice.key", Amount: 1000},
		{Command: "pay", ID: "wages-2", From: payroll, To: onPage, Amount: 800},
		{Command: "pay", ID: "wages-3", From: leaver, To: "dave.key", Amount: 500},
		{Command: "pay", ID: "payout-1", From: shop, To: bank, Amount: 400},
		{Command: "pay", ID: "order-1", From: "alice.key", To: shop, Amount: 200},
		{Command: "pay", ID: "order-2", From: onPage, To: shop, Amount: 100},
	} {
		c.deal(d.Command, d.ID, d.From, d.To, d.Amount)
		if strings.HasPrefix(d.ID, "order") && c.hasDebts() {
			c.takes(payroll) // which passes it on
		}
		c.takes(d.To)
	}
	c.deal("pay", "wages-4", leaver, "erin.key", 40)
	c.deal("pay", "payout-2", leaver, bank, 30)
}

func (c *cooperative) leaverLeaves() {
	c.client("account", "hand-over", "--key", leaver, "--to", c.address(payroll)).exits(0)
	c.as(payroll, "account propose", "--remove", c.address(leaver), "--threshold", "2", "--out", "exit.change").exits(0)
	c.as(payroll, "account sign", "--change", "exit.change", "--out", "0.approval").exits(0)
	c.as(shop, "account sign", "--change", "exit.change", "--out", "1.approval").exits(0)
	eventually(c.T, "the heir has it all", func() bool {
		c.collect(payroll)
		return c.as(leaver, "account sign", "--change", "exit.change", "--out", "2.approval").status == 0
	})
	c.as(leaver, "account apply", "--change", "exit.change", "0.approval", "1.approval", "2.approval").exits(0)
}

func (c *cooperative) leaveMoneyOnItsWay() {
	c.deal("send", "deposit-4", bank, shop, 700)
	c.deal("pay", "move-1", payroll, shop, 250)
	c.deal("pay", "wages-5", shop, "alice.key", 300)
	c.deal("pay", "wages-6", payroll, "bob.key", 60)
	c.deal("pay", "wages-7", payroll, "carol.key", 70)
	c.deal("pay", "payout-3", shop, bank, 90)
	c.deal("pay", "order-3", "alice.key", shop, 50)
	c.awaitMail("carol.key", 1)
	if c.hasDebts() {
		c.turnsDown("carol.key")
		c.awaitMail(payroll, 2) // that return, and order-3
	}
}

func (c *cooperative) store() {
	try.OK(c.T, os.WriteFile(c.path("browser.json"), []byte(inPage[string](c, "dump")), 0o600))
	try.OK(c.T, os.WriteFile(c.path("deals.json"), try.Value(json.MarshalIndent(c.deals, "", " ")), 0o600))
	c.down()
	// These are large, or name the machine's folders.
	for _, pattern := range []string{"onlooker", "net/nodes.json", "net/tellers/host.log", "net/operators/*/*/node.log", "net/operators/*/*/data/store/BALLAST"} {
		for _, path := range try.Value(filepath.Glob(c.path(pattern))) {
			try.OK(c.T, os.RemoveAll(path))
		}
	}
	file := try.Value(os.OpenFile("../testdata/releases/"+c.release+".zip", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	packed := zip.NewWriter(file)
	try.OK(c.T, errors.Join(packed.AddFS(os.DirFS(c.home)), packed.Close(), file.Close()))
}
