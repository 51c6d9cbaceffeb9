package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// line returns a network file that reaches the operators through a relay. That asks pass before it hands on each read from a client.
func (n *network) line(pass func() bool) string {
	seed := regexp.MustCompile(`127\.[\d.]+:\d+`)
	text := seed.ReplaceAllStringFunc(readText(n.T, filepath.Join(n.dir, "network.toml")), func(address string) string {
		listener := try.Value(net.Listen("tcp", "127.0.0.1:0"))
		n.Cleanup(func() { _ = listener.Close() })
		go func() {
			for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
				go relayWhile(from, address, pass)
			}
		}()
		return listener.Addr().String()
	})
	path := filepath.Join(n.TempDir(), "network.toml")
	try.OK(n.T, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func relayWhile(from net.Conn, address string, pass func() bool) {
	defer func() { _ = from.Close() }()
	to, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer func() { _ = to.Close() }()
	go func() { _, _ = io.Copy(from, to) }()
	for buffer := make([]byte, 1<<16); ; {
		size, err := from.Read(buffer)
		if err != nil || !pass() {
			return
		}
		_, _ = to.Write(buffer[:size])
	}
}

func TestARecoveryThatExitsAsRefusedHasStoppedNoKey(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.fund(desk, 1)
	n.run("desk", "protect", "--key", desk, "--recovery", "desk.recovery", "--timeout", patience.String(),
		"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")).exits(0)
	for reads := int64(0); ; reads++ { // the line dies later each time
		var passed atomic.Int64
		line := n.line(func() bool { return passed.Add(1) <= reads })
		attempt := func() result {
			return n.run("desk", "recover", "--recovery", "desk.recovery", "--out", fmt.Sprint(reads, ".key"), "--timeout", "1s",
				"--network", line, "--token", filepath.Join(n.dir, "token"))
		}
		ended := attempt()
		if ended.status != 3 && ended.status != 1 {
			if ended.status != 0 {
				ended.exits(4, "in doubt")
				passed.Store(reads) // the line is dead, even if it was time that ran out first
				attempt().exits(4, "in doubt")
			}
			return
		}
		n.client("receive", "--key", desk).exits(0)
	}
}
func TestPayThatCannotAskForTheDeskClaimsNothing(t *testing.T) {
	n := newNetwork(t)
	laptop, desk := n.elsewhere("laptop"), n.desk(0)
	n.fund(desk, 100)
	n.startDesk(desk)
	back := time.Now().Add(3 * time.Second) // after the command's first timeout, and within its second
	line := n.line(func() bool { return time.Now().After(back) })
	if paid := laptop.startTransfer("pay", desk, n.wallet, 7, "--id", "fee", "--network", line, "--timeout", "2s").wait(); paid.status != 2 {
		paid.exits(4)
	}
	n.transfer("pay", desk, n.wallet, 1)
	n.holds(desk, 99)
}

func TestATakeOverThatFencesNobodyLeavesTheDeskAnnounced(t *testing.T) {
	n := newNetwork(t)
	laptop, desk := n.elsewhere("laptop"), n.desk(0)
	n.fund(desk, 100)
	laptop.transfer("pay", desk, n.wallet, 1, "--id", "fee")
	n.startDesk(desk)
	laptop.transfer("pay", desk, n.wallet, 1, "--id", "fee", "--take-over")
	laptop.client("receive", "--key", desk).exits(2, "--take-over")
}

func TestADeskThatMeetsAnOutageAsItStartsAnnouncesItselfLater(t *testing.T) {
	n := newNetwork(t)
	desk, state := n.desk(0), t.TempDir()
	n.fund(desk, 100)
	var mended atomic.Bool
	line := n.line(func() bool { // a desk posts its notice just before it announces itself
		return mended.Load() || len(try.Value(filepath.Glob(filepath.Join(state, "running", "*", "*.json")))) == 0
	})
	n.startDesk(desk, "--state", state, "--network", line, "--timeout", "5s")
	mended.Store(true)
	key, c := try.Value(client.LoadKey(desk)), n.library()
	eventually(t, "the desk has announced itself", func() bool { return try.Value(c.Presence(t.Context(), key)).Host != "" })
}
