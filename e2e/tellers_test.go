package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A tellerHost is one `teller run`.
type tellerHost struct {
	*process
	admin string
}

// startHost returns once the host follows the chains of the tellers in a folder. It has an empty state folder.
func (n *network) startHost(keys string) *tellerHost {
	n.Helper()
	h := &tellerHost{admin: try.Value(devnet.FreeAddresses(n.Context(), 1))[0]}
	h.process = n.startClient("teller", "run", "--account", "net/treasury.toml", "--key", keys, "--admin", h.admin, "--state", n.TempDir(), "--timeout", "5s")
	n.Cleanup(h.kill)
	eventually(n.T, "the host has started", func() bool { return h.get("/healthz") != "" && h.has("starting") == 0 })
	return h
}

func (h *tellerHost) kill() {
	_ = h.cmd.Process.Kill() // it may have ended
	h.wait()
}

func (h *tellerHost) get(path string) string {
	response, err := http.Get("http://" + h.admin + path)
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// has counts the tellers in a role.
func (h *tellerHost) has(role string) int { return strings.Count(h.get("/healthz"), role) }

func TestTheTellersGuide(t *testing.T) {
	runGuide(t, "docs/running-tellers.md", "It is in force.", "USD  300", "are stopped")
}

func TestATreasuryGetsTellersByOneChangeAndRecoversOne(t *testing.T) {
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), "wallet.key"}
	n.up("--desks", "2", "--tellers", "0")
	n.newWallet(n.wallet)
	n.fund(n.desk(0), 100)
	n.startTransfer("pay", n.desk(0), n.wallet, 60).wait().exits(3, "teller")

	card := func(flags ...string) result {
		return n.run(append([]string{"account", "card", "--role", "teller", "--name", "north"}, flags...)...)
	}
	card("--key", "north", "--out", "north.card", "--count", "65").exits(2, "1 to 64")
	card("--key", n.wallet, "--out", "north.card", "--count", "1").exits(2, "not a new teller's key")
	equal(t, "tellers by default", strings.Count(card("--key", "spare", "--out", "spare.card").exits(0, "spare.recovery").stdout, "\n"), 8)
	card("--key", "spare", "--out", "fewer.card", "--count", "2").exits(2, "holds 8 keys")
	teller := strings.TrimSpace(card("--key", "north", "--out", "north.card", "--count", "1").exits(0).stdout)

	run := func(key string, flags ...string) result {
		return n.client("teller", append([]string{"run", "--account", "net/treasury.toml", "--key", key}, flags...)...)
	}
	run("north").exits(2, "apply that first")
	n.change("tellers", []string{n.desk(0), n.desk(1)}, "--threshold", "2", "--add", "north.card", "--claim-period", "1h")
	n.member(n.desk(0), "propose", "--add", "spare.card", "--out", "more").exits(2, "cannot change")
	n.member(n.desk(0), "propose", "--remove", teller, "--out", "less").exits(2, "cannot leave")
	n.member(n.desk(0), "propose", "--threshold", "3", "--out", "votes").exits(2, "cannot need 3")
	run(n.desk(0)).exits(2, "not the key of one of this account's tellers")
	run("north.card").exits(2, "card")
	run("north.recovery").exits(2, "*.key")
	run("north", "--expect", "1234").exits(2, "this account's id")
	n.client("network", "trust", "--account", "net/treasury.toml").exits(0, "No tellers are listed")
	trusted := n.client("network", "trust", "--account", "net/treasury.toml", "--key", "net/auditor.key").exits(0)
	equal(t, "the teller is listed", strings.Contains(trusted.stdout, teller), true)

	try.OK(t, os.Rename(filepath.Join(n.home, "north.recovery"), filepath.Join(n.home, "safe")))
	stolen := n.startHost("north")
	n.transfer("pay", n.desk(0), n.wallet, 60)
	n.awaitBalance(n.wallet, 60)
	n.transfer("pay", n.wallet, n.desk(1), 10, "--id", "lamp")
	n.client("desk", "run", "--key", "north/0.key").exits(2, "teller")
	for _, name := range regexp.MustCompile(`noterelay_teller_\w+`).FindAllString(readText(t, "../deploy/alerts.yml"), -1) {
		equal(t, name+" is served", regexp.MustCompile("\n"+name+"[ {]").MatchString(stolen.get("/metrics")), true)
	}

	n.client("teller", "recover", "--recovery", "safe/0.recovery", "--out", "north/new.key").exits(0)
	stolen.wait().exits(1, "replaced")
	n.startHost("north")
	n.transfer("pay", n.wallet, n.desk(1), 10, "--id", "lamp", "--state", "another device")
	n.transfer("pay", n.wallet, n.desk(1), 5)
	n.awaitBalance(n.wallet, 45)
}

func TestALocalNetworkFromBeforeTellersGetsThem(t *testing.T) {
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), "wallet.key"}
	n.up("--desks", "2", "--tellers", "0")
	n.newWallet(n.wallet)
	n.fund(n.desk(0), 100)
	n.down()
	shape := filepath.Join(n.dir, "devnet.json")
	try.OK(t, os.WriteFile(shape, []byte(strings.Replace(readText(t, shape), `"tellers": 0,`, "", 1)), 0o600))
	for range 2 {
		n.up("--tellers", "2")
		n.transfer("pay", n.desk(0), n.wallet, 30)
	}
	n.awaitBalance(n.wallet, 60)
	n.down()
	equal(t, "the pid of the tellers' host", try.Value(n.devnet().TellerHost().PID()), 0)
}

