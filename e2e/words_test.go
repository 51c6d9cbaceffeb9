package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

// typing runs a command of 'wallet' with some words on its standard input.
func (n *network) typing(words, command string, flags ...string) result {
	n.Helper()
	n.stdin = words
	defer func() { n.stdin = "" }()
	return n.sub("wallet", command, flags...)
}

func (n *network) newWords() string { return n.run("wallet", "words").exits(0).stdout }

// protect gives a wallet words, and returns them.
func (n *network) protect(key string) string {
	n.Helper()
	words := n.newWords()
	n.typing(words, "protect", "--key", key).exits(0)
	return words
}

func (n *network) recoverWallet(words, name string, flags ...string) (key string) {
	n.Helper()
	key = filepath.Join(n.home, name)
	n.typing(words, "recover", append(flags, "--out", key)...).exits(0)
	return key
}

func (n *network) history(key string) string {
	n.Helper()
	var rows []string
	for _, row := range n.statement(key) {
		rows = append(rows, strings.TrimSpace(fmt.Sprint(row.Kind, " ", row.Amount, " ", row.Memo)))
	}
	return strings.Join(rows, ", ")
}

func asTyped(words string) (text string) {
	for i, word := range strings.Fields(words) {
		text += fmt.Sprintf(" %d. %s\r\n", i+1, strings.ToUpper(word))
	}
	return text
}

func TestAStolenWalletIsRecoveredFromItsWords(t *testing.T) {
	n := newMarket(t)
	stolen, shop, address := n.wallet, n.desk(0), n.address(n.wallet)
	words := n.protect(stolen)
	n.transfer("pay", stolen, shop, 20, "--id", "lamp", "--memo", "one lamp")
	n.client("receive", "--key", stolen).exits(0)
	drawn := object[struct{ ID string }](n.startTransfer("pay", stolen, shop, 5, "--memo", "tea").wait().exits(0)).ID
	n.client("offer", "--key", stolen, "--give", "USD=400", "--for", "EUR=1", "--expires", "1h", "--id", "cheap").exits(0)
	n.typing(n.newWords(), "protect", "--key", stolen).exits(3, "other recovery words")

	n.env = append(n.env, "NOTERELAY_STATE="+filepath.Join(n.home, "new device"))
	key := filepath.Join(n.home, "new.key")
	done := object[struct {
		Address   string
		Cancelled int `json:"offers_cancelled"`
	}](n.typing(asTyped(words), "recover", "--out", key).exits(0))
	equal(t, "the recovery", fmt.Sprint(done.Address, done.Cancelled, n.address(key)), fmt.Sprint(address, 1, address))
	n.holds(key, 475)

	n.startTransfer("pay", stolen, shop, 100, "--id", "rent").wait().exits(4, "was recovered")
	n.client("take", n.offered(), "--key", stolen, "--pay", "100", "--at-least", "1", "--id", "loot").exits(4,
		"was recovered")
	n.holds(stolen, 0)

	n.transfer("pay", n.desk(1), stolen, 60, "--memo", "wages")
	n.awaitBalance(key, 535)
	n.transfer("pay", key, shop, 20, "--id", "lamp", "--memo", "one lamp")
	n.transfer("pay", key, shop, 5, "--id", drawn, "--memo", "tea")
	n.startTransfer("pay", key, shop, 21, "--id", "lamp").wait().exits(2)
	n.transfer("pay", key, shop, 20, "--id", "lamp", "--memo", "one lamp")
	n.transfer("pay", key, shop, 30, "--id", "rent", "--memo", "March") // the thief has used up no id
	n.holds(key, 505)
	want := "received 500, paid 20 one lamp, paid 5 tea, offered 400, released 400, received 60 wages, paid 30 March"
	equal(t, "the history", n.history(key), want)
	n.client("receive", "--key", key).exits(0)
	equal(t, "the history, once it is in the chain", n.history(key), want)
	equal(t, "the fate of an earlier payment",
		object[struct{ Fate string }](n.client("fate", "--key", key, "--id", "lamp").exits(0)).Fate, "arrived")

	var payments []string
	for _, got := range objects[note](t, n.client("receive", "--key", shop).exits(0).stdout) {
		equal(t, "the payer", got.From, address)
		payments = append(payments, got.Memo)
	}
	equal(t, "what the shop was paid for", fmt.Sprint(len(payments), strings.Contains(fmt.Sprint(payments), "March")),
		"3 true")

	third := n.recoverWallet(words, "third.key")
	n.startTransfer("pay", key, shop, 1).wait().exits(4, "was recovered")
	n.transfer("pay", third, shop, 30, "--id", "rent", "--memo", "March")
	equal(t, "the history of three keys", n.history(third), want)
	n.holds(third, 505)
}

