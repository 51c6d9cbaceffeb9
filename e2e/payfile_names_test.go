package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARowWithItsOwnIDIsNotPaidAgainWhenItsRunLosesOrGainsAName(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	payee := n.address(n.wallet)
	pay := func(ids []string, flags ...string) result {
		path, text := filepath.Join(t.TempDir(), "rows.csv"), []byte("id,to,amount,asset\n")
		for _, id := range ids {
			text = append(text, id+","+payee+",1,USD\n"...)
		}
		try.OK(t, os.WriteFile(path, text, 0o600))
		return n.client("pay", append(flags, "--key", n.desk(0), "--file", path, "--state", t.TempDir())...)
	}
	pay([]string{"bill-a"}, "--id", "may").exits(0)
	pay([]string{"bill-b"}, "--id", "june").exits(0)
	pay([]string{"bill-c", "bill-a"}).exits(2, "may", "has paid line 3")
	pay([]string{"bill-c"}).exits(0)
	pay([]string{"bill-c"}, "--id", "july").exits(2, "leave the run's id out")
	pay([]string{"bill-c", "bill-d"}).exits(0)
	pay([]string{"bill-a"}, "--id", "july").exits(0) // two names are two runs
	n.holds(n.desk(0), 95)
}
