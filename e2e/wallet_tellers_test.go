package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOneKeyIsUsedFromGoAndTypeScriptInTurn(t *testing.T) {
	n, b := walletPage(t)
	shop, c, key := n.desk(1), n.library(), try.Value(client.LoadKey(n.wallet))
	to := try.Value(client.LoadKey(shop)).Address()
	n.fund(n.desk(0), 200)
	var want []string
	for round, collect := range []func(){
		func() { n.client("receive", "--key", n.wallet).exits(0) },
		func() {
			equal(t, "collection", script[outcome](n, b, "fresh", n.wallet, shop, "collect", "", 0).Outcome, "saved")
		},
	} {
		wages, byGo, byBrowser := fmt.Sprint("März ", round), fmt.Sprint("by Go ", round), fmt.Sprint("by the browser ", round)
		n.credits(n.desk(0), n.wallet, 100, "--memo", wages)
		n.transfer("pay", n.wallet, shop, 1, "--memo", byGo)
		script[any](n, b, "payAndClose", n.wallet, shop, []string{byBrowser})
		drawn := object[struct{ ID string }](n.startTransfer("pay", n.wallet, shop, 5).wait().exits(0)).ID
		equal(t, "a repeat of Go's id", script[outcome](n, b, "fresh", n.wallet, shop, "pay", drawn, 5).Outcome, "saved")
		equal(t, "another amount", script[outcome](n, b, "fresh", n.wallet, shop, "pay", drawn, 6).Outcome, "id_reused")
		want = append(want, fmt.Sprintf("received %s 100 %s", n.address(n.desk(0)), wages),
			fmt.Sprintf("paid %s 1 %s", to, byGo), fmt.Sprintf("paid %s 1 %s", to, byBrowser), fmt.Sprintf("paid %s 5 ", to))
		for _, step := range []func(){func() {}, collect} {
			step()
			equal(t, "the browser's statement", strings.Join(script[[]string](n, b, "statement", n.wallet, shop), "\n"), fmt.Sprint(strings.Join(want, "\n"), "\n", 93*(round+1)))
			n.holds(n.wallet, uint64(93*(round+1)))
		}
	}

	var got []string
	kinds := map[client.MovementKind]string{client.MovementPaid: "paid", client.MovementReceived: "received"}
	for posting, err := range c.Postings(t.Context(), key, 0, 0) {
		try.OK(t, err)
		for _, m := range posting.Movements {
			got = append(got, fmt.Sprintf("%s %s %d %s", kinds[m.Kind], m.Party, m.Amount, m.Memo))
		}
	}
	equal(t, "Go's statement", strings.Join(got, "\n"), strings.Join(want, "\n"))
	n.collects(shop, 14)
}

// amend has all three desks approve a change of the treasury, and desk 0 apply it.
func (n *network) amend(change []string, flags ...string) {
	n.Helper()
	n.member(n.desk(0), "propose", append(change, "--threshold", "2", "--out", "the.change")...).exits(0)
	for desk := range 3 {
		n.member(n.desk(desk), "sign", append(flags, "--change", "the.change", "--out", fmt.Sprint(desk))...).exits(0)
	}
	n.member(n.desk(0), "apply", append(flags, "--change", "the.change", "0", "1", "2")...).exits(0)
}

func TestEachClientOpensTheBounceOfTheOthersPayment(t *testing.T) {
	n, b := walletPage(t)
	other, leaver := n.newWallet("other.key"), n.desk(2)
	n.mint(n.wallet, 70)
	n.mint(other, 70)
	n.transfer("pay", n.wallet, leaver, 60)
	equal(t, "the browser's", script[outcome](n, b, "fresh", other, leaver, "pay", "late", 60).Outcome, "saved")
	n.amend([]string{"--remove", n.address(leaver)}, "--abandon")
	n.collects(other, 70)
	eventually(t, "the browser has Go's payment back", func() bool {
		script[outcome](n, b, "fresh", n.wallet, leaver, "collect", "", 0)
		got, _ := n.balance(n.wallet)
		return got == 70
	})
}