func (n *network) offered() (link string) {
	return object[dealt](n.offerEuros().exits(0)).Offer.Link
}

func TestARecoveredWalletTradesRecallsAndKeepsItsOtherMoney(t *testing.T) {
	n := newMarket(t)
	n.mint(n.wallet, 40)
	ownPayers.Delete(n.payerName(n.wallet))
	words := n.protect(n.wallet)
	key := n.recoverWallet(words, "new.key")
	n.holds(key, 540)

	n.offerEuros().exits(0)
	n.client("take", n.quoted(key, n.desk(0), "1000"), "--key", key, "--pay", "100", "--at-least", "80", "--id",
		"t1").exits(0)
	n.client("offer", "--key", key, "--give", "EUR=50", "--for", "USD=70", "--expires", "1h", "--id", "o1").exits(0)
	link := n.quoted(key, key, "70")
	n.client("take", link, "--key", n.desk(1), "--pay", "14", "--at-least", "10", "--id", "t2").exits(0)
	equal(t, "released", object[dealt](n.client("cancel", "--key", key, "--id", "o1").exits(0)).Released, "40")
	n.awaitHoldings(key, 70, 454)

	friend := n.newWallet("friend.key")
	n.transfer("pay", key, friend, 4, "--id", "gift")
	eventually(t, "the gift is unclaimed", func() bool {
		return object[struct{ Fate string }](n.client("fate", "--key", key, "--id", "gift").exits(0)).Fate == "unclaimed"
	})
	n.client("recall", "--key", key, "--id", "gift").exits(3, "has not passed")

	n.transfer("pay", key, friend, 15, "--from", "own", "--id", "own")
	n.transfer("pay", key, friend, 15, "--id", "own") // which keeps its source
	n.awaitHoldings(key, 70, 435)
	n.transfer("send", key, friend, 0, "--memo", "hello", "--id", "hello")
	for _, got := range n.inbox(friend) {
		equal(t, "the sender", got.From, n.address(key))
	}
	n.client("fate", "--key", key, "--id", "hello").exits(0)
	n.transfer("send", friend, key, 0, "--memo", "thanks")
	for _, command := range []string{"inbox", "receive"} {
		equal(t, command+" has the message", strings.Contains(n.client(command, "--key", key).exits(0).stdout, "thanks"),
			true)
	}
}

func TestARecallWithAnEarlierKeySaysThatItWasReplaced(t *testing.T) {
	n := newNetwork(t)
	n.amend([]string{"--claim-period", "1s"})
	n.killTellers() // which read the roster as they start
	n.startTellers()
	n.payWallet(0, 10)
	words := n.protect(n.wallet)
	n.transfer("pay", n.wallet, n.newWallet("nobody.key"), 4, "--id", "gift")
	n.awaitFate(n.wallet, "gift", "unclaimed")
	second, third := n.recoverWallet(words, "second.key"), n.recoverWallet(words, "third.key")
	recallWhenDue := func(key string) (last result) {
		eventually(t, "the period has passed", func() bool {
			last = n.client("recall", "--key", key, "--id", "gift")
			return !strings.Contains(last.stderr, "has not passed")
		})
		return last
	}
	for _, earlier := range []string{n.wallet, n.wallet, second} {
		recallWhenDue(earlier).exits(4, "was recovered")
	}
	n.holds(third, 6)
	recallWhenDue(third).exits(0)
	n.awaitBalance(third, 10)
}

func TestReceivePrintsWhatWaitedForEachEarlierKey(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 10)
	words, key := n.protect(n.wallet), n.wallet
	n.client("receive", "--key", key).exits(0)
	n.fund(n.desk(0), 3)
	for i, memo := range []string{"first", "second", "third"} {
		if i > 0 {
			key = n.recoverWallet(words, memo+".key")
		}
		n.transfer("pay", n.desk(0), n.wallet, 1, "--memo", memo)
		n.awaitBalance(key, uint64(11+i))
	}
	printed := func(command string) (memos []string) {
		for _, got := range objects[note](t, n.client(command, "--key", key).exits(0).stdout) {
			memos = append(memos, got.Memo)
		}
		return memos
	}
	history := n.history(key)
	for _, command := range []string{"inbox", "receive"} {
		equal(t, "what "+command+" prints", fmt.Sprint(printed(command)), "[first second third]")
	}
	equal(t, "what is printed again", len(printed("inbox"))+len(printed("receive")), 0)
	equal(t, "the history", n.history(key), history)
	n.holds(key, 13)
}

