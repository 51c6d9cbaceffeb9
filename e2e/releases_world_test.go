package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

// The releases that had no tellers, oldest first. testdata/releases has what each one wrote.
var releases = []string{"e5b2282", "b39d9fb", "04f6aac", "871c664"}

// The releases after those, which had tellers.
const (
	fifthRelease   = "31ef0d4c"
	sixthRelease   = "c3bb6bc6"
	seventhRelease = "4a9cd4a1"
)

var withTellers = []string{fifthRelease, sixthRelease, seventhRelease}

const (
	payroll = "net/desks/0.key"
	shop    = "net/desks/1.key"
	leaver  = "net/desks/2.key"
	bank    = "bank.key"
	onPage  = "page.key" // the wallet that lives in a browser
)

// A deal is a write that a release saved. From and To are key files, and its ID is its memo too.
type deal struct {
	Command, ID, From, To string
	Amount                uint64
	NoteID                string
}

// A cooperative is a network with its users' files, all under one home folder.
type cooperative struct {
	*network
	release string
	page    *browser
	deals   []deal
}

func (c *cooperative) path(name string) string { return filepath.Join(c.home, name) }

func (c *cooperative) since(release string) bool {
	all := slices.Concat(releases, withTellers)
	return slices.Index(all, c.release) >= slices.Index(all, release)
}

func (c *cooperative) hasDebts() bool { return c.since("b39d9fb") }
func (c *cooperative) hasHeirs() bool { return c.since("04f6aac") }

// visit opens a page of operator 0.
func (c *cooperative) visit(path string) {
	c.Helper()
	c.page.open("http://" + regexp.MustCompile(`ws://([^/]+)`).FindStringSubmatch(readText(c.T, c.path("net/network.toml")))[1] + path)
}

// inPage calls a function of testdata/stores.js.
func inPage[T any](c *cooperative, function string, args ...any) T {
	c.Helper()
	eval[chromedp.Void](c.page, readText(c.T, "testdata/stores.js")+";undefined")
	return eval[T](c.page, fmt.Sprintf("stores.%s(...%s)", function, try.Value(json.Marshal(append([]any{}, args...)))))
}

// write makes a deal, or repeats it, and returns its note's id.
func (c *cooperative) write(d deal) string {
	c.Helper()
	if d.From != onPage {
		return c.transfer(d.Command, d.From, d.To, d.Amount, "--id", d.ID, "--memo", d.ID)
	}
	got := inPage[outcome](c, "pay", c.token(), readText(c.T, c.path(onPage)), d.ID, c.address(d.To), d.Amount)
	equal(c.T, "the outcome of "+d.ID, got.Outcome, "saved")
	return got.NoteID
}

func (c *cooperative) collect(key string, flags ...string) {
	c.Helper()
	if key == onPage {
		equal(c.T, "the page's collection", inPage[string](c, "collect", c.token(), readText(c.T, c.path(onPage))), "saved")
		return
	}
	c.client("receive", append(flags, "--key", key)...).exits(0)
}

// turnsDown has a key send back all that waits for it, by trusting nobody.
func (c *cooperative) turnsDown(key string) {
	c.Helper()
	untrusting := regexp.MustCompile(`(?m)^trusted_accounts.*|^\[\[tellers\]\][^\]]*\]`).ReplaceAllString(readText(c.T, c.path("net/network.toml")), "")
	try.OK(c.T, os.WriteFile(c.path("untrusting.toml"), []byte(untrusting), 0o600))
	c.collect(key, "--network", "untrusting.toml", "--credit-from", "none")
}

// awaitMail waits until this many notes wait for a key.
func (c *cooperative) awaitMail(key string, notes int) {
	c.Helper()
	eventually(c.T, fmt.Sprint(notes, " notes wait for ", key), func() bool { return len(c.inbox(key, "--state", "onlooker")) >= notes })
}

// as runs a command on the treasury with a member's key.
func (c *cooperative) as(key, command string, flags ...string) result {
	c.Helper()
	words := strings.Fields(command)
	return c.client(words[0], slices.Concat(words[1:], []string{"--account", "net/treasury.toml", "--key", key}, flags)...)
}
