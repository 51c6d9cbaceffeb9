package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// holdWallet leaves a Wallet of the TypeScript client open in the tab, as `held`.
func (n *network) holdWallet(b *browser, key string) {
	eval[chromedp.Void](b, fmt.Sprintf(`(async () => {
		const { Key, Network, Wallet, memoryStore } = await import("/wallet/noterelay.js");
		const network = await Network.fetch("/network.json");
		window.held = new Wallet({ network, token: %q, key: Key.parse(%q), store: memoryStore(), timeoutMs: 60_000 });
	})()`, n.token(), readText(n.T, key)))
}

func TestStatementsFromBeforeAndAfterAWalletsRecoveryJoinByTheirNumbers(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	words, key, last := n.protect(n.wallet), n.wallet, "0"
	spend := func(amounts ...uint64) {
		for _, amount := range amounts {
			n.transfer("pay", key, n.desk(1), amount)
			n.client("receive", "--key", key).exits(0)
		}
	}
	export := func(flags ...string) (amounts []string) {
		printed := n.client("statement", append(flags, "--key", key, "--after", last)...).exits(0).stdout
		for _, row := range objects[struct {
			Kind, Amount string
			Number       uint64
		}](t, printed) {
			if row.Kind == "paid" {
				amounts, last = append(amounts, row.Amount), fmt.Sprint(row.Number)
			}
		}
		return amounts
	}
	spend(1, 2)
	equal(t, "the first export", fmt.Sprint(export()), "[1 2]")
	spend(3)
	key = n.recoverWallet(words, "new.key")
	spend(4, 5, 6)
	equal(t, "the export across the recovery", fmt.Sprint(export()), "[3 4 5 6]")
	spend(7)
	equal(t, "the next, with balances", fmt.Sprint(export("--balances")), "[7]")
}

func TestARecoveredWalletGivesNoIDASecondUse(t *testing.T) {
	n, b := walletPage(t)
	shop := n.desk(1)
	n.payWallet(0, 100)
	n.mint(n.wallet, 70)
	n.transfer("pay", n.wallet, shop, 70, "--id", "rent")
	ownPayers.Delete(n.payerName(n.wallet))
	key := n.recoverWallet(n.protect(n.wallet), "new.key")
	n.transfer("pay", key, shop, 5, "--id", "tea")

	n.startTransfer("pay", key, shop, 60, "--id", "rent").wait().exits(2)
	n.startTransfer("send", key, shop, 5, "--id", "tea").wait().exits(2)
	n.holdWallet(b, key)
	for _, call := range []string{`pay("rent"`, `send("tea"`} {
		equal(t, call, eval[string](b, fmt.Sprintf(`held.%s, { to: %q, asset: "USD", amount: 6n })
			.then(({ outcome }) => outcome, ({ failure }) => failure)`, call, n.address(shop))), "id_reused")
	}
	n.holds(key, 95)
}

func TestARecoveredWalletUsesNoIDAgainInAnotherTreasury(t *testing.T) {
	n := newNetwork(t)
	n.paidByTwoTreasuries()
	n.awaitBalance(n.wallet, 12_000)
	shop, second := n.newWallet("shop.key"), n.library().Network().Trusted[1].String()
	n.transfer("pay", n.wallet, shop, 10, "--id", "rent")
	n.client("cancel", "--key", n.wallet, "--id", "q1").exits(3)
	key := n.recoverWallet(n.protect(n.wallet), "new.key")

	for _, source := range []string{second, "own"} {
		n.startTransfer("pay", key, shop, 11, "--id", "rent", "--from", source).wait().exits(2)
	}
	n.client("offer", "--key", key, "--give", "USD=50", "--for", "EUR=50", "--expires", "1h",
		"--id", "q1", "--from", second).exits(2)
	b := n.openWalletPage()
	n.holdWallet(b, key)
	for _, call := range []string{
		fmt.Sprintf(`pay("rent", { to: %q, asset: "USD", amount: 12n, from: %q })`, n.address(shop), second),
		fmt.Sprintf(`pay("rent", { to: %q, asset: "USD", amount: 12n, from: "own" })`, n.address(shop)),
		fmt.Sprintf(`offer("q1", { asset: "USD", amount: 5n, for: "EUR", want: 5n, lifeMs: 1e6, treasury: %q })`, second),
	} {
		outcome := eval[string](b, "held."+call+".then(({ outcome }) => outcome, ({ failure }) => failure)")
		equal(t, call, outcome, "id_reused")
	}
	n.transfer("pay", key, shop, 10, "--id", "rent", "--from", second) // a repeat keeps its source
	n.holds(key, 11_990)
}

