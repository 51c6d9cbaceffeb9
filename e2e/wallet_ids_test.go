package e2e

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAnIDThatTheBrowserRefusedIsPaidByNoOtherStore(t *testing.T) {
	fromEachSource(t, refusedIDStaysUnpaid)
}

// fromEachSource runs a test on a wallet whose money is in its account, and on one whose money is in its own balance.
func fromEachSource(t *testing.T, test func(n *network, b *browser, fund func(amount uint64))) {
	t.Parallel()
	t.Run("from an account", func(t *testing.T) {
		n, b := walletPage(t)
		test(n, b, func(amount uint64) { n.receive(n.wallet, n.payWallet(0, amount)) })
	})
	t.Run("from its own balance", func(t *testing.T) {
		n, b := walletPage(t)
		test(n, b, func(amount uint64) { n.mint(n.wallet, amount) })
	})
}

func refusedIDStaysUnpaid(n *network, b *browser, fund func(uint64)) {
	fund(60)
	t, shop := n.T, n.desk(1)
	for _, id := range []string{"order", client.NewPayID()} {
		equal(t, "the first try", script[string](n, b, "leaveInDoubt", n.wallet, shop, id), "in_doubt")
		n.transfer("pay", n.wallet, n.desk(2), 30)
		equal(t, "its repeat elsewhere", script[outcome](n, b, "fresh", n.wallet, shop, "pay", id, 60).Outcome, "refused")
		fund(30)
		equal(t, "the first store", script[string](n, b, "settle", n.wallet, shop), "unknown refused")
		equal(t, "another amount", script[outcome](n, b, "fresh", n.wallet, shop, "pay", id, 1).Outcome, "id_reused")
		n.holds(n.wallet, 60)
	}
}

func TestTheBrowserClientGuessesNoFate(t *testing.T) {
	n, b := walletPage(t)
	n.mint(n.wallet, 60)
	n.transfer("pay", n.wallet, n.desk(0), 60, "--id", "elsewhere")
	equal(t, "while it waits", script[string](n, b, "fateElsewhere", n.wallet, n.desk(0), "elsewhere"), "unknown")

	// Another payment takes the number of one in doubt, and comes back.
	friend := n.newWallet("friend.key")
	n.mint(n.wallet, 60)
	equal(t, "the first try", script[string](n, b, "leaveInDoubt", n.wallet, friend, "rent"), "in_doubt")
	n.arrives(friend, n.transfer("pay", n.wallet, friend, 5))
	n.collects(friend, 0)
	n.collects(n.wallet, 60)
	equal(t, "its fate, and its repeat", script[string](n, b, "settle", n.wallet, friend), "unknown saved")
}

func TestBothClientsHonourEachOthersRefusals(t *testing.T) {
	n, b := walletPage(t)
	shop, gone := n.desk(0), n.desk(2)
	browser := func(to, method, id string) string {
		return script[outcome](n, b, "fresh", n.wallet, to, method, id, 60).Outcome
	}
	refused := func(to, command, id string) {
		t.Helper()
		n.startTransfer(command, n.wallet, to, 60, "--id", id).wait().exits(3)
	}
	refused(shop, "pay", "before the chain")
	n.receive(n.wallet, n.payWallet(0, 10))
	refused(shop, "pay", "in Go")
	equal(t, "an overdraft", browser(shop, "pay", "in the browser"), "refused")

	n.receive(n.wallet, n.payWallet(0, 90))
	refused(shop, "pay", "in the browser")
	for _, id := range []string{"before the chain", "in Go"} {
		equal(t, id, browser(shop, "pay", id), "refused")
	}
	n.holds(n.wallet, 100)

	// A desk that has left declines every try, so only the record can make a repeat refused.
	n.removeDesk(gone)
	refused(gone, "send", "a note in Go")
	equal(t, "its repeat", browser(gone, "send", "a note in Go"), "refused")
	equal(t, "a first try", browser(gone, "send", "a note in the browser"), "refused")
	refused(gone, "send", "a note in the browser")
}

func TestAnIDThatTheCommandsDrewIsBoundToItsNoteInTheBrowser(t *testing.T) {
	n, b := walletPage(t)
	first := object[struct{ ID string }](n.startTransfer("send", n.wallet, n.desk(0), 5).wait().exits(0))
	equal(t, "another amount", script[outcome](n, b, "fresh", n.wallet, n.desk(0), "send", first.ID, 6).Outcome, "id_reused")
	equal(t, "its repeat", script[outcome](n, b, "fresh", n.wallet, n.desk(0), "send", first.ID, 5).Outcome, "saved")
	equal(t, "notes", len(n.inbox(n.desk(0))), 1)
}
