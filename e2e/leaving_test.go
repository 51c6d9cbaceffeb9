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

// Each client pays a desk that has handed over. Once that has left, they have their money again, and pay its heir.
func TestBothClientsGetBackWhatTheyPaidADeskThatLeaves(t *testing.T) {
	n, b := walletPage(t)
	leaver, heir, friend := n.desk(0), n.desk(1), n.newWallet("friend.key")
	n.fund(leaver, 107)
	wages := map[string]uint64{n.wallet: 100, friend: 7}
	for wallet, amount := range wages {
		n.transfer("pay", leaver, wallet, amount)
		n.awaitBalance(wallet, amount)
	}
	n.client("account", "hand-over", "--key", leaver, "--to", n.address(heir)).exits(0)
	pay := func(desk, id string, amount uint64) {
		t.Helper()
		equal(t, "the browser's payment", script[outcome](n, b, "fresh", friend, desk, "pay", id, 7).Outcome, "saved")
		n.transfer("pay", n.wallet, desk, amount, "--id", id)
	}
	pay(leaver, "too late", 30)
	eventually(t, "the estate arrives", func() bool { return len(n.inbox(heir)) == 1 })
	n.collects(heir, 0)
	n.removeDesk(leaver)
	n.member(leaver, "join").exits(3, "has left")
	n.member(heir, "join").exits(0)
	n.client("send", "--key", friend, "--to", n.address(leaver), "--amount", "1", "--asset", "USD").exits(3)

	for wallet, amount := range wages {
		n.awaitBalance(wallet, amount)
	}
	equal(t, "fate", n.fate(n.wallet, "too late"), "returned")
	pay(heir, "to the heir", 100)
	n.collects(heir, 107)
}

func TestTheInboxListsABounce(t *testing.T) {
	n := newNetwork(t)
	leaver := n.desk(2)
	n.mint(n.wallet, 70)
	paid := n.transfer("pay", n.wallet, leaver, 30)
	n.amend([]string{"--remove", n.address(leaver)}, "--abandon")
	type waiting struct {
		Bounce                bool
		Amount, From, Returns string
	}
	var listed []waiting
	eventually(t, "the inbox lists the bounce", func() bool {
		listed = objects[waiting](t, n.client("inbox", "--key", n.wallet).exits(0).stdout)
		return len(listed) == 1
	})
	equal(t, "its line", listed[0], waiting{true, "0", n.address(leaver), paid})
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
