package e2e

import "testing"

func TestAPayoutFileThatIsSavedAgainPaysNothing(t *testing.T) {
	n := newNetwork(t)
	key := n.desk(0)
	n.fund(key, 100)
	n.transfer("pay", key, n.wallet, 1, "--id", "march-1")
	repeat := func() {
		t.Helper()
		for id, cause := range map[string]string{"march-1\r": "carriage return", "\ufeffmarch-1": "byte order mark", "march-1 ": "space", "m\xe4rz": "not UTF-8"} {
			n.startTransfer("pay", key, n.wallet, 1, "--id", id).wait().exits(2, cause)
			n.startTransfer("send", n.wallet, key, 1, "--id", id).wait().exits(2, cause)
		}
	}
	repeat()
	n.startDesk(key) // so that pay goes through its API
	repeat()
	equal(t, "balance", object[balance](n.client("balance", "--key", key).exits(0)).Balances["USD"], "99")
}
