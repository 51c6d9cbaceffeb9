package e2e

import "testing"

func TestANewWalletKeepsTheSendersThatItLists(t *testing.T) {
	n := newNetwork(t)
	for _, bank := range []string{"bank.key", "other.key"} {
		n.run("keygen", "--out", bank).exits(0)
		n.client("receive", "--key", n.wallet, "--credit-from", n.address(bank)).exits(0)
	}
	n.client("receive", "--key", n.wallet, "--stop-crediting", n.address("other.key")).exits(0)
	n.transfer("send", "bank.key", n.wallet, 50)
	n.transfer("send", "other.key", n.wallet, 7)
	n.client("receive", "--key", n.wallet, "--state", "elsewhere").exits(0)
	n.holds(n.wallet, 50)
}

func TestTheBrowserClientCreditsTheSendersThatANewWalletListed(t *testing.T) {
	n, b := walletPage(t)
	bank := n.newWallet("bank.key")
	n.client("receive", "--key", n.wallet, "--credit-from", n.address(bank)).exits(0)
	n.transfer("send", bank, n.wallet, 50)
	equal(t, "the collection", script[outcome](n, b, "fresh", n.wallet, bank, "collect", "", 0).Outcome, "saved")
	n.holds(n.wallet, 50)
}
