package stored

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

const (
	format1   = "../../testdata/format1"
	format2   = "../../testdata/format2"
	format3   = "../../testdata/format3"
	operators = 5
)

// A record is what the stored network's users were told, in record.json.
type record struct {
	Notes    []note
	Balances map[string]uint64 // in USD, by key
	Height   uint64            // of the root in root.pem
}

// A note was sent or paid under its ID, which is its memo too. From and To name keys.
type note struct {
	ID, From, To     string
	NoteID           string
	Amount           uint64
	Direct, Consumed bool
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A world is a stored network's folder, and its nodes while they run.
type world struct {
	*testnet.Cluster
	record
	t      *testing.T
	dir    string
	client *client.Client

	amended *client.Account // once it has tellers
}

func (w *world) path(name string) string { return filepath.Join(w.dir, name) }

func (w *world) key(name string) client.Key {
	return try.Value(client.LoadKey(w.path("keys/" + name + ".key")))
}

func (w *world) account() *client.Account {
	if w.amended != nil {
		return w.amended
	}
	return try.Value(client.LoadAccount(w.path("treasury.toml")))
}

// addTellers is the upgrade's first step after the nodes.
func (w *world) addTellers() {
	keys, p := testnet.NewKeys(2), w.account().Propose()
	p.Roster.AddTellers(keys[0].Address(), keys[1].Address())
	approvals := []client.Approval{p.Sign(w.Network, w.key("fx")), p.Sign(w.Network, w.key("rates"))}
	w.amended = try.Value(w.client.Amend(w.t.Context(), w.key("fx"), p, approvals))
	w.RunTellers(w.t, w.amended, keys)
	w.client = w.connect()
}

func (w *world) place(c *node.Config) {
	operator := c.Network.OperatorOf(c.Key.Address())
	c.Data = w.path(fmt.Sprint("nodes/", operator))
	if operator == 0 {
		c.IndexBytes = 1 // so that its runs go to sheets
	}
}

// reopen starts the nodes as after a reboot: their write counters are gone.
func (w *world) reopen(quota uint64) {
	var keys []format.Key
	for i := range operators {
		keys = append(keys, w.key(fmt.Sprint("operator-", i)))
	}
	w.Cluster = testnet.Reopen(try.Value(client.LoadNetwork(w.path("network.toml"))).Name, keys, w.place, func(c *node.Config) { c.MailboxQuota = quota })
	w.client = w.connect()
}

func (w *world) connect(via ...int) *client.Client {
	c := try.Value(client.New(w.Network, try.Value(client.LoadToken(w.path("token"))), client.Options{Timeout: time.Minute, Via: via}))
	w.t.Cleanup(c.Close)
	return c
}

func (w *world) writer(name string, account *client.Account) *client.Writer {
	options := client.WriterOptions{State: w.path("state"), Account: account, Accept: client.AcceptAll}
	if account != nil {
		options.Recovery = client.GenerateKey().Address()
	}
	return try.Value(w.client.OpenWriter(w.t.Context(), w.key(name), options))
}

func (w *world) payment(n note) client.Payment {
	return client.Payment{To: w.key(n.To).Address(), Asset: "USD", Amount: n.Amount, Memo: []byte(n.ID)}
}

// send sends a direct note through its sender's outbox, and returns its id.
func (w *world) send(c *client.Client, n note) client.NoteID {
	outbox := try.Value(c.OpenOutbox(w.t.Context(), w.key(n.From), w.path("state")))
	defer func() { check(outbox.Close()) }()
	return try.Value(outbox.Send(w.t.Context(), n.ID, w.payment(n))).NoteID
}

func (w *world) deposit(id, to string, amount uint64) {
	n := note{ID: id, From: "bank", To: to, Amount: amount, Direct: true}
	n.NoteID = w.send(w.client, n).String()
	w.Notes = append(w.Notes, n)
}

func (w *world) pay(writer *client.Writer, n note) {
	p := w.payment(n)
	p.From = client.OwnBalance // where the bank's deposits are; a repeat names no source
	n.NoteID = try.Value(writer.Pay(w.t.Context(), n.ID, p)).NoteID.String()
	w.Notes = append(w.Notes, n)
	w.Balances[n.From] -= n.Amount
}

// receive consumes every note that was sent or paid to a key.
func (w *world) receive(writer *client.Writer, name string) {
	for i := range w.Notes {
		if n := &w.Notes[i]; n.To == name && !n.Consumed {
			n.Consumed = true
			w.Balances[name] += n.Amount
		}
	}
	w.eventually(name+"'s balance", func() bool {
		check(writer.Receive(w.t.Context()))
		return try.Value(w.client.Balance(w.t.Context(), w.key(name))).Balances.Of("USD").Equals64(w.Balances[name])
	})
}

// audit waits for a root that holds every partition's last transition.
func (w *world) audit(since *client.Root) (root *client.Root) {
	ctx := w.t.Context()
	w.eventually("the root", func() bool {
		root = try.Value(w.client.Audit(ctx, w.key("auditor"), w.account(), since, nil))
		var height uint64
		for _, partition := range w.account().Partitions {
			height += try.Value(w.client.Head(ctx, w.key("auditor"), partition)).Number
		}
		return root.Height() == height
	})
	return root
}

func (w *world) eventually(what string, holds func() bool) {
	w.t.Helper()
	try.Until(w.t, what, holds)
}

// copyOf returns a copy of a stored network, since opening one changes it.
func copyOf(t *testing.T, dir string) *world {
	w := &world{t: t, dir: t.TempDir()}
	check(os.CopyFS(w.dir, os.DirFS(dir)))
	check(json.Unmarshal(try.Value(os.ReadFile(w.path("record.json"))), &w.record))
	return w
}
