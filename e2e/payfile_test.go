package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAPayoutFilePaysOnceWithAndWithoutARunningDesk(t *testing.T) {
	n := newNetwork(t)
	desk, other := n.desk(0), n.newWallet("other.key")
	n.fund(desk, 120)
	payees := strings.NewReplacer("ANN", n.address(n.wallet), "BEN", n.address(other))
	pay := func(key, run, text string, flags ...string) result {
		path := filepath.Join(t.TempDir(), "wages.csv")
		try.OK(t, os.WriteFile(path, []byte(payees.Replace(text)), 0o600))
		return n.client("pay", append(flags, "--key", key, "--file", path, "--id", run)...)
	}
	type counts struct {
		Paid    int
		Earlier int `json:"paid_earlier"`
	}
	const head = "to,amount,asset\nANN,20,USD\n"
	n.startTransfer("pay", desk, other, 1, "--dry-run").wait().exits(2, "only with --file")
	pay(n.wallet, "own", head).exits(2, "only a desk")
	for _, run := range []string{"stopped", "running"} {
		pay(desk, run, head+"BEN,0.30,USD\n").exits(2, "line 3", "decimals")
		pay(desk, run, head+"BEN,300,USD\n").exits(3, "come to 320 USD")
		pay(desk, run, head+"BEN,3", "--expect", "USD=50").exits(2, "line 3")
		pay(desk, run, "to,asset,amount\nANN,USD,2", "--expect", "USD=20").exits(2, "come to USD=2,")
		pay(desk, run, head, "--dry-run", "--json=false").prints("checked", "1 open", "USD=20")
		equal(t, "the first run", object[counts](pay(desk, run, head, "--expect", "USD=20").exits(0)), counts{1, 0})
		saved := "\ufeffAsset;To;Amount\r\nUSD;BEN;30\r\n;;\r\nUSD;ANN;20\r\n"
		equal(t, "sorted, on another machine", object[counts](pay(desk, run, saved, "--state", t.TempDir()).exits(0)), counts{1, 1})
		pay(desk, run, head+"BEN,31,USD\n").exits(2, "line 3", "another payee, amount or memo")
		pay(desk, run, "id,to,amount,asset\nann,ANN,20,USD\n").exits(2, "would pay again")
		if run == "stopped" {
			n.startDesk(desk)
		}
	}
	n.awaitBalance(n.wallet, 40)
	n.awaitBalance(other, 60)
}
