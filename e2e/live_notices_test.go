package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// livePage opens an operator's page with the network's plain token.
func (n *network) livePage(operator int) *browser {
	n.Helper()
	return phoneAt(n.T, "http://"+n.settings(operator).Web.Address+"/#token="+n.token())
}

// reboot makes stopped operators lose their write counters.
func (n *network) reboot(operators ...int) {
	n.Helper()
	for _, operator := range operators {
		settings := n.settings(operator)
		settings.Runtime = n.TempDir()
		try.OK(n.T, settings.Save(n.nodeConfig(operator, 0)))
	}
}

func TestLivePageOfACutOffNodeClaimsNoOutage(t *testing.T) {
	n := newNetwork(t)
	n.split(0, 1, 1, 1, 1)

	b := n.livePage(0)
	b.shows("#verdict.bad", "This operator reaches nobody")
	n.transfer("send", n.wallet, n.desk(0), 1)
	equal(t, "it claims an outage", strings.Contains(b.text("body"), "o majority"), false)
	b.shows("#others", "operator-1 (no answer)")
	b.screenshot("cut-off")
	b.click(fmt.Sprintf(`#others a[href*=%q]`, n.settings(1).Web.Address))
	b.shows("#verdict", "Majority: 4 of 5")
	b.hides("#others")
}

func TestLivePageAfterAPowerCutOfAll(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	n.kill(0, 1, 2, 3, 4)
	n.reboot(0, 1, 2, 3, 4)
	n.restart(0, 1, 2, 3)
	b := n.livePage(0)
	b.shows("#waits", "waits for operator 4 (operator-4)")
	equal(t, "they are said to catch up", strings.Contains(b.text("#operators"), "catching up"), false)
	b.screenshot("waiting")

	n.restart(4)
	b.shows("#unproven", "acknowledged writes may be gone")
	b.shows("#verdict.warn", "5 of 5")
	b.hides("#waits")
	b.screenshot("resumed")
}

func TestLivePageOfASoundOperatorSaysWhatThreeWipedOnesWaitFor(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	b := n.livePage(0)
	b.shows("#verdict.good", "5 of 5")
	n.kill(2, 3, 4)
	for _, node := range n.nodes()[2:] {
		try.OK(t, os.RemoveAll(node.DataDir))
	}
	n.restart(2, 3, 4)
	b.shows("#waits", "more than may be lost at once")
	b.screenshot("three-wiped")
}

func TestLivePageKeepsNothingOfARevokedToken(t *testing.T) {
	n := newNetwork(t)
	n.leave(n.library(), n.deskAddress(1), 1)
	n.settle()
	issuer, tokenFile := n.nodeConfig(0, 0), filepath.Join(n.home, "viewer")
	id := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", tokenFile).exits(0)).ID
	b := phoneAt(t, n.liveLink("--token", tokenFile))
	b.shows("#mailboxes", "desk 1")
	b.shows("#account", "3 desks")
	remains := func() bool {
		page := eval[string](b, "document.body.innerHTML")
		return strings.Contains(page, "desk 1") || strings.Contains(page, "3 desks")
	}

	n.run("token", "revoke", "--config", issuer, "--id", id).exits(0)
	b.shows("#verdict", "Needs a token")
	equal(t, "its figures are in the locked page", remains(), false)
	n.kill(2, 3, 4)
	b.fill("#token", strings.TrimSpace(n.token()))
	b.click("#entry button")
	b.shows("#verdict", "No majority")
	equal(t, "the next token gets its figures", remains(), false)
}
