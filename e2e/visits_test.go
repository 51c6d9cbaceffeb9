package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/testnet/try"
)

// An eavesdropper relays a wallet's connections, and records what the wallet sends.
type eavesdropper struct {
	*network
	file string // a network file that leads through it

	mu    sync.Mutex
	tapes []*tape
	hold  int // connections of which it will pass on only the ask
}

var anAsk = door.AskFor(door.ID{})

type tape struct {
	owner   *eavesdropper
	address string
	sent    []byte
}

func (t *tape) Write(p []byte) (int, error) {
	t.owner.mu.Lock()
	defer t.owner.mu.Unlock()
	t.sent = append(t.sent, p...)
	return len(p), nil
}

// knock returns what followed the ask of a sealed visit.
func (t *tape) knock() []byte {
	if len(t.sent) < len(anAsk) || t.sent[0] != anAsk[0] {
		return nil
	}
	return t.sent[len(anAsk):]
}

func (n *network) eavesdrop(networkFile string) *eavesdropper {
	e := &eavesdropper{network: n, file: filepath.Join(n.TempDir(), "network.toml")}
	text := regexp.MustCompile(`127\.[\d.]+:\d+`).ReplaceAllStringFunc(readText(n.T, networkFile), func(address string) string {
		listener := try.Value(net.Listen("tcp", "127.0.0.1:0"))
		n.Cleanup(func() { _ = listener.Close() })
		go func() {
			for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
				go e.relay(from, address)
			}
		}()
		return listener.Addr().String()
	})
	try.OK(n.T, os.WriteFile(e.file, []byte(text), 0o600))
	return e
}

func (e *eavesdropper) relay(from net.Conn, address string) {
	defer func() { _ = from.Close() }()
	e.mu.Lock()
	recorded, held := &tape{owner: e, address: address}, e.hold > 0
	e.tapes, e.hold = append(e.tapes, recorded), max(e.hold-1, 0)
	e.mu.Unlock()
	to, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer func() { _ = to.Close() }()
	go func() {
		_, _ = io.Copy(from, to)
		_ = from.Close()
	}()
	if held {
		_, _ = io.CopyN(io.MultiWriter(recorded, to), from, int64(len(anAsk)))
		_, _ = io.Copy(recorded, from)
		return
	}
	_, _ = io.Copy(io.MultiWriter(recorded, to), from)
}

func (e *eavesdropper) holdNext(connections int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.hold = connections
}

// replay sends each recorded visit to its address again, and counts those that a door lets in.
func (e *eavesdropper) replay() (letIn int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, recorded := range e.tapes {
		knock := recorded.knock()
		to, err := net.Dial("tcp", recorded.address)
		if err != nil {
			continue
		}
		e.Cleanup(func() { _ = to.Close() })
		if len(knock) == 0 {
			continue
		}
		_, _ = to.Write(knock)
		try.OK(e.T, to.SetReadDeadline(time.Now().Add(patience)))
		answer := make([]byte, 1)
		if _, err := to.Read(answer); err == nil && answer[0] == knock[0] {
			letIn++
		}
	}
	return letIn
}

// hasReturned reports whether the next connection names a card in its ask, and then knocks.
func (e *eavesdropper) hasReturned(visit func()) bool {
	e.mu.Lock()
	first := len(e.tapes)
	e.mu.Unlock()
	visit()
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.tapes[first].knock()) > 0 && !bytes.HasPrefix(e.tapes[first].sent, anAsk)
}

func (e *eavesdropper) becomeRegular() {
	eventually(e.T, "the wallet has a card", func() bool {
		return e.hasReturned(func() {
			e.client("inbox", "--via", "0", "--key", e.wallet, "--network", e.file, "--state", "phone").exits(0)
		})
	})
}

func TestCopiesOfVisitsPayNothingTwiceAndNothingThatWasRefused(t *testing.T) {
	for _, throughGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("through a gateway: ", throughGateway), func(t *testing.T) {
			n := newNetwork(t)
			n.payWallet(0, 1000)
			file, restart := filepath.Join(n.dir, "network.toml"), func() {
				n.kill(0)
				n.restart(0)
				n.awaitVoters(0, 1, 2, 3, 4)
			}
			if throughGateway {
				file, restart = n.behindAGateway()
			}
			n.eavesdrop(file).copyVisits(restart)
		})
	}
}

// behindAGateway returns a network file in which operator 0's seed is a gateway, and a function that kills that and starts it again.
func (n *network) behindAGateway() (file string, restart func()) {
	dir, free, original := filepath.Join(n.home, "gateway"), try.Value(devnet.FreeAddresses(n.Context(), 2)), readText(n.T, filepath.Join(n.dir, "network.toml"))
	n.run("gateway", "new", "--config", n.nodeConfig(0, 0), "--dir", dir, "--address", free[0], "--admin", free[1]).exits(0)
	var gateway *process
	start := func() {
		gateway = n.start("gateway", "run", "--config", filepath.Join(dir, "gateway.toml"))
		eventually(n.T, "the gateway is ready", func() bool { return (&admin.Client{Address: free[1]}).Ready(n.Context()) == nil })
	}
	start()
	file = filepath.Join(n.TempDir(), "network.toml")
	try.OK(n.T, os.WriteFile(file, []byte(strings.ReplaceAll(original, n.settings(0).Listen.Address, free[0])), 0o600))
	return file, func() {
		try.OK(n.T, gateway.cmd.Process.Kill())
		gateway.wait()
		start()
	}
}

func (e *eavesdropper) copyVisits(restart func()) {
	shop, statuses := e.newWallet("shop.key"), map[string]int{} // by amount
	pay := func(command string, flags ...string) result {
		amount := uint64(len(statuses) + 1)
		ended := e.startTransfer(command, e.wallet, shop, amount, append(flags, "--via", "0", "--network", e.file, "--state", "phone")...).wait()
		statuses[fmt.Sprint(amount)] = ended.status
		return ended
	}
	e.becomeRegular()
	pay("pay").exits(0)
	equal(e.T, "copies that were let in", e.replay(), 0)

	e.becomeRegular()
	e.holdNext(1)
	pay("pay").exits(0)
	restart()
	equal(e.T, "visits to the old door that the new one let in", e.replay(), 0)
	pay("pay").exits(0)

	e.becomeRegular()
	e.kill(2, 3, 4)
	e.awaitVoters(0, 1)
	for held := range 2 { // the first hears a refusal, and the second's knock is kept for later
		e.holdNext(held)
		if ended := pay("send", "--timeout", "3s"); ended.status != 3 {
			ended.exits(4)
		}
	}
	e.restart(2, 3, 4)
	e.awaitVoters(0, 1, 2, 3, 4)
	e.replay()
	equal(e.T, "copies that were let in at the second try", e.replay(), 0)
	pay("pay").exits(0)

	arrived := map[string]int{}
	eventually(e.T, "each saved payment arrives, in whatever order", func() bool {
		clear(arrived)
		for _, got := range e.inbox(shop) {
			arrived[got.Amount]++
		}
		for amount, status := range statuses {
			if status == 0 && arrived[amount] == 0 {
				return false
			}
		}
		return true
	})
	for amount, status := range statuses {
		if count := arrived[amount]; count > 1 || status == 3 && count > 0 {
			e.Errorf("the payment of %s exited with %d, and arrived %d times", amount, status, count)
		}
	}
	e.Log(statuses, arrived)
}