func TestWordsThatRecoverNothingSayWhy(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	words, out := n.newWords(), filepath.Join(n.home, "new.key")
	list := strings.Fields(words)
	n.typing(words, "recover", "--out", out).exits(2, "no wallet on this network")
	n.typing(strings.Join(list[1:], " "), "recover", "--out", out).exits(2, "not 11")
	n.typing("zoo wrnog "+strings.Join(list[2:], " "), "recover", "--out", out).exits(2, `word 2, "wrnog"`)
	n.typing(words, "protect", "--key", n.desk(0)).exits(2, "desk's")

	n.killTellers()
	hastily := func(command string, flags ...string) (got result) {
		eventually(t, "a hasty run gets its question to the teller", func() bool {
			try.OK(t, os.RemoveAll(out))
			got = n.typing(words, command, append(flags, "--timeout", "1s")...)
			return got.status != 3 && got.status != 4 || strings.Contains(got.stderr, client.ErrTellerSilent.Error())
		})
		return got
	}
	hastily("protect", "--key", n.wallet).exits(4, "repeat this")
	n.typing(words, "protect", "--key", n.newWallet("other.key")).exits(2, "another wallet")
	n.typing(words, "recover", "--out", n.wallet).exits(2, "exists")
	hastily("recover", "--out", out).exits(4, "may still work")
	n.startTellers()
	n.awaitBalance(out, 100)
	n.startTransfer("pay", n.wallet, n.desk(0), 1).wait().exits(4, "was recovered")
}

func TestAWalletWithABoundTokenIsRecovered(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	own, words := n.issue("own", "--address", n.address(n.wallet)), n.newWords()
	n.typing(words, "protect", "--key", n.wallet, "--token", own).exits(0)
	asked := strings.Fields(n.typing(words, "recover", "--out", "new.key", "--token", own).exits(2, "bound to nr").stderr)
	key := n.recoverWallet(words, "new.key", "--token", n.issue("for recovery", "--address", asked[len(asked)-1]))
	n.transfer("pay", key, n.desk(0), 30, "--token", own)
	n.holds(key, 70, "--token", own)
}

func TestStaffFreezeAWalletAndCannotSpend(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	staff, tomorrow := filepath.Join(n.home, "anna.staff"), time.Now().AddDate(0, 0, 1).Format(time.DateOnly)
	issue := func(until string) result {
		return n.sub("teller", "staff-key", "--key", n.tellers(), "--name", "anna", "--until", until, "--out", staff)
	}
	issue("2020-01-01").exits(2, "has passed")
	issue("31.3.2030").exits(2, "not a day")
	issue(tomorrow).exits(0)
	control := func(flags ...string) string {
		return fmt.Sprint(object[struct {
			Frozen, Protected bool
			Generation        int
		}](n.sub("teller", "control", append(flags, "--key", staff, "--wallet", n.address(n.wallet))...).exits(0)))
	}
	equal(t, "a wallet with no words", control("--freeze"), "{true false 0}")
	words := n.newWords()
	n.typing(words, "protect", "--key", n.wallet).exits(3, "frozen")
	control("--thaw")
	n.typing(words, "protect", "--key", n.wallet).exits(0)

	control("--freeze", "--max-payment", "USD=10")
	key := n.recoverWallet(words, "new.key")
	n.startTransfer("pay", key, n.desk(0), 1).wait().exits(3, "frozen")
	equal(t, "a recovered wallet", control("--thaw"), "{false true 1}")
	n.startTransfer("pay", key, n.desk(0), 11).wait().exits(3, "limit")
	n.transfer("pay", key, n.desk(0), 10)
	n.client("pay", "--key", staff, "--to", n.address(key), "--amount", "1", "--asset", "USD").exits(2, "is a staff key")

	c := n.library()
	var tellers []client.Key
	for _, path := range n.tellerKeys() {
		tellers = append(tellers, try.Value(client.LoadKey(path)))
	}
	ended := try.Value(client.NewStaffKey(c.Network(), "bert", time.Now().Add(-time.Hour), tellers...))
	try.OK(t, files.WriteStaffKey(staff+".old", ended))
	n.sub("teller", "control", "--freeze", "--key", staff+".old", "--wallet", n.address(key)).exits(3, "has ended")
	equal(t, "after an ended key's freeze", control(), "{false true 1}")
}

