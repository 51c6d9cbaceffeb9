package e2e

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

var foundingDesks = flag.Int("founding-desks", 4, "how many desks trade while the members change")

// member runs an account command with a key.
func (n *network) member(key, command string, flags ...string) result {
	n.Helper()
	return n.client("account", append([]string{command, "--account", filepath.Join(n.dir, "treasury.toml"), "--key", key}, flags...)...)
}

// change proposes with the first key, has all of them sign, and applies it.
func (n *network) change(name string, signers []string, flags ...string) {
	n.Helper()
	n.member(signers[0], "propose", append(flags, "--out", name)...).exits(0)
	apply := []string{"--change", name}
	for i, key := range signers {
		apply = append(apply, fmt.Sprint(name, i))
		n.member(key, "sign", "--change", name, "--out", apply[len(apply)-1]).exits(0)
	}
	n.member(signers[0], "apply", apply...).exits(0)
}

func TestLeavingGuardsTheMoney(t *testing.T) {
	n := newNetwork(t)
	leaver := n.address(n.desk(2))
	n.member(n.desk(0), "propose", "--out", "exit").exits(2, "--threshold")
	n.member(n.desk(0), "propose", "--threshold", "4", "--out", "exit").exits(2, "cannot need 4")
	n.change("adopt", []string{n.desk(0), n.desk(1), n.desk(2)}, "--threshold", "2")
	n.member(n.desk(0), "sign", "--change", "adopt", "--out", "late").exits(2, "has changed")
	n.member(n.desk(0), "propose", "--remove", n.address(n.wallet), "--out", "exit").exits(2, "not a member")
	n.member(n.desk(0), "propose", "--remove", leaver, "--out", "exit").exits(0)

	sign := func(key, out string) result { return n.member(key, "sign", "--change", "exit", "--out", out) }
	deposit := n.transfer("send", n.wallet, n.desk(2), 5)
	sign(n.desk(2), "2").exits(3, "waiting notes")
	n.receive(n.desk(2), deposit)
	sign(n.desk(2), "2").exits(3, "a balance")
	n.transfer("pay", n.desk(2), n.wallet, 4)
	sign(filepath.Join(n.dir, "auditor.key"), "2").exits(2, "no vote")
	sign(n.desk(0), "0").exits(0)
	sign(n.desk(1), "1").exits(0)

	apply := func(args ...string) result { return n.member(n.desk(0), "apply", append(args, "--change", "exit")...) }
	apply("0", "1").exits(3, "have that desk apply", "--abandon")
	n.member(n.desk(2), "apply", "--change", "exit", "0", "1").exits(3, "a balance", "--abandon")
	apply("0", "--abandon").exits(2, "needs 2")
	apply("0", "adopt1", "--abandon").exits(2, "not of this proposal")
	apply("0", "1", "--abandon").exits(0)
	apply("0", "1", "--abandon").exits(0)
	n.startTransfer("pay", n.desk(2), n.desk(0), 0).wait().exits(3, "has left")
	n.awaitBalance(n.wallet, 4)
	n.transfer("pay", n.wallet, n.desk(0), 4) // its money is not abandoned with the desk
}

// A floor is desks that consume all the time, and pay each other without a pause.
type floor struct {
	*network
	client *client.Client
	busy   sync.WaitGroup
	paid   atomic.Uint64
}

type trader struct {
	*client.Writer
	stop func() // ends its payments, and waits for the last
}

// trade starts a desk that pays 1 to each of these in turn. Every payment must be saved.
func (f *floor) trade(keyFile string, payees ...client.Address) trader {
	key, err := client.LoadKey(keyFile)
	try.OK(f.T, err)
	writer, err := f.client.OpenWriter(f.Context(), key, client.WriterOptions{Credit: &client.Policy{}})
	try.OK(f.T, err)
	f.busy.Go(func() { _ = writer.Follow(f.Context()) }) // the balances tell whether it consumed everything
	ctx, cancel := context.WithCancel(f.Context())
	var paying sync.WaitGroup
	paying.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			result, err := writer.Pay(f.Context(), "", client.Payment{To: payees[i%len(payees)], Asset: "USD", Amount: 1})
			if result.Outcome != client.Saved {
				f.Errorf("a payment of %s: %v, %v", keyFile, result, err)
				return
			}
			f.paid.Add(1)
			time.Sleep(2 * time.Millisecond)
		}
	})
	stop := func() {
		cancel()
		paying.Wait()
	}
	f.Cleanup(func() {
		stop()
		_ = writer.Close() // it may have been closed or fenced
	})
	return trader{writer, stop}
}

