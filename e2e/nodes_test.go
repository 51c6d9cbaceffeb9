package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (n *network) clientVia(operator int, timeout time.Duration) *client.Client {
	c, err := client.Load(filepath.Join(n.dir, "network.toml"), filepath.Join(n.dir, "token"), client.Options{Via: []int{operator}, Timeout: timeout})
	try.OK(n.T, err)
	n.Cleanup(c.Close)
	return c
}

func sealed(t *testing.T, c *client.Client, to client.Address, count int) []client.Note {
	notes := make([]client.Note, count)
	for i := range notes {
		var err error
		notes[i], err = client.Seal(c.Network(), client.GenerateKey(), client.Payment{To: to})
		try.OK(t, err)
	}
	return notes
}

func TestAddedNodeTakesItsShareAndRetires(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "32")
	c := n.clientVia(0, patience)
	var notes []client.Note
	for i := range 1200 { // more mailboxes than a node looks at in one step
		notes = append(notes, sealed(t, c, client.GenerateKey().Address(), max(1, 12-i))...)
	}
	for _, result := range c.SendNotes(t.Context(), notes...) {
		equal(t, "outcome", result.Outcome, client.Saved)
	}
	want := []uint64{12, 11, 10, 9, 8, 7, 6, 5}
	serves := func(nodes uint32) {
		t.Helper()
		eventually(t, fmt.Sprint(nodes, " nodes hold the operator's mailboxes"), func() bool {
			view := object[web.View](n.run("node", "status", "--json", "--config", n.nodeConfig(0, 0)).exits(0))
			return view.Operators[0].Voting && view.Operators[0].Nodes == nodes &&
				slices.EqualFunc(view.Mailboxes, want, func(m web.Mailbox, notes uint64) bool { return m.Notes == notes })
		})
	}
	serves(2)

	ports, err := devnet.FreeAddresses(t.Context(), 4)
	try.OK(t, err)
	add := func(join, listen string, flags ...string) *process {
		return n.start(append([]string{
			"node", "add", "--dir", "added", "--key", "net/operators/0/operator.key", "--network", "net/network.toml",
			"--join", join, "--listen", listen, "--gossip", ports[1], "--admin", ports[2],
		}, flags...)...)
	}
	add(ports[3], ports[0]).wait().exits(2, "--join")
	add(n.settings(0).Gossip.Address, n.settings(0).Listen.Address).wait().exits(2, "--listen")
	sibling, counters := n.settings(0).Gossip.Address, otherVolume(t)
	add(sibling, ports[0], "--archive", "s3://bucket").wait().exits(2, "--archive")
	add(sibling, ports[0], "--archive", "added/data/store/old").wait().exits(2, "inside the store")
	add(sibling, ports[0], "--durable-counter", counters).wait().exits(2, "add --never-restored")
	added := add(sibling, ports[0], "--archive", "history", "--durable-counter", counters, "--never-restored")
	serves(3)
	settings, err := nodeconf.Load(filepath.Join(n.home, "added/node.toml"))
	try.OK(t, err)
	equal(t, "its archive", settings.Archive, filepath.Join(n.home, "history"))
	equal(t, "its counter", settings.DurableCounter, counters)

	n.run("node", "retire", "--config", "added/node.toml").exits(0, "Shards still on this node")
	n.run("node", "ready", "--config", "added/node.toml", "--timeout", "0").exits(1, "retired")
	try.OK(t, added.cmd.Process.Signal(syscall.SIGTERM))
	added.wait().exits(0)
	serves(2)
}

func TestGracefulStopAnswersEveryNoteItAdmitted(t *testing.T) {
	n := newNetwork(t)
	c := n.clientVia(0, 5*time.Second) // with no other operator to give the receipts
	desk, err := client.LoadKey(n.desk(0))
	try.OK(t, err)
	var saved atomic.Int64
	var senders sync.WaitGroup
	for range 16 {
		senders.Go(func() {
			for c.SendNotes(t.Context(), sealed(t, c, desk.Address(), 1)...)[0].Outcome == client.Saved {
				saved.Add(1)
			}
		})
	}
	eventually(t, "notes flow", func() bool { return saved.Load() > 200 })
	try.OK(t, syscall.Kill(n.nodes()[0].PID, syscall.SIGTERM))
	senders.Wait()
	equal(t, "notes in the mailbox, against receipts", len(n.inbox(n.desk(0))), int(saved.Load()))
}

// selfSigned writes a certificate for 127.0.0.1 and its key to one file.
func selfSigned(t *testing.T, path string) *x509.CertPool {
	private := try.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) // browsers take no Ed25519
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	try.OK(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	try.OK(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	try.OK(t, os.WriteFile(path, text, 0o600))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(text)
	return pool
}

func TestBrowserPortHasTLSAndTheSameChecks(t *testing.T) {
	n := newNetwork(t)
	n.killTellers() // whose host would take one of the two places
	n.kill(0)
	config := n.settings(0)
	config.MaxConnections, config.WebCert, config.WebKey = 2, filepath.Join(n.home, "web.pem"), filepath.Join(n.home, "web.pem")
	dialer := ws.Dialer{TLSConfig: &tls.Config{RootCAs: selfSigned(t, config.WebCert)}}
	try.OK(t, config.Save(n.nodeConfig(0, 0)))
	n.restart(0)
	token, err := client.LoadToken(filepath.Join(n.dir, "token"))
	try.OK(t, err)
	id := n.library().Network().ID
	greet := func(hello wire.Hello) (net.Conn, string) {
		var conn net.Conn
		eventually(t, "the port has room", func() bool {
			conn, _, _, err = dialer.Dial(t.Context(), "wss://"+config.Web.Address+"/relay")
			return err == nil
		})
		t.Cleanup(func() { _ = conn.Close() })
		hello.Version, hello.Network = wire.ClientVersion, id
		try.OK(t, wsutil.WriteClientBinary(conn, codec.Encode(&hello)))
		frame, err := wsutil.ReadServerBinary(conn)
		try.OK(t, err)
		var replies wire.Replies
		try.OK(t, codec.Decode(frame, &replies))
		return conn, fmt.Sprintf("%T %[1]v", replies[0].Body)
	}

	for why, hello := range map[string]wire.Hello{
		"needs an access token":        {},
		"not issued by":                {Token: &format.Token{Rate: 1}},
		"must hold its operator's key": {Peer: &wire.Peer{NodeID: wire.NodeID{Operator: 1}}},
	} {
		if _, answer := greet(hello); !strings.Contains(answer, why) {
			t.Errorf("wanted %q, got %s", why, answer)
		}
	}
	_, welcome := n.greet(0, 0, "net/token")().(*wire.Welcome)
	equal(t, "welcome on the other port", welcome, true)
	first, answer := greet(wire.Hello{Token: &token})
	_, next := greet(wire.Hello{Token: &token})
	if !regexp.MustCompile(`(?s)Welcome.*serves 2 connections`).MatchString(answer + next) {
		t.Fatalf("wanted one place left, got %s and %s", answer, next)
	}
	try.OK(t, first.Close())
	eventually(t, "the freed place is given out", func() bool {
		_, answer := greet(wire.Hello{Token: &token})
		return strings.Contains(answer, "Welcome")
	})
}
