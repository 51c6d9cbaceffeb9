package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestSeatsGuide(t *testing.T) {
	u := newUser(t)
	const page = "docs/operators.md"
	text := readText(t, "../"+page)
	founding, handovers := between(t, text, "## 1.", "Only its issuer"), between(t, text, "## 8.", "To stop this page's network")
	got := u.followPart(page, founding+handovers,
		"It has 3 of the 3 signatures", "Handover 1 gave seat 4 to fjord", "Handover 2 gave seat 3 to delta", "There is a majority: 5 of 5")
	equal(t, "notes saved", strings.Count(got.stdout, "saved"), 2)
	eventually(t, "the old holder has stopped, and says why", func() bool {
		return strings.Contains(readText(t, filepath.Join(u.home, "ember", "node.log")), "this key has been replaced")
	})
	for _, command := range []string{"node run --config ember/node.toml", "token issue --config ember/node.toml --out late.token"} {
		u.run(strings.Fields(command)...).exits(2, `gave seat 4 to "fjord"`)
	}
	ran := u.run("node", "init", "--no-durable-counter", "--json", "--config", "fjord/node.toml").exits(0)
	initial := object[struct{ Created bool }](ran)
	equal(t, "a later holder has a first disk", initial.Created, false)
}

// A draft is a handover on its way, to a new operator in a folder of its own.
type draft struct {
	*network
	name, file, id string
}

func (n *network) networkFile() string { return filepath.Join(n.dir, "network.toml") }

func (n *network) propose(name, seat string) draft {
	n.Helper()
	free, err := devnet.FreeAddresses(n.Context(), 3)
	try.OK(n.T, err)
	n.run("operator", "new", "--dir", name, "--name", name, "--seed", free[0], "--admin", free[1], "--web", "ws://"+free[2]+"/relay").exits(0)
	own := filepath.Join(name, "network.toml")
	try.OK(n.T, os.WriteFile(filepath.Join(n.home, own), []byte(readText(n.T, n.networkFile())), 0o600))
	d := draft{network: n, name: name, file: name + ".handover"}
	proposed := n.run("seat", "propose", "--json", "--network", own, "--replace", seat, "--card", filepath.Join(name, "card.toml"), "--out", d.file)
	d.id = object[struct{ ID string }](proposed.exits(0)).ID
	return d
}

func (d draft) sign(operator int) result {
	return d.run("seat", "sign", "--json", "--config", d.nodeConfig(operator, 0), "--handover", d.file, "--expect", d.id)
}

// signatures has an operator sign, and returns how many have.
func (d draft) signatures(operator int) int {
	d.Helper()
	return object[struct{ Signatures int }](d.sign(operator).exits(0)).Signatures
}

func (d draft) take() result {
	return d.run("seat", "take", "--network", filepath.Join(d.name, "network.toml"), "--handover", d.file)
}

// complete has operators 0 to 2 sign, and returns once the new holder votes.
func (d draft) complete() {
	d.Helper()
	for operator := range 3 {
		d.sign(operator).exits(0)
	}
	d.take().exits(0)
	config := filepath.Join(d.name, "node.toml")
	d.start("node", "run", "--config", config)
	d.run("node", "ready", "--config", config).exits(0)
}

func TestAnOperatorSignsOneHandoverOfANumber(t *testing.T) {
	n := newNetwork(t)
	first, rival := n.propose("fjord", "4"), n.propose("grove", "4")
	first.sign(4).exits(2, "no say")
	draft{n, first.name, first.file, rival.id}.sign(0).exits(2, "nothing was signed")
	equal(t, "signatures", first.signatures(0), 1)
	equal(t, "signatures", first.signatures(0), 1)
	rival.sign(0).exits(2, "has signed another handover number 1")
	first.take().exits(2, "needs the signatures of 3")

	first.sign(1).exits(0)
	rival.sign(2).exits(0)
	rival.sign(3).exits(0)
	lower, higher, loyal, mover := first, rival, 0, 2
	if rival.id < first.id {
		lower, higher, loyal, mover = rival, first, 2, 0
	}
	higher.sign(loyal).exits(2, "has signed another")

	n.kill(1, 3)
	mayRestart := func() bool { return n.run("node", "may-restart", "--config", n.nodeConfig(mover, 0)).status == 0 }
	eventually(t, "the signer's node misses them", func() bool { return !mayRestart() })
	lower.sign(mover).exits(1, "too few operators would be left")
	n.restart(1, 3)
	n.awaitVoters(0, 1, 2, 3, 4)
	eventually(t, "the signer's node sees them vote", func() bool {
		return strings.Contains(n.run("node", "may-restart", "--config", n.nodeConfig(mover, 0)).stdout, "4 other operators vote")
	})
	equal(t, "signatures", lower.signatures(mover), 3)
	lower.take().exits(0)
}