// recovers opens a wallet from its words.
func (b *browser) recovers(token, words string) {
	b.Helper()
	b.shows("#setup", "Open a wallet")
	eval[chromedp.Void](b,
		`{ const menu = document.querySelector("#choice"); menu.value = "recover"; menu.dispatchEvent(new Event("change")) }`)
	b.fill("#recovery-words", words)
	b.fill("#token", token)
	b.fill("#passphrase", passphrase)
	b.fill("#repeated", passphrase)
	b.click("#open")
}

func TestTheWalletPageRecoversAStolenWallet(t *testing.T) {
	n, phone := walletPage(t)
	shop := n.address(n.desk(1))
	phone.phone()
	phone.opens("new", n.token(), "")
	phone.shows("#protection", "Write these words")
	phone.screenshot("words")
	words := strings.Fields(phone.text("#words"))
	phone.click("#wrote-words")
	phone.fill("#typed-words", strings.Join(append(words[:11:11], "wrnog"), " "))
	phone.click("#protect")
	phone.shows("#protection .notice", "Word 12 is")
	phone.fill("#typed-words", strings.ToUpper(strings.Join(words, ", ")))
	phone.click("#protect")
	phone.shows("#protection .notice", "now protect")

	address := phone.text("#address")
	pay := func(amount, memo string) {
		n.client("pay", "--key", n.desk(0), "--to", address, "--amount", amount, "--asset", "USD", "--memo", memo).exits(0)
	}
	n.fund(n.desk(0), 20_000)
	pay("10000", "wages")
	phone.shows("#activity", "+100.00 USD")
	phone.pays("#pay", shop, "12.50", "one lamp", "Saved")

	fresh := n.openWalletPage()
	fresh.phone()
	fresh.recovers(n.token(), "zoo wrnog")
	fresh.shows("#setup .notice", `Word 2, "wrnog"`)
	fresh.recovers(n.token(), strings.ReplaceAll(asTyped(strings.Join(words, " ")), "\r\n", ""))
	fresh.shows("#recovered", "No earlier key can spend")
	fresh.reads("#address", address)
	fresh.shows("#balances", "87.50 USD")
	fresh.shows("#activity", "one lamp")
	fresh.shows("#activity", "wages")
	fresh.hides("#protection")
	fresh.screenshot("recovered")

	phone.shows("#balances", "Nothing left")
	pay("500", "a bonus")
	fresh.shows("#balances", "92.50 USD")
	fresh.shows("#activity", "a bonus")
	fresh.pays("#pay", shop, "2.50", "tea", "Saved")
	fresh.reloads()
	fresh.shows("#balances", "90.00 USD")
	fresh.shows("#activity", "one lamp")
	equal(t, "rows", fresh.count("#activity li"), 4)

	key := n.recoverWallet(strings.Join(words, " "), "third.key")
	equal(t, "the page's history, by the commands", n.history(key),
		"received 10000 wages, paid 1250 one lamp, received 500 a bonus, paid 250 tea")
	n.collects(n.desk(1), 1500)
}

func TestTheBrowserClientUsesARecoveredKey(t *testing.T) {
	n, b := walletPage(t)
	shop := n.desk(1)
	n.payWallet(0, 100)
	words := n.protect(n.wallet)
	fresh := func(key, call, id string, amount int) string {
		return script[outcome](n, b, "fresh", key, shop, call, id, amount).Outcome
	}
	equal(t, "before the theft", fresh(n.wallet, "pay", "lamp", 20), "saved")
	n.recoverWallet(words, "unused.key")
	key := n.recoverWallet(words, "new.key")
	equal(t, "the thief's", fresh(n.wallet, "pay", "rent", 50), "in_doubt")
	equal(t, "a repeat", fresh(key, "pay", "lamp", 20), "saved")
	equal(t, "an id that the thief has tried", fresh(key, "pay", "rent", 30), "saved")
	n.transfer("pay", key, shop, 30, "--id", "rent")
	equal(t, "a message", fresh(key, "send", "hello", 0), "saved")
	equal(t, "a collection", fresh(key, "collect", "", 0), "saved")
	to := n.address(shop)
	want := fmt.Sprintf("[received %s 100  paid %s 20  paid %[2]s 30  50]", n.address(n.desk(0)), to)
	equal(t, "the statement", fmt.Sprint(script[[]string](n, b, "statement", key, shop)), want)
	n.holds(key, 50)
}
