package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// ownPayers has each lone key whose own balance a test has filled. The helpers that pay name that source for it.
var ownPayers sync.Map

// payerName names a key in ownPayers. It has the test's folder, since tests that unpack one release share its keys.
func (n *network) payerName(key string) [2]string { return [2]string{n.home, n.address(key)} }

// paysFromOwn has those helpers take a key's payments from its own balance.
func (n *network) paysFromOwn(key string) { ownPayers.Store(n.payerName(key), true) }

// sourceOf returns what they give as the source of a key's payment, or "" for the default.
func (n *network) sourceOf(key string) string {
	if _, own := ownPayers.Load(n.payerName(key)); own {
		return "own"
	}
	return ""
}

// paysFrom chooses the source at a place in the page's list: the accounts that have money, and then the own balance.
func (b *browser) paysFrom(place int) {
	eval[int](b, fmt.Sprintf(`document.querySelector("#source").selectedIndex = %d`, place))
}

func TestAWalletNamesItsSourceAndIsToldWhichFellShort(t *testing.T) {
	n := newNetwork(t)
	shop := n.newWallet("shop.key")
	n.receive(n.wallet, n.payWallet(0, 10))
	n.mint(n.wallet, 100)
	treasury := object[struct{ Treasuries []string }](n.client("balance", "--key", n.wallet).exits(0)).Treasuries[0]
	n.client("balance", "--key", n.wallet, "--json=false").prints("treasury "+treasury+":\n  USD", "own balance:\n  USD")

	pay := func(id, amount string, flags ...string) result {
		return n.client("pay", append(flags, "--key", n.wallet, "--to", n.address(shop), "--amount", amount, "--asset", "USD", "--id", id)...)
	}
	pay("too much", "50").exits(3, treasury, "--from")
	pay("rent", "50", "--from", "elsewhere").exits(2, "--from")
	pay("rent", "50", "--from", strings.Repeat("07", 32)).exits(2, "network file")
	pay("rent", "50", "--from", "own").exits(0)
	pay("rent", "50").exits(0)
	pay("tea", "4", "--from", treasury).prints(treasury)
	n.holds(n.wallet, 56)

	n.client("balance", "--key", n.wallet, "--network", n.distrustful()).exits(0, "trusts no treasury")
	pay("more", "51", "--network", n.distrustful()).exits(3, "own balance", "trusts no treasury")
}

func TestEachCommandFlagsAWalletsPaymentFromBeforeARecovery(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 10)
	n.awaitBalance(n.wallet, 10)
	n.transfer("pay", n.wallet, n.desk(1), 4, "--id", "tea")
	n.markRecovery()
	n.killTellers() // they answer no repeat until they are reconciled
	for _, key := range n.tellerKeys() {
		n.client("reconcile", "--key", key).exits(0)
	}
	n.startTellers()

	const flag = `"before_recovery":true`
	n.client("fate", "--key", n.wallet, "--id", "tea").prints(flag, `"fate":"unknown"`, `"outcome":"in_doubt"`)
	n.client("inbox", "--key", n.wallet).prints(flag)
	n.startTransfer("pay", n.wallet, n.desk(1), 4, "--id", "tea").wait().exits(0, "Ask the payee").prints(flag)
	rows := n.client("statement", "--key", n.wallet).exits(0).stdout
	equal(t, "flagged rows", strings.Count(rows, flag), 2)
}