func TestATreasuryIsFoundedWithTellersThatHaveNoVote(t *testing.T) {
	n := newNetwork(t)
	n.newDesk("fx")
	for _, name := range []string{"north", "south"} {
		n.run("account", "card", "--role", "teller", "--name", name, "--key", name, "--out", name+".card", "--count", "2").exits(0)
	}
	type founded struct {
		ID        string
		Threshold int
	}
	found := func(out string, flags ...string) result {
		return n.sub("account", "found", append(flags, "--name", "t", "--out", out)...)
	}
	first := object[founded](found("1.toml", "fx.card", "north.card", "south.card").exits(0))
	equal(t, "the threshold", first.Threshold, 1)
	equal(t, "in another order", object[founded](found("2.toml", "south.card", "north.card", "fx.card", "--claim-period", "168h").exits(0)), first)
	found("3.toml", "north.card").exits(2, "needs a desk")
	found("3.toml", "fx.card", "north.card", "north.card").exits(2, "same key")
	found("3.toml", "fx.card", "north.card", "--claim-period", "0s").exits(2, "--claim-period")
	found("3.toml", "fx.card").exits(0, "cannot pay wallets")
	trusted := object[struct{ Tellers map[string][]string }](n.sub("network", "trust", "--account", "1.toml").exits(0))
	equal(t, "listed tellers", len(trusted.Tellers[first.ID]), 4)
	token := n.run("token", "issue", "--json", "--config", "net/operators/0/node-0/node.toml", "--tellers", "4", "--out", "host.token").exits(0)
	equal(t, "the token's rate", object[struct{ Rate int }](token).Rate, 40_000)
}

// keepBuying has a wallet buy for 1 USD until ctx ends. It repeats each id that is in doubt, and counts those that are saved.
func keepBuying(ctx context.Context, t *testing.T, w *client.Writer, desk client.Address, bought *atomic.Uint64) {
	p := client.Payment{To: desk, Asset: "USD", Amount: 1}
	for ctx.Err() == nil {
		id := w.NewID(p)
		result, err := w.Pay(t.Context(), id, p)
		for result.Outcome == client.InDoubt && t.Context().Err() == nil {
			result, err = w.Pay(t.Context(), id, p)
		}
		if err != nil {
			t.Errorf("a purchase: %v", err)
			return
		}
		bought.Add(1)
	}
}

func TestPurchasesOutlastKilledAndPausedTellersAndAnOutage(t *testing.T) {
	const wallets, wages = 4, 1_000_000
	n := newNetwork(t)
	n.fund(n.desk(0), wallets*wages)
	c := try.Value(n.devnet().Client(client.Options{}))
	t.Cleanup(c.Close)
	ctx, stop := context.WithCancel(t.Context())
	var shopping sync.WaitGroup
	var bought [wallets]atomic.Uint64
	for i := range bought {
		file := n.newWallet(fmt.Sprint(i, ".key"))
		n.transfer("pay", n.desk(0), file, wages)
		n.awaitBalance(file, wages)
		w := try.Value(c.OpenWriter(ctx, try.Value(client.LoadKey(filepath.Join(n.home, filepath.Base(file)))), client.WriterOptions{}))
		t.Cleanup(func() { shopping.Wait(); w.Crash() })
		shopping.Go(func() { keepBuying(ctx, t, w, try.Value(client.LoadKey(n.desk(1))).Address(), &bought[i]) })
	}
	goOn := func(after string) {
		t.Helper()
		for i := range bought {
			before := bought[i].Load()
			eventually(t, "purchases go on after "+after, func() bool { return bought[i].Load() > before+3 })
		}
	}

	second := n.startHost(n.tellers())
	n.killTellers()
	goOn("a kill")
	third := n.startHost(n.tellers())
	deliver(t, syscall.SIGSTOP, second.cmd.Process.Pid)
	goOn("a pause")
	try.OK(t, second.cmd.Process.Signal(syscall.SIGCONT))
	goOn("the paused host has woken")
	third.kill()
	goOn("the fenced host is the last")

	n.kill(0, 1, 2)
	eventually(t, "the host tells of the outage", func() bool { return second.has("cut off") == 2 })
	n.restart(0, 1, 2)
	goOn("an outage")
	eventually(t, "the host is healthy", func() bool { return second.has("active")+second.has("standing by") == 2 })

	stop()
	shopping.Wait()
	var sold uint64
	for i := range bought {
		sold += bought[i].Load()
		n.awaitBalance(fmt.Sprint(i, ".key"), wages-bought[i].Load())
	}
	eventually(t, "the shop has every purchase", func() bool { return len(n.inbox(n.desk(1))) >= int(sold) })
	n.client("receive", "--key", n.desk(1)).exits(0)
	n.holds(n.desk(1), sold)
	n.settle()
}
