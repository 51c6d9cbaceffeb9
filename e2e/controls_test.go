package e2e

import (
	"path/filepath"
	"testing"
	"time"
)

func TestTheCommandsFreezeAndLimit(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	control := func(flags ...string) result {
		return n.sub("teller", "control", append(flags, "--key", n.tellers(), "--wallet", n.address(n.wallet))...)
	}
	pay := func(payer string, amount uint64) result {
		return n.startTransfer("pay", payer, n.desk(1), amount).wait()
	}
	for _, bad := range []string{"", "50", "USD=0.50", "U SD=5"} {
		control("--max-daily", bad).exits(2)
	}
	control("--freeze", "--max-payment", "EUR=5").exits(0)
	n.killTellers()
	equal(t, "frozen", object[struct{ Frozen bool }](control().exits(0)).Frozen, true)
	n.startTellers()
	pay(n.wallet, 10).exits(3, "frozen")
	control("--thaw").exits(0)
	pay(n.wallet, 10).exits(3, "this asset")
	control("--max-payment", "USD=10").exits(0)
	pay(n.wallet, 11).exits(3, "limit for one payment")
	pay(n.wallet, 10).exits(0)
	control("--no-limits").exits(0)
	pay(n.wallet, 90).exits(0)

	n.fund(n.desk(0), 100)
	n.startDesk(n.desk(0), "--max-daily", "USD=20")
	pay(n.desk(0), 21).exits(3, "limit for one day")
	pay(n.desk(0), 20).exits(0)
}

func TestADesksAddressIsNeitherFrozenNorLimited(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100) // so that it has joined
	staff, tomorrow := filepath.Join(n.home, "anna.staff"), time.Now().AddDate(0, 0, 1).Format(time.DateOnly)
	n.sub("teller", "staff-key", "--key", n.tellers(), "--name", "anna", "--until", tomorrow, "--out", staff).exits(0)
	for _, key := range []string{n.tellers(), staff} {
		control := func(flags ...string) result {
			return n.sub("teller", "control", append(flags, "--key", key, "--wallet", n.address(n.desk(0)))...)
		}
		control("--freeze").exits(2, "desk's")
		control("--max-daily", "USD=1").exits(2, "desk's")
		equal(t, "frozen", object[struct{ Frozen bool }](control().exits(0)).Frozen, false)
		control("--thaw", "--no-limits").exits(0) // it may have had controls as a wallet
	}
}
