package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
)

func TestACashOutOfTwoDesksWagesLeavesTheTreasuryForGood(t *testing.T) {
	n := newNetwork(t)
	desks := []string{n.desk(0), n.desk(1), n.desk(2)}
	n.run("account", "card", "--role", "bank", "--name", "harbour", "--key", "bank.key", "--out", "bank.card").exits(0)
	bank, wallet := n.address("bank.key"), n.newWallet("customer")
	n.client("receive", "--key", desks[0], "--credit-from", bank).exits(0, "not a bank of the account")
	n.client("receive", "--key", desks[1], "--credit-from", "none").exits(0)
	n.change("name", desks, "--threshold", "2", "--add", "bank.card")
	n.member(desks[0], "propose", "--add", "bank.card", "--out", "twice").exits(2, "already")
	n.client("receive", "--key", desks[0], "--stop-crediting", bank).exits(0, "every desk still credits it")

	for i, amount := range []uint64{400, 300} {
		n.receive(desks[i], n.transfer("send", "bank.key", desks[i], 500))
		n.transfer("pay", desks[i], wallet, amount)
	}
	n.collects(wallet, 700)
	n.transfer("pay", wallet, "bank.key", 700)
	n.collects("bank.key", 700)

	shop := n.newWallet("shop")
	n.startTransfer("pay", "bank.key", shop, 300).wait().exits(3, "deposit it at a desk")
	n.startTransfer("pay", "bank.key", shop, 300, "--from", "own").wait().exits(3, "deposit it at a desk")
	n.startTransfer("pay", "bank.key", shop, 300, "--from", "own", "--id", "refused").wait().exits(3, "deposit it at a desk")
	paid := n.transfer("pay", "bank.key", shop, 300, "--id", "back", "--network", n.distrustful()) // which has no teller to ask
	equal(t, "a repeat", n.transfer("pay", "bank.key", shop, 300, "--from", "own", "--id", "back"), paid)
	eventually(t, "no teller keeps that, so it goes straight to the shop", func() bool { return len(n.inbox(shop)) == 1 })
	n.client("receive", "--key", shop).exits(0, "credits nothing")
	n.holds(shop, 0)

	n.settle()
	const treasury = "net/treasury.toml"
	n.client("save", "root", "--account", treasury, "--key", desks[0], "--out", "root").exits(0)
	verify := []string{"--total", "--account", treasury, "--root", "root"}
	members := append(n.tellerKeys(), desks...)
	for i, key := range members {
		verify = append(verify, fmt.Sprint(i))
		n.client("disclose", "--account", treasury, "--key", key, "--root", "root", "--out", fmt.Sprint(i)).exits(0)
	}
	equal(t, "the total", objects[total](t, n.client("verify", verify...).exits(0).stdout)[len(members)].Assets["USD"].Total, "300")
	table := n.run(append([]string{"verify", "--network", filepath.Join(n.dir, "network.toml")}, verify...)...).exits(0).stdout
	equal(t, "the total is the last column", regexp.MustCompile(`(?m)^ +USD +300 +0 +300$`).MatchString(table), true)

	n.change("remove", desks[:2], "--remove", bank)
	shown := object[struct {
		Banks  []string
		Former []string `json:"former_banks"`
	}](n.member(desks[0], "show").exits(0))
	if len(shown.Banks) != 1 || shown.Banks[0] != n.address(n.bankKey()) || len(shown.Former) != 1 || shown.Former[0] != bank {
		t.Fatalf("the account shows %+v", shown)
	}
	n.startTransfer("pay", desks[0], "bank.key", 1).wait().exits(3, "no longer a bank")
}