func TestTheBrowserClientClearsItsAdvicesAndHidesNoCredit(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 100)
	equal(t, "transitions, and two collections", script[string](n, b, "collectAfterClearing", n.wallet, n.desk(1)), "1, saved 100, saved")

	message := n.transfer("send", n.newWallet("friend.key"), n.wallet, 0, "--memo", "hello")
	_, before := n.balance(n.wallet)
	for range 8 { // since one script of 64 payments can outlast the patience
		script[any](n, b, "payAndClose", n.wallet, n.desk(1), make([]string, 8))
	}
	_, after := n.balance(n.wallet)
	equal(t, "wallets that close at once have cleared", before < after && after <= before+4, true)
	sameNotes(t, n.inbox(n.wallet), message)
}

func TestTheWalletPageSaysThatItsTellerIsDown(t *testing.T) {
	n, b := fundedPage(t)
	n.killTellers()
	b.pays("#pay", n.address(n.desk(1)), "40", "", "The teller that keeps your money has not answered")
	b.shows("#balances", "100.00 USD")
	b.screenshot("teller-down")
	n.startTellers()
	b.shows("#activity .state", "Arrived")
	b.shows("#balances", "60.00 USD")
	n.collects(n.desk(1), 4000) // while the desk that paid the wallet has not run since
}

func TestTheWalletPageTakesBackWhatNobodyHasCollected(t *testing.T) {
	n := newNetwork(t)
	n.amend([]string{"--claim-period", "1s"})
	n.killTellers() // which read the roster as they start, and otherwise in their own time
	n.startTellers()
	n.payWallet(0, 10_000)
	nobody, friend := n.newWallet("nobody.key"), n.newWallet("friend.key")
	b := n.restoredAt(0, n.wallet)
	b.shows("#activity", "+100.00 USD")
	b.pays("#pay", n.address(nobody), "30", "A slip of the pen", "Saved")
	b.shows("#activity .state", "Not collected yet")
	equal(t, "all that is green", b.text("#activity .saved, #payment .saved"), "Received")

	other := n.restoredAt(2, n.wallet)
	other.shows("#activity", "Take it back")
	other.screenshot("unclaimed")
	other.click(".recall")
	other.shows("#recalled", "30.00 USD is back")
	for _, page := range []*browser{other, b} {
		page.shows("#activity .state", "Came back")
		page.shows("#balances", "100.00 USD")
		page.hides(".recall")
	}
	other.screenshot("recalled")

	n.leavesUnclaimed(n.wallet, nobody, 7, "named")
	n.leavesUnclaimed(n.wallet, friend, 500, "gift")
	n.restoredAt(1, friend).shows("#balances", "5.00 USD")
	b.shows("#activity .state.saved", "Arrived")
	eventually(t, "the period has passed", func() bool { return script[string](n, b, "recall", n.wallet, nobody, "named") != "refused too_soon" })
	for id, want := range map[string]string{"named": "saved", "gift": "refused claimed", "never paid": "unknown_id"} {
		equal(t, id, script[string](n, b, "recall", n.wallet, friend, id), want)
	}
	n.awaitBalance(n.wallet, 9500)
}

func TestTheBrowserClientRecallsNothingBeforeThePeriodEnds(t *testing.T) {
	n, b := fundedPage(t)
	nobody := n.newWallet("nobody.key")
	id := object[struct{ ID string }](n.startTransfer("pay", n.wallet, nobody, 5).wait().exits(0)).ID
	b.shows("#activity .state", "Not collected yet")
	equal(t, "the button", b.text(".recall"), "")
	equal(t, "the recall", script[string](n, b, "recall", n.wallet, nobody, id), "refused too_soon")
}

// paidByTwoTreasuries gives the wallet 70.00 USD, and 50.00 USD in a second treasury. It returns that one's desk.
func (n *network) paidByTwoTreasuries() (far string) {
	second := n.found("second", []string{"far"})
	far = filepath.Join(n.home, "far.key")
	n.run("account", "card", "--role", "teller", "--name", "till", "--key", "tills", "--count", "1", "--out", "tills.card").exits(0)
	for _, step := range [][]string{
		{"propose", "--add", "tills.card", "--threshold", "1", "--out", "change"},
		{"sign", "--change", "change", "--out", "approval"},
		{"apply", "--change", "change", "approval"},
	} {
		n.sub("account", step[0], append(step[1:], "--account", second, "--key", far)...).exits(0)
	}
	n.run("network", "trust", "--network", n.networkFile(), "--token", filepath.Join(n.dir, "token"), "--account", second, "--key", far).exits(0)
	n.down()
	n.up()
	n.start("teller", "run", "--network", n.networkFile(), "--token", filepath.Join(n.dir, "token"), "--account", second, "--key", "tills")
	n.payWallet(0, 7_000)
	bank := n.newWallet("bank.key")
	n.transfer("send", bank, far, 5_000)
	n.collects(far, 5_000, "--credit-from", n.address(bank))
	n.credits(far, n.wallet, 5_000)
	return far
}