func TestNoSeatIsSignedAwayBeforeTheLastHandoverTakesEffect(t *testing.T) {
	n := newNetwork(t)
	first := n.propose("fjord", "4")
	for operator := range 3 {
		first.sign(operator).exits(0)
	}
	first.take().exits(0)
	n.run("seat", "take", "--network", n.networkFile(), "--handover", first.file).exits(0)
	second := n.propose("grove", "3")
	second.sign(0).exits(1, "handover 1 has not taken effect")

	config := filepath.Join(first.name, "node.toml")
	n.start("node", "run", "--config", config)
	n.run("node", "ready", "--config", config).exits(0)
	eventually(t, "the signer has heard from the new holder", func() bool { return second.sign(0).status == 0 })
}

func TestFourRivalDraftsAreSettled(t *testing.T) {
	n := newNetwork(t)
	for operator, name := range []string{"fjord", "grove", "heath", "isle"} {
		n.propose(name, "4").sign(operator).exits(0)
	}
	agreed := n.propose("jetty", "4")
	agreed.sign(0).exits(2, "only added its pledge")
	agreed.sign(1).exits(2, "only added its pledge")
	equal(t, "signatures", agreed.signatures(2), 1)
	equal(t, "signatures", agreed.signatures(3), 2)
	equal(t, "signatures", agreed.signatures(0), 3)

	late := n.propose("knoll", "4")
	for _, operator := range []int{0, 1, 2, 3, 0, 1, 2, 3} {
		late.sign(operator).exits(2, "has signed another")
	}
	agreed.take().exits(0)
}

func TestAnOperatorThatLostItsRecordSignsNoRival(t *testing.T) {
	n := newNetwork(t)
	first, rival := n.propose("fjord", "4"), n.propose("grove", "0")
	for operator := range 3 {
		first.sign(operator).exits(0)
	}
	records := try.Value(filepath.Glob(filepath.Join(n.dir, "operators", "2", "signed-handover-*.toml")))
	backup := readTree(t, records[0])
	n.kill(2)
	try.OK(t, errors.Join(os.Remove(records[0]), os.RemoveAll(n.nodes()[2].DataDir)))
	n.restart(2)
	n.run("node", "ready", "--config", n.nodeConfig(2, 0)).exits(0)
	rival.sign(2).exits(2, "is missing, or older")

	try.OK(t, os.WriteFile(records[0], backup, 0o600))
	rival.sign(2).exits(2, "only added its pledge")
	try.OK(t, os.WriteFile(records[0], backup, 0o600)) // which lacks that pledge
	first.sign(2).exits(2, "is missing, or older")
}

// trade has each desk take deposits and pay the next, until stop is called. It counts the writes, and fails for one that is not saved.
func (n *network) trade(c *client.Client, account *client.Account) (saved *atomic.Int64, stop func()) {
	n.Helper()
	saved = new(atomic.Int64)
	trading, end := context.WithCancel(n.Context())
	var traders sync.WaitGroup
	repeat := func(write func(id string) (client.Result, error)) {
		traders.Go(func() {
			for i := 0; trading.Err() == nil; i++ {
				if result, err := write(fmt.Sprint("trade-", i)); result.Outcome != client.Saved {
					n.Errorf("a write ended %v: %v", result.Outcome, err)
					return
				}
				saved.Add(1)
			}
		})
	}
	for i := range 3 {
		key, err := client.LoadKey(n.desk(i))
		try.OK(n.T, err)
		desk, err := c.OpenWriter(n.Context(), key, client.WriterOptions{Account: account, Credit: &client.Policy{Anyone: true}})
		try.OK(n.T, err)
		n.Cleanup(func() { _ = desk.Close() })
		go func() { _ = desk.Follow(n.Context()) }() // a failure shows in Pay
		next, err := client.ParseAddress(n.address(n.desk((i + 1) % 3)))
		try.OK(n.T, err)
		repeat(func(id string) (client.Result, error) {
			return desk.Pay(n.Context(), id, client.Payment{To: next, Memo: []byte(id)})
		})
		for range 4 {
			outbox, err := c.OpenOutbox(n.Context(), client.GenerateKey(), "")
			try.OK(n.T, err)
			repeat(func(id string) (client.Result, error) {
				return outbox.Send(n.Context(), id, client.Payment{To: key.Address(), Asset: "USD", Amount: 1})
			})
		}
	}
	stop = func() {
		end()
		traders.Wait()
	}
	n.Cleanup(stop)
	return saved, stop
}

