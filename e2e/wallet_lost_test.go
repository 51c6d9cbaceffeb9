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
			n.receive(n.wallet, n.payWallet(0, 70))
			pay := func(ids ...string) string { return script[string](n, b, "payEach", n.wallet, friend, c.stayOpen, ids) }
			for i := range c.kept {
				pay(fmt.Sprint("kept ", i))
			}
			n.losing(func() { pay("lost 1", "lost 2", "lost 3") })
			for i := range c.later {
				n.client("pay", "--key", n.wallet, "--to", n.address(friend), "--amount", "1", "--asset", "USD", "--id", fmt.Sprint("later ", i)).exits(0)
			}
			equal(t, "an id that another device paid after the loss", pay("later 0"), fmt.Sprint("saved ", 70-c.kept-c.later))
		})
	}
}
