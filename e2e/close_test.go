package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

type closed struct {
	File       string
	OK, Closed bool
	Root       string
	Totals     []struct {
		Asset, Total string
		Held         string `json:"held_by_desks"`
		Owed         string `json:"owed_to_wallets"`
	}
	Faults []struct {
		Kind    string
		Members []string
	}
	Doubts []struct{ Members []string } `json:"cannot_tell"`
	Waits  []struct{ Member string }    `json:"waits_for"`
}

func (n *network) close(flags ...string) result {
	n.Helper()
	return n.client("close", orDefaults(flags, "--account", "net/treasury.toml", "--key", "net/auditor.key", "--wait", "0")...)
}

// closeWith has desks that do not run receive, until the books are closed.
func (n *network) closeWith(desks []string, flags ...string) (last result) {
	n.Helper()
	defer func() { n.Log(last) }()
	eventually(n.T, "the books are closed", func() bool {
		last = n.close(flags...)
		ended := object[closed](last).Closed
		for i := 0; i < len(desks) && !ended; i++ {
			n.client("receive", "--key", desks[i]).exits(0)
		}
		return ended
	})
	return last
}

func (n *network) threeDesks() []string { return []string{n.desk(0), n.desk(1), n.desk(2)} }

func (n *network) deposit(desk string, amount uint64) {
	n.Helper()
	n.receive(desk, n.transfer("send", n.bankKey(), desk, amount))
}

func TestTheBusinessDayGuide(t *testing.T) {
	runGuide(t, "docs/business-day.md", "NOT CLOSED", "900 USD in total", "700 USD of that held by desks", "200 USD of that at tellers", "signed by the auditor")
}

// Desk 0 credits 500 that no bank sent, and pays them to a desk that is offline. The desks' balances still add up to the deposits.
func TestACloseNamesTheForgerWhoseMoneyIsOnItsWay(t *testing.T) {
	n := newNetwork(t)
	forger, offline := n.desk(0), n.desk(1)
	n.deposit(forger, 1000)
	n.fund(forger, 500)
	n.transfer("pay", forger, offline, 500)
	named := fmt.Sprintf("{no_bank [%s]}", n.address(forger))

	first := object[closed](n.close().exits(4, "repeat this command"))
	n.client("receive", "--key", forger).exits(0, "Answered the auditor")
	waiting := object[closed](n.close("--state", "another machine").exits(4, "repeat this command"))
	equal(t, "the faults before all have answered", fmt.Sprint(waiting.Faults, waiting.Closed, waiting.Totals), "[] false []")
	equal(t, "whom it doubts", fmt.Sprint(waiting.Doubts), fmt.Sprintf("[{[%s]}]", n.address(forger)))
	equal(t, "whom it waits for", waiting.Waits[0].Member, n.address(offline))

	last := object[closed](n.closeWith(n.threeDesks(), "--expect", "USD=1000").exits(1, "is 1500, and 1000 was expected"))
	equal(t, "the root that it went on with", last.Root, first.Root)
	equal(t, "the close", fmt.Sprint(last.Faults, last.Totals), "["+named+" {unexpected []}] [{USD 1500 1500 0}]")
	n.down()
	verified := object[closed](n.client("verify", "--account", "net/treasury.toml", last.File).exits(1, n.address(forger)))
	equal(t, "the report", fmt.Sprint(verified.Faults, verified.Totals, verified.OK), "["+named+"] [{USD 1500 1500 0}] false")
}

func TestRunningDesksAnswerACloseThatIsThenVerifiedOffline(t *testing.T) {
	n := newNetwork(t)
	n.deposit(n.desk(0), 1000)
	n.transfer("pay", n.desk(0), n.wallet, 300)
	for _, desk := range n.threeDesks() {
		n.startDesk(desk)
	}
	n.close("--key", n.desk(0)).exits(2, "only an auditor")
	n.close("--expect", "USD=10.00").exits(2, "--expect")
	n.close("--out", "wallet.key").exits(2, "exists")
	n.close("--out", "no/such/folder").exits(2, "no report can be written")
	n.close("--wait", "-1s").exits(2, "--wait")
	got := object[closed](n.close("--wait", patience.String(), "--expect", "USD=01000", "--out", "day.report").exits(0))
	equal(t, "the close", fmt.Sprint(got.Totals, got.OK), "[{USD 1000 700 300}] true")

	n.client("verify", "--expect", "USD=1000", "day.report").exits(0)
	n.client("verify", "--expect", "EUR=1000", "day.report").exits(1, "EUR is 0", "USD is 1000")
	var report client.Report
	path := filepath.Join(n.home, "day.report")
	try.OK(t, client.LoadProof(path, &report))
	try.OK(t, os.WriteFile(path, []byte(readText(t, path)+strings.Repeat("\n", 5<<20)), 0o600)) // as long as a large treasury's
	n.client("verify", "day.report").exits(0)
	report.Answers[0].Positions[0].Lines = nil
	try.OK(t, client.SaveProof(path, &report))
	n.client("verify", "day.report").exits(1, "not signed by its auditor")
}

