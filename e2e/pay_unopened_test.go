package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The operators still say that no desk runs for the key, so the command gets as far as opening its partition.
func TestAPaymentThatMayBeARepeatIsInDoubtIfOnlyItsOwnShardIsDown(t *testing.T) {
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), filepath.Join(u.home, "wallet.key")}
	n.run("keygen", "--out", n.wallet).exits(0)
	n.up("--desks", "2", "--nodes-per-operator", "2", "--shards", "16")
	net, key := n.library().Network(), ""
	for homes := placement.First(net.Shards, 2); ; {
		key = n.keyOn(1)
		if presence := keyed.SideKey(net, try.Value(client.LoadKey(key)), "presence"); homes[net.ShardOf(presence.Address())].Node == 0 {
			break
		}
	}
	n.fund(key, 100)
	bank, file := n.address(n.bankKey()), filepath.Join(t.TempDir(), "wages.csv")
	try.OK(t, os.WriteFile(file, []byte("id,to,amount,asset\nwages,"+bank+",20,USD\n"), 0o600))
	payment, payout := []string{"--to", bank, "--asset", "USD", "--amount", "30", "--from", "own", "--id", "rent"}, []string{"--file", file}
	request := []string{"--request", n.request("lamp", "10")}
	pay := func(flags ...string) result { return n.client("pay", append(flags, "--key", key)...) }
	pay(payment...).exits(0)

	try.OK(t, os.WriteFile(key, []byte("# role: desk\n"+readText(t, key)), 0o600)) // as 'account card' marks it
	for operator := range 3 {
		n.killNode(operator, 1)
	}
	told := object[struct{ Outcome, ID string }](pay(append(payment, "--timeout", "2s")...).exits(4))
	equal(t, "the outcome", told.Outcome+" "+told.ID, "in_doubt rent")
	for _, flags := range [][]string{payout, request} {
		pay(append(flags, "--timeout", "2s")...).exits(4)
	}
}
