package e2e

import "testing"

// removeDesk has one of the three desks leave.
func (n *network) removeDesk(leaver string) {
	n.Helper()
	n.member(leaver, "propose", "--remove", n.address(leaver), "--threshold", "2", "--out", "exit.change").exits(0)
	approvals := []string{"0.approval", "1.approval", "2.approval"}
	for desk, file := range approvals {
		n.member(n.desk(desk), "sign", "--change", "exit.change", "--out", file).exits(0)
	}
	n.member(leaver, "apply", append(approvals, "--change", "exit.change")...).exits(0)
}

// Each client's payment waits for a desk that hands over and leaves. The other client collects its bounce, and pays through the heir.
func TestBothClientsFollowADeskThatLeaves(t *testing.T) {
	n, b := walletPage(t)
	leaver, heir, friend := n.desk(0), n.desk(1), n.newWallet("friend.key")
	n.receive(n.wallet, n.payWallet(0, 100))
	n.fund(leaver, 7)
	n.transfer("pay", leaver, friend, 7)
	n.collects(friend, 7)
	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	browser := func(key, method, id string, amount int) {
		t.Helper()
		equal(t, method+" "+id, script[outcome](n, b, "fresh", key, heir, method, id, amount).Outcome, "saved")
	}
	browser(friend, "pay", "too early", 7)
	early := n.transfer("pay", n.wallet, heir, 30)
	eventually(t, "the output key and the debts arrive", func() bool { return len(n.inbox(heir)) == 2 })
	n.collects(heir, 0)
	n.removeDesk(leaver)
	n.member(leaver, "join").exits(3, "has left")
	n.member(heir, "join").exits(0)
	n.client("send", "--key", friend, "--to", n.address(leaver), "--amount", "1", "--asset", "USD").exits(3)

	type waiting struct {
		Bounce                bool
		Amount, From, Returns string
	}
	var listed []waiting
	eventually(t, "the inbox lists the bounce", func() bool {
		listed = objects[waiting](t, n.client("inbox", "--key", n.wallet).exits(0).stdout)
		return len(listed) == 1
	})
	equal(t, "its line", listed[0], waiting{true, "0", n.address(leaver), early})
	n.collects(friend, 7)
	eventually(t, "the browser has its payment back", func() bool {
		browser(n.wallet, "collect", "", 0)
		got, _ := n.balance(n.wallet)
		return got == 100
	})
	browser(n.wallet, "pay", "through the heir", 100)
	n.transfer("pay", friend, heir, 7)
	n.collects(heir, 107)
}

// Each client pays a shop that turns the money down once the desk on the way has left. The browser collects both refunds.
func TestBothClientsTakeAnHeirsRefund(t *testing.T) {
	n, b := walletPage(t)
	leaver, heir, shop := n.desk(0), n.desk(1), n.newDesk("shop")
	n.sub("account", "found", "--name", "other", "--out", "other.toml", "shop.card").exits(0)
	n.sub("account", "join", "--account", "other.toml", "--key", shop).exits(0)
	n.receive(n.wallet, n.payWallet(0, 100))
	browser := func(to, method, id string, amount int) {
		t.Helper()
		equal(t, method+" "+id, script[outcome](n, b, "fresh", n.wallet, to, method, id, amount).Outcome, "saved")
	}
	n.transfer("pay", n.wallet, shop, 30, "--id", "order")
	browser(shop, "pay", "another order", 20)
	eventually(t, "both payments arrive", func() bool { return len(n.inbox(leaver)) == 2 })
	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	eventually(t, "the output key and the debts arrive", func() bool { return len(n.inbox(heir)) == 2 })
	n.collects(heir, 0)
	n.removeDesk(leaver)

	eventually(t, "the browser has both payments back", func() bool {
		for _, desk := range []string{shop, heir} {
			n.client("receive", "--key", desk, "--credit-from", "none").exits(0)
		}
		browser(heir, "collect", "", 0)
		got, _ := n.balance(n.wallet)
		return got == 100
	})
	equal(t, "fate", n.fate(n.wallet, "order"), "returned")
	n.transfer("pay", n.wallet, heir, 100)
	n.collects(heir, 100)
}

func TestReceiveBesideALeavingDeskWaitsForNoPayment(t *testing.T) {
	n := newNetwork(t)
	leaver, heir := n.desk(0), n.desk(1)
	n.fund(heir, 7)
	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	n.transfer("pay", heir, leaver, 7)
	eventually(t, "the payment waits", func() bool { return len(n.inbox(leaver)) == 1 })
	n.startDesk(leaver)
	n.client("receive", "--key", leaver).exits(0)
	n.sub("desk", "stop", "--key", leaver).exits(0)
}

func TestADeskThatHasLeftRepeatsItsAnswersInAnyFolder(t *testing.T) {
	n := newNetwork(t)
	leaver, heir, wallet := n.desk(0), n.desk(1), n.newWallet("friend.key")
	n.fund(leaver, 7)
	paid := n.transfer("pay", leaver, wallet, 5, "--id", "paid")
	n.startTransfer("pay", leaver, wallet, 5, "--id", "refused").wait().exits(3)
	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	n.collects(heir, 2)
	n.removeDesk(leaver)

	equal(t, "the note", n.transfer("pay", leaver, wallet, 5, "--id", "paid", "--state", "one"), paid)
	n.startTransfer("pay", leaver, wallet, 5, "--id", "refused", "--state", "two").wait().exits(3)
	n.startTransfer("pay", leaver, wallet, 1, "--id", "paid", "--state", "three").wait().exits(2)
}