func (f *floor) goOn() {
	goal := f.paid.Load() + 100
	eventually(f.T, "more payments", func() bool { return f.paid.Load() >= goal || f.Failed() })
}

func TestDesksJoinLeaveAndRecoverUnderLoad(t *testing.T) {
	const funds = 1_000_000
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), filepath.Join(u.home, "wallet.key")}
	n.run("keygen", "--out", n.wallet).exits(0)
	n.up("--desks", fmt.Sprint(*foundingDesks))
	c, err := client.Load(filepath.Join(n.dir, "network.toml"), filepath.Join(n.dir, "token"), client.Options{Timeout: patience})
	try.OK(t, err)
	f := &floor{network: n, client: c}
	t.Cleanup(func() {
		c.Close()
		f.busy.Wait()
	})

	var keys []string
	var addresses []client.Address
	for i := range *foundingDesks {
		n.fund(n.desk(i), funds)
		address, err := client.ParseAddress(n.address(n.desk(i)))
		try.OK(t, err)
		keys, addresses = append(keys, n.desk(i)), append(addresses, address)
	}
	leaver, robbed, stayers := 0, 1, addresses[1:]
	n.client("desk", "protect", "--key", keys[robbed], "--recovery", "cold").exits(0)
	var traders []trader
	for _, key := range keys {
		traders = append(traders, f.trade(key, stayers...))
	}
	f.goOn()
	audit := func() {
		n.client("audit", "--account", filepath.Join(n.dir, "treasury.toml"), "--key", keys[2]).exits(0)
	}
	audit()

	newcomer := filepath.Join(n.home, "new.key")
	n.run("account", "card", "--role", "desk", "--name", "new", "--key", newcomer, "--out", "new.card").exits(0)
	n.change("join", keys, "--add", "new.card", "--threshold", "3")
	n.member(newcomer, "join").exits(0)
	traders[leaver].stop()
	rest, _ := n.balance(keys[leaver])
	n.receive(newcomer, n.transfer("pay", keys[leaver], newcomer, rest))
	traders = append(traders, f.trade(newcomer, stayers...))
	f.goOn()

	n.change("exit", []string{keys[leaver], newcomer, keys[2]}, "--remove", addresses[leaver].String())
	f.goOn()

	traders[robbed].stop()
	stolen, replaced := keys[robbed], filepath.Join(n.home, "replaced.key")
	n.transfer("pay", stolen, n.wallet, 7)
	n.client("desk", "recover", "--recovery", "cold", "--out", replaced).exits(0)
	traders[robbed] = f.trade(replaced, stayers...)
	n.change("new-key", []string{replaced, newcomer, keys[2]}, "--new-key")
	for _, key := range []string{stolen, keys[leaver]} {
		n.startTransfer("pay", key, n.wallet, 1).wait().exits(3)
		n.client("root", "--account", filepath.Join(n.dir, "treasury.toml"), "--key", key).exits(1, "only an account's members")
	}
	f.goOn()

	traders = traders[1:]
	for _, desk := range traders {
		desk.stop()
	}
	eventually(t, "the balances add up", func() bool {
		var total uint64
		for _, desk := range traders {
			try.OK(t, desk.Err())
			total += desk.State().Balances.Of("USD").Lo
		}
		return total == uint64(*foundingDesks)*funds-7
	})
	audit()
	t.Logf("%d payments among %d founders and one more desk", f.paid.Load(), *foundingDesks)
}