func TestATrialTreasuryWithNoBanksOnlyListsItsSenders(t *testing.T) {
	n := newNetwork(t)
	for _, role := range []string{"desk", "auditor"} {
		n.run("account", "card", "--role", role, "--name", role, "--key", role+".key", "--out", role+".card").exits(0)
	}
	id := object[struct{ ID string }](n.sub("account", "found", "--name", "trial", "--out", "trial.toml", "desk.card", "auditor.card").exits(0)).ID
	trial := []string{"--account", "trial.toml", "--key", "auditor.key"}
	n.close(trial...).exits(1, "no desk")
	n.sub("account", "join", "--account", "trial.toml", "--key", "desk.key", "--expect", id).exits(0)
	n.transfer("send", n.wallet, "desk.key", 70)
	n.client("receive", "--key", "desk.key", "--credit-from", n.address(n.wallet)).exits(0)
	got := n.closeWith([]string{"desk.key"}, trial...).exits(0)
	equal(t, "the sender is listed", strings.Contains(got.stdout, `{"kind":"sender","party":"`+n.address(n.wallet)+`","deposits":"70"`), true)
}

func TestLivePageShowsMembersTheLastClose(t *testing.T) {
	n := newNetwork(t)
	n.deposit(n.desk(0), 12_500)
	n.transfer("pay", n.desk(0), n.wallet, 300)
	phone, screen := phoneAt(t, n.liveLink("--key", n.desk(2))), newBrowser(t)
	screen.open(n.liveLink())
	phone.shows("#close", "No close has been left")

	n.closeWith(n.threeDesks(), "--expect", "USD=12500").exits(0)
	for name, b := range map[string]*browser{"phone": phone, "screen": screen} {
		b.shows("#outcome.good", "The books balance")
		b.shows("#totals", "USD\nin total\n12,500\nheld by desks\n12,200\nat tellers\n300")
		b.screenshot(name)
	}
	served := eval[json.RawMessage](phone, `{
		const request = new XMLHttpRequest();
		request.open("GET", "live.json", false);
		request.setRequestHeader("Authorization", "Bearer " + sessionStorage.token);
		request.setRequestHeader("Noterelay-Pass", sessionStorage.pass);
		request.setRequestHeader("Noterelay-Closes", sessionStorage.closes.split(".")[0]);
		request.send();
		JSON.parse(request.responseText).closes.map((notice) => atob(notice).includes("12500"))
	}`)
	equal(t, "the node can read the total", string(served), "[false]")

	const asset = "<b>GOLD</b>WWWWWWWWWWWWWWWWWWWWW"
	n.receive(n.desk(1), n.transfer("send", n.wallet, n.desk(1), 1<<64-1, "--asset", asset))
	n.closeWith(n.threeDesks()).exits(1)
	phone.shows("#outcome.bad", "The books are wrong")
	phone.shows("#faults", n.address(n.desk(1)))
	phone.shows("#totals", asset+"\nin total\n18,446,744,073,709,551,615")
	phone.screenshot("wrong")

	stranger := n.livePage(0)
	stranger.shows("#locked", "desks and auditors")
	stranger.hides("#close")
}

// The first close comes before any desk has run under this release, with the old notes and debts still in place.
func TestTheFirstCloseFixesWhatAnEarlierReleaseLeft(t *testing.T) {
	c := unpack(t, "871c664")
	c.up("--tellers", "2")
	c.nameBanks(bank)
	first := c.closeWith(c.desks()).exits(0)
	equal(t, "it takes openings on trust", strings.Contains(first.stdout, "accepted_openings"), true)

	c.walletsSpend("all", map[string]uint64{"dave.key": 500})
	c.transfer("pay", shop, bank, 80)
	second := c.closeWith(c.desks()).exits(0)
	equal(t, "the next takes openings on trust", strings.Contains(second.stdout, "accepted_openings"), false)
	equal(t, "the totals", fmt.Sprint(object[closed](first).Totals, object[closed](second).Totals), "[{USD 18180 15830 2350}] [{USD 18100 16250 1850}]") // of 18,700 deposited, 520 were paid out
}

func TestACloseCountsATellersSuspenseAtTheTellers(t *testing.T) {
	n := newNetwork(t)
	staying, abandoned := n.threeDesks()[:2], n.desk(2)
	n.deposit(staying[0], 100)
	n.deposit(abandoned, 7600)
	n.change("threshold", n.threeDesks(), "--threshold", "2")
	n.client("offer", "--key", abandoned, "--give", "USD=7600", "--for", "EUR=8000", "--expires", "8h").exits(0)
	n.amend([]string{"--remove", n.address(abandoned)}, "--abandon")
	eventually(t, "the tellers have the offer's money in suspense", func() bool {
		return !slices.ContainsFunc(n.tellerKeys(), func(teller string) bool {
			return n.client("desk", "suspense", "--key", teller, "--state", "onlooker").exits(0).stdout == ""
		})
	})
	total := object[closed](n.closeWith(staying, "--accept-openings").exits(0)).Totals[0]
	equal(t, "what desks and tellers hold", total.Held+" and "+total.Owed, "100 and 7600")
}