func TestAnOperatorIsReplacedUnderLoad(t *testing.T) {
	n := newNetwork(t)
	founding, accountFile := readText(t, n.networkFile()), filepath.Join(n.dir, "treasury.toml")
	account, err := client.LoadAccount(accountFile)
	try.OK(t, err)
	auditor := []string{"--account", accountFile, "--key", filepath.Join(n.dir, "auditor.key")}
	asAuditor := func(command ...string) result {
		return n.run(append(append(command, auditor...), "--network", n.networkFile(), "--token", filepath.Join(n.dir, "token"), "--timeout", patience.String())...)
	}
	saved, stop := n.trade(n.library(), account)
	goesOn := func(when string) {
		goal := saved.Load() + 300
		eventually(t, "writes go on "+when, func() bool { return saved.Load() > goal || t.Failed() })
	}
	goesOn("at first")
	asAuditor("audit").exits(0)
	asAuditor("save", "root", "--out", "before.root").exits(0)
	n.run("token", "issue", "--config", n.nodeConfig(4, 0), "--out", "old.token").exits(0)

	n.propose("fjord", "4").complete()
	goesOn("after the handover")
	n.kill(1, 2)
	goesOn("when the new holder's vote is needed")
	n.transfer("pay", n.wallet, n.desk(0), 0, "--memo", "a commit that only the new key completes")
	stop()

	asAuditor("audit").exits(0)
	asAuditor("save", "root", "--out", "after.root").exits(0)
	asAuditor("audit", "--since", "after.root").exits(0)
	n.client("inbox", "--key", n.wallet, "--token", "old.token", "--timeout", "3s").exits(1, "has been replaced")
	equal(t, "the clients' network file", readText(t, n.networkFile()), founding)

	verify := func(proof string) result {
		return n.run("verify", "--network", n.networkFile(), "--account", accountFile, proof)
	}
	verify("after.root").exits(1, "network update")
	n.run("network", "update", "--network", n.networkFile()).exits(0)
	verify("before.root").exits(0)
	verify("after.root").exits(0)
}

func TestTheBrowserClientLearnsOfAHandover(t *testing.T) {
	n, b := walletPage(t)
	n.payWallet(0, 100)
	login, err := json.Marshal([]string{readText(t, filepath.Join(n.dir, "token")), readText(t, n.wallet), n.address(n.desk(0))})
	try.OK(t, err)
	eval[chromedp.Void](b, fmt.Sprintf(`(async () => {
		const [token, secret, to] = %s;
		const relay = await import("/wallet/noterelay.js");
		const open = (network) => new relay.Wallet({ network, token, key: relay.Key.parse(secret), store: relay.memoryStore(), timeoutMs: 60_000 });
		const founded = await relay.Network.fetch("/network.json");
		const wallet = open(founded);
		await wallet.operatorState(4);
		const send = async (wallet) => (await wallet.send(relay.newID(), { to, asset: "USD", amount: 1n })).outcome;
		window.afterwards = async () => {
			const outcomes = [await send(wallet), await wallet.operatorState(4), founded.operators[4].name];
			return [...outcomes, await send(open(await relay.Network.fetch("/network.json")))].join();
		};
	})()`, login))
	n.propose("fjord", "4").complete()
	n.kill(1, 2)
	equal(t, "with the new key in every receipt", eval[string](b, "afterwards()"), "saved,voting,fjord,saved")
}
