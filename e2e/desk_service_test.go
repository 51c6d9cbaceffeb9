package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheDeskServiceGuide(t *testing.T) {
	const page = "docs/desks.md"
	_, service, _ := strings.Cut(readText(t, "../"+page), "## Keep a desk running")
	got := newUser(t).followPart(page, service, "desk promote", `{"number":4,"balances":{"USD":"750"}}`,
		"USD  750", "has been replaced", "The old key is stopped.", "The audit passed")
	answers := regexp.MustCompile(`\{"outcome":"saved".*`).FindAllString(got.stdout, -1)
	if len(answers) != 2 || answers[0] != answers[1] {
		t.Errorf("wanted one answer from both the desk and its standby in %v", got)
	}
	equal(t, "desks that yielded", strings.Count(got.stdout, "exit 5"), 2)
}

func TestADeskThatYieldsRestartsOnlyInItsOwnPlace(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 5)
	main, standby := filepath.Join(n.home, "main"), filepath.Join(n.home, "standby")
	staysOut := func(state string) {
		n.sub("desk", "run", "--yield", "--key", n.desk(0), "--state", state).exits(5, "desk promote")
	}
	first := n.startDesk(n.desk(0), "--yield", "--state", main)
	try.OK(t, first.cmd.Process.Kill())
	first.wait()
	staysOut(standby)

	again := n.startDesk(n.desk(0), "--yield", "--state", main)
	url := object[struct{ URL string }](n.sub("desk", "status", "--key", n.desk(0)).exits(0)).URL
	_, metrics := request(t, "GET", url+"/metrics")
	for _, name := range regexp.MustCompile(`noterelay_desk_\w+`).FindAllString(string(readTree(t, "../deploy/alerts.yml")), -1) {
		if !regexp.MustCompile("\n" + name + "[ {]").MatchString(metrics) {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}

	other := n.elsewhere("standby machine")
	other.startDesk(n.desk(0), "--state", standby)
	other.transfer("pay", n.desk(0), n.wallet, 1, "--state", standby)
	again.wait().exits(5)
	staysOut(main)

	unit, err := os.ReadFile("../deploy/noterelay-desk.service")
	try.OK(t, err)
	if !regexp.MustCompile(`(?s)desk run --yield .*\nRestartPreventExitStatus=2 5\n`).Match(unit) {
		t.Error("the unit would restart a desk that has yielded")
	}
}

func TestAStatementTakesDeletedHistoryFromTheChain(t *testing.T) {
	n := newNetwork(t)
	n.startDesk(n.desk(0), "--max-history-mib", "1")
	for range 10 {
		n.transfer("send", n.wallet, n.desk(0), 1, "--memo", strings.Repeat("x", 120_000))
	}
	n.client("receive", "--key", n.desk(0), "--handled").exits(0)
	isFilled := func() bool {
		rows := n.statement(n.desk(0))
		equal(t, "rows", len(rows), 10)
		return rows[0].FromChain && rows[0].Kind == rows[9].Kind && rows[0].Amount == "1"
	}
	eventually(t, "the running desk's statement begins with what the chain has", isFilled)
	n.sub("desk", "stop", "--key", n.desk(0)).exits(0)
	equal(t, "so does the folder's", isFilled(), true)
}