func TestBothLibrariesTellOfWhatWaitsForEachEarlierKey(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 1)
	words, key := n.protect(n.wallet), n.wallet
	n.fund(n.desk(0), 6)
	for _, amount := range []uint64{2, 4} {
		key = n.recoverWallet(words, fmt.Sprint(amount, ".key"))
		n.transfer("pay", n.desk(0), n.wallet, amount)
		n.awaitBalance(key, 2*amount-1)
	}

	folder := client.WriterOptions{State: t.TempDir()}
	for _, want := range []string{"[1 2 4]", "[]"} {
		app := try.Value(n.library().OpenWriter(t.Context(), try.Value(client.LoadKey(key)), folder))
		var amounts []uint64
		for _, advice := range try.Value(app.Collect(t.Context())).Advices {
			amounts = append(amounts, advice.Amount)
		}
		try.OK(t, app.Close())
		equal(t, "what Go collects", fmt.Sprint(amounts), want)
	}

	n.holdWallet(b, key)
	for _, notes := range []string{"Array.fromAsync(held.inbox())", "held.collect().then(({ notes }) => notes)"} {
		equal(t, notes, eval[string](b, notes+".then((notes) => notes.map(({ amount }) => amount).join())"), "1,2,4")
	}
}

func TestAnOpenWalletListsWhatItsTellerBookedAheadOfItsRecovery(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 100)
	words := n.protect(n.wallet)
	n.fund(n.desk(0), 30)
	n.killTellers()
	n.transfer("pay", n.desk(0), n.wallet, 30)
	eventually(t, "the wages wait at the teller", func() bool {
		return len(n.inbox(n.tellerKeys()[0]))+len(n.inbox(n.tellerKeys()[1])) > 0
	})
	key := filepath.Join(n.home, "new.key")
	n.typing(words, "recover", "--out", key, "--timeout", "5s").exits(4)
	n.holdWallet(b, key)
	listed := func() string {
		return eval[string](b, "held.statement().then(({ entries }) => entries.map((e) => e.kind + e.amount).join())")
	}
	equal(t, "before the teller is back", listed(), "received100")
	n.startTellers()
	eventually(t, "the wages are listed", func() bool { return listed() == "received100,received30" })
}

func TestLockPrintsTheAddressThatARecoveredWalletIsPaidAt(t *testing.T) {
	n := newNetwork(t)
	key := n.recoverWallet(n.protect(n.wallet), "new.key")
	phrase := filepath.Join(n.home, "passphrase")
	try.OK(t, os.WriteFile(phrase, []byte("a long passphrase"), 0o600))
	n.env = append(n.env, "NOTERELAY_PASSPHRASE_FILE="+phrase)
	for _, command := range []string{"lock", "unlock"} {
		printed := n.run(command, "--json", "--key", key).exits(0).stdout
		equal(t, command+" prints the wallet's address", strings.Contains(printed, n.address(n.wallet)), true)
	}
}

func TestAnOldKeysFileDoesNotReplaceThePagesRecoveredKey(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 100)
	b.recovers(n.token(), strings.TrimSpace(n.protect(n.wallet)))
	b.shows("#balances", "1.00 USD")

	act(b, chromedp.Reload())
	b.opens("restore", n.token(), n.wallet)
	b.shows("#setup .notice", "That key was shut out")
	b.reloads()
	b.shows("#balances", "1.00 USD")
}

func TestWordsThatAreInDoubtReplaceNoOthersInTheKeysFile(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	n.protect(n.wallet)
	before, other := readText(t, n.wallet), n.newWords()
	n.killTellers()
	eventually(t, "the other words wait at the teller", func() bool {
		got := n.typing(other, "protect", "--key", n.wallet, "--timeout", "1s") // which a slow first read can use up
		return got.status == 4 && strings.Contains(got.stderr, client.ErrTellerSilent.Error())
	})
	equal(t, "the key's file", readText(t, n.wallet), before)
}
