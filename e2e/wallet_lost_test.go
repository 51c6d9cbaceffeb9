package e2e

import (
	"fmt"
	"testing"
)

func TestTheBrowserClientForgetsTheRegisterOfLostTransitions(t *testing.T) {
	for _, c := range []struct {
		name        string
		stayOpen    bool
		kept, later int
	}{
		{"stored and ahead of the chain", false, 29, 1},
		{"stored and at the chain's number", false, 29, 2},
		{"open and behind the chain", true, 0, 4},
	} {
		t.Run(c.name, func(t *testing.T) {
			n, b := walletPage(t)
			friend := n.newWallet("friend.key")
			n.mint(n.wallet, 70)
			pay := func(ids ...string) string { return script[string](n, b, "payEach", n.wallet, friend, c.stayOpen, ids) }
			for i := range c.kept {
				pay(fmt.Sprint("kept ", i))
			}
			n.losing(func() { pay("lost 1", "lost 2", "lost 3") })
			for i := range c.later {
				n.client("pay", "--key", n.wallet, "--to", n.address(friend), "--amount", "1", "--asset", "USD", "--from", "own", "--id", fmt.Sprint("later ", i)).exits(0)
			}
			equal(t, "an id that another device paid after the loss", pay("later 0"), fmt.Sprint("saved ", 70-c.kept-c.later))
		})
	}
}

func TestTheBrowserClientRepeatsALostPaymentOnce(t *testing.T) {
	n, b := walletPage(t)
	friend := n.newWallet("friend.key")
	n.mint(n.wallet, 70)
	pay := func(ids ...string) string { return script[string](n, b, "payEach", n.wallet, friend, false, ids) }
	payElsewhere := func(id string) { script[struct{}](n, b, "fresh", n.wallet, friend, "pay", id, 1) }
	pay("kept")
	n.losing(func() {
		payElsewhere("another's")
		equal(t, "before the loss", pay("another's", "lost", "made up for", "last"), "saved 65")
	})
	equal(t, "one that survived", pay("kept"), "saved 69")
	equal(t, "one past the chain's end", pay("last", "last"), "saved 68")
	payElsewhere("made up for")
	equal(t, "one that another device has repeated", pay("made up for"), "saved 67")
	equal(t, "one whose number is taken", pay("lost", "lost"), "saved 66")
	equal(t, "one that another device had made", pay("another's", "another's"), "saved 65")
}

func TestTheBrowserClientDoesNotRepeatALostRefusalOfWhatIsPaid(t *testing.T) {
	n, b := walletPage(t)
	friend := n.newWallet("friend.key")
	n.payWallet(0, 1)
	pay := func(id string) string { return script[string](n, b, "payEach", n.wallet, friend, false, []string{id}) }
	n.losing(func() {
		pay("all there is")
		equal(t, "before the loss", pay("rent"), "refused 0")
	})
	script[struct{}](n, b, "fresh", n.wallet, friend, "pay", "rent", 1)
	equal(t, "once another device has paid it", pay("rent"), "saved 0")
}

func TestTheBrowserClientRepeatsALostOrderOnceAndALostRefusalNever(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 2)
	pay := func(ids ...string) string { return script[string](n, b, "payEach", n.wallet, n.desk(1), false, ids) }
	n.losing(func() {
		equal(t, "before the loss", pay("lost", "forgotten", "rent"), "saved,refused 0")
	})
	equal(t, "the payment's fate", script[string](n, b, "fateOfStored", n.wallet, n.desk(1), "lost"), "unknown")
	equal(t, "the refusal", pay("rent"), "refused 2")
	equal(t, "the payment", pay("lost", "lost"), "saved 1")
}

func TestTheBrowserClientDoesNotCallALostPaymentReturned(t *testing.T) {
	n, b := walletPage(t)
	n.mint(n.wallet, 70)
	n.losing(func() { script[string](n, b, "payEach", n.wallet, n.desk(0), false, []string{"lost"}) })
	n.removeDesk(n.desk(0))
	equal(t, "its fate", script[string](n, b, "fateOfStored", n.wallet, n.desk(0), "lost"), "unknown")
}