func TestTheWalletPageSpendsTheMoneyOfTwoTreasuries(t *testing.T) {
	n := newNetwork(t)
	far, shop := n.paidByTwoTreasuries(), n.newWallet("shop.key")
	b := n.restoredAt(0, n.wallet)
	b.shows("#activity .state", "Received\nReceived")
	b.shows("#balances", "120.00 USD")
	b.paysFrom(1)
	b.pays("#pay", n.address(far), "10", "", "Saved") // which that desk takes only in its own treasury's money
	b.paysFrom(0)
	n.collects(far, 1_000)
	b.shows("#balances", "110.00 USD")
	b.enters("#pay", n.address(shop), "110", "")
	b.shows("#payment .notice", "at most 70.00 USD")
	b.pays("#pay", n.address(shop), "70", "", "Saved")
	b.shows("#balances", "40.00 USD") // which leaves one source to pay from
	b.pays("#pay", n.address(shop), "40", "", "Saved")
	n.awaitBalance(shop, 11_000)
	b.shows("#balances", "Nothing left")
	n.holds(n.wallet, 0)
	n.holds(n.desk(0), 0)
	n.holds(far, 1_000)
}

// doubtsOfARelease turns the one payment of a release's store into two in doubt: that one, and another that never left.
const doubtsOfARelease = `async (address) => {
	const relay = await import("/wallet/noterelay.js"), store = await relay.browserStore();
	const folder = [(await (await fetch("/network.json")).json()).id, address, "sent/"].join("/");
	const [{ sent }] = await store.list(folder);
	const { noteID, parts, number, ...terms } = sent;
	for (const doubt of [sent, { ...terms, id: relay.newPayID(), amount: 200n, time: sent.time + 1 }]) {
		await store.put(folder + doubt.id, { sent: { ...doubt, outcome: "in_doubt" } });
	}
}`

func TestTheWalletPageShowsMoneyOnItsWayUntilItsDeskHasSwept(t *testing.T) {
	c := unpack(t, "871c664")
	c.up("--tellers", "2")
	c.visit("/network.json")
	inPage[chromedp.Void](c, "restore", readText(t, c.path("browser.json")))
	b := c.page
	eval[chromedp.Void](b, fmt.Sprintf("(%s)(%q)", doubtsOfARelease, c.address(onPage)))
	c.visit("/wallet/")
	b.phone()
	b.unlocks()
	b.shows("#on-its-way", "7.00 USD more is on its way")
	b.reads(".purse:not(.old) #balances", "0.00 USD") // until its teller has confirmed that, the page refuses nothing
	b.enters("#pay", c.address(shop), "3", "")
	b.shows("#payment .notice", "cannot be spent yet")
	b.screenshot("on-its-way")

	c.collect(payroll)
	b.shows("#balances", "7.00 USD")
	b.hides("#on-its-way")
	b.shows("#activity .state", "Arrived")
	b.shows("#question", "2.00 USD")
	b.click("#question-yes")
	b.shows("#balances", "5.00 USD")
	b.hides("#question")
	b.screenshot("swept")
	c.holds(onPage, 500)
}

func TestTheBrowserClientPaysFromBehindAStuffedMailbox(t *testing.T) {
	n := newNetwork(t)
	c, junk := n.library(), client.Payment{To: try.Value(client.LoadKey(n.wallet)).Address(), Memo: make([]byte, client.MaxMemo)}
	for range 40 {
		try.OK(t, c.SendNotes(t.Context(), try.Value(client.Seal(c.Network(), client.GenerateKey(), junk)))[0].Err)
	}
	n.fund(n.desk(0), 100)
	n.transfer("pay", n.desk(0), n.wallet, 100)
	n.awaitBalance(n.wallet, 100)
	got := script[struct {
		Balance, Bytes int
		Guarded        string
	}](n, n.openWalletPage(), "payAndCount", n.wallet, n.desk(1))
	equal(t, "its balance", got.Balance, 99)
	equal(t, "it has left most of the junk unread", got.Bytes < 10*client.MaxMemo, true)
	equal(t, "a payment with `seen`", got.Guarded, "saved")
}
