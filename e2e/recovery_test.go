package e2e

import "testing"

func TestARecoveryKeyIsNamedOnce(t *testing.T) {
	n := newNetwork(t)
	protect := func(key, file string) result { return n.client("desk", "protect", "--key", key, "--recovery", file) }
	protect(n.wallet, "wallet.recovery").exits(2, "only a desk")
	protect(n.desk(0), "0.recovery").exits(0)
	protect(n.desk(0), "0.recovery").exits(0)
	protect(n.desk(0), "second.recovery").exits(3, "another recovery key")
	protect(n.desk(1), "0.recovery").exits(2, "another desk")
	n.client("desk", "recover", "--recovery", n.desk(0), "--out", "new.key").exits(2, "is a secret key")
	n.client("desk", "recover", "--recovery", "0.recovery", "--out", "missing/new.key").exits(2, "--out")
	n.holds(n.desk(0), 0)
}
