package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheWalletPageNeverShowsADeclinedNoteAsArrived(t *testing.T) {
	n, b := fundedPage(t)
	friend := n.newWallet("friend.key")
	n.client("receive", "--key", n.wallet).exits(0)
	decline := func() {
		n.client("receive", "--key", friend).exits(0)
		eventually(t, "the notice arrives", func() bool { return len(n.inbox(n.wallet)) == 1 })
	}
	b.pays("#send", n.address(friend), "12.50", "", "Saved")
	decline()
	b.shows("#activity .state", "Came back")
	eventually(t, "the store has the reason", func() bool { return strings.Contains(eval[string](b, storedText), "does not credit") })
	n.client("receive", "--key", n.wallet).exits(0)

	// The page never sees the second notice.
	b.pays("#send", n.address(friend), "3", "", "Saved")
	b.open("about:blank")
	decline()
	n.client("receive", "--key", n.wallet).exits(0)
	b.open(n.walletURL(0))
	b.unlocks()
	b.shows("#activity .state", "Came back\nCame back")
	equal(t, "all that is green", b.text("#activity .saved"), "Received")
}

func TestTheWalletPageFindsThatANoteWhichItLeftWasTaken(t *testing.T) {
	n, b := fundedPage(t)
	b.taps(`(frame, { send, lost }) => frame.length >= 500 ? send().then(lost) : send()`)
	b.enters("#send", n.address(n.desk(1)), "40", strings.Repeat(".", 500))
	b.click("#confirm")
	eventually(t, "the note is saved", func() bool { return len(n.inbox(n.desk(1))) == 1 })
	b.reloads()
	b.click("#question-no")
	b.shows("#activity .state", "In doubt")
	n.collects(n.desk(1), 4000)
	b.shows("#activity .state", "Taken")
}

func TestTheWalletPageSaysThatADeskHasLeft(t *testing.T) {
	n, b := fundedPage(t)
	n.removeDesk(n.desk(2))
	b.pays("#send", n.address(n.desk(2)), "1", "", "That desk has left")
}

func TestTheWalletPageFindsAReturnBehindTheNotesThatItLists(t *testing.T) {
	n, b := fundedPage(t)
	friend, c := n.newWallet("friend.key"), n.library()
	n.mint(n.wallet, 50_000)
	b.shows("#balances", "600.00 USD")
	for range 51 {
		note := try.Value(client.Seal(c.Network(), client.GenerateKey(), client.Payment{To: try.Value(client.LoadKey(n.wallet)).Address()}))
		try.OK(t, c.SendNotes(t.Context(), note)[0].Err)
	}
	b.paysFrom(1)
	b.pays("#pay", n.address(friend), "500", "", "Saved") // from its own balance, which nobody else believes
	b.shows("#activity .state", "Waiting")
	eventually(t, "it has arrived", func() bool { return len(n.inbox(friend)) == 1 })
	n.client("receive", "--key", friend).exits(0)
	b.shows("#activity .state", "Came back")
}

func TestTheWalletPageCreditsWhomItsKeyFileNames(t *testing.T) {
	n := newNetwork(t)
	bank, key := n.newWallet("bank.key"), filepath.Join(n.home, "listing.key")
	try.OK(t, os.WriteFile(key, []byte("# credit-from: "+n.address(bank)+"\n"+readText(t, n.wallet)+"\n"), 0o600))
	n.transfer("send", bank, key, 5000)
	b := n.restoredAt(0, key)
	b.shows("#balances", "Nothing yet")
	b.enters("#pay", n.address(bank), "1", "")
	b.shows("#payment .notice", "too low")
	b.click("#collect")
	b.shows("#balances", "50.00 USD")
	b.hides("#payment .notice")

	// The commands know that the chain has seen those lines, so they do not undo this.
	n.client("receive", "--key", n.wallet, "--stop-crediting", n.address(bank)).exits(0)
	n.transfer("send", bank, key, 1)
	n.client("receive", "--key", key).exits(0)
	n.holds(key, 5000)
}

func TestAFrozenTabHoldsUpNoOther(t *testing.T) {
	n, b := fundedPage(t)
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	// All that a frozen tab does to the others is to keep the locks that it had.
	frozen := b.newTab()
	frozen.open("http://" + n.settings(0).Web.Address + "/network.json")
	eval[chromedp.Void](frozen, `(async () => {
		const address = "`+n.address(n.wallet)+`", { id } = await (await fetch("/network.json")).json();
		for (const name of ["pay/" + address, ...["chain", "register"].map((lock) => ["noterelay", id, address, lock].join("/"))]) {
			await new Promise((held) => navigator.locks.request(name, () => (held(), new Promise(() => {}))));
		}
	})()`)
	b.toFront()
	b.pays("#pay", n.address(n.desk(0)), "2", "", "Saved")
	n.client("receive", "--key", n.wallet, "--credit-from", n.address(n.wallet)).exits(0)
	n.transfer("send", n.wallet, n.wallet, 500)
	b.click("#collect")
	b.shows("#balances", "102.00 USD")
}
