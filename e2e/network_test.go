package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The JSON of the commands, spelt out again so that a renamed field fails a test.
type (
	outcome struct {
		Outcome string `json:"outcome"`
		NoteID  string `json:"note_id"`
	}
	note struct {
		NoteID string `json:"note_id"`
		Amount string `json:"amount"`
		Asset  string `json:"asset"`
		Memo   string `json:"memo"`
		From   string `json:"from"`
	}
	balance struct {
		Number   uint64            `json:"number"`
		Balances map[string]string `json:"balances"`
	}
	root struct {
		Height uint64 `json:"height"`
		Root   string `json:"root"`
		Leaves []struct {
			Partition string `json:"partition"`
			Number    uint64 `json:"number"`
			Hash      string `json:"hash"`
			SubRoot   string `json:"sub_root"`
		} `json:"leaves"`
	}
	audit struct {
		OK     bool   `json:"ok"`
		Height uint64 `json:"height"`
	}
	status struct {
		Majority  bool `json:"majority"`
		Operators []struct {
			Operator int  `json:"operator"`
			Voting   bool `json:"voting"`
		} `json:"operators"`
	}
	listing struct {
		Operator int    `json:"operator"`
		Node     int    `json:"node"`
		PID      int    `json:"pid"`
		DataDir  string `json:"data_dir"`
	}
)

// A network is a user with five operators, three desks, two running tellers and a wallet.
type network struct {
	*user
	dir    string
	wallet string // a key file
}

func newNetwork(t *testing.T) *network {
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), filepath.Join(u.home, "wallet.key")}
	n.run("keygen", "--out", n.wallet).exits(0)
	n.up("--desks", "3", "--tellers", "2")
	return n
}

func (n *network) up(flags ...string) {
	n.Helper()
	n.Cleanup(func() {
		n.logNodesIfFailed()
		n.down()
	})
	if *everyLoops != "" && !slices.Contains(flags, "--loops") {
		flags = append(flags, "--loops", *everyLoops)
	}
	n.run(append([]string{"dev", "up", "--dir", n.dir}, flags...)...).exits(0)
}

func (n *network) down() { n.run("dev", "down", "--dir", n.dir).exits(0) }

func (n *network) logNodesIfFailed() {
	if !n.Failed() {
		return
	}
	logs, _ := filepath.Glob(filepath.Join(n.dir, "operators", "*", "*", "node.log"))
	for _, path := range append(logs, filepath.Join(n.tellers(), "host.log")) {
		text, _ := os.ReadFile(path)
		n.Logf("%s ends with:\n%s", path, text[max(0, len(text)-2000):])
	}
}

func (n *network) nodes() (nodes []listing) {
	n.Helper()
	text, err := os.ReadFile(filepath.Join(n.dir, "nodes.json"))
	try.OK(n.T, err)
	try.OK(n.T, json.Unmarshal(text, &nodes))
	return nodes
}

// pids returns what nodes.json lists for these operators.
func (n *network) pids(operators ...int) (pids []int) {
	n.Helper()
	for _, node := range n.nodes() {
		if slices.Contains(operators, node.Operator) {
			pids = append(pids, node.PID)
		}
	}
	return pids
}

// deliver returns once SIGKILL has ended the processes, or SIGSTOP has frozen them.
func deliver(t *testing.T, signal syscall.Signal, pids ...int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	try.OK(t, devnet.Deliver(ctx, signal, pids...))
}

// signal delivers to all nodes of these operators.
func (n *network) signal(signal syscall.Signal, operators ...int) {
	n.Helper()
	deliver(n.T, signal, n.pids(operators...)...)
}

func (n *network) signalNode(signal syscall.Signal, operator, index int) {
	n.Helper()
	deliver(n.T, signal, n.pids(operator)[index])
}

func (n *network) kill(operators ...int) {
	n.Helper()
	n.signal(syscall.SIGKILL, operators...)
}

func (n *network) killNode(operator, index int) {
	n.Helper()
	n.signalNode(syscall.SIGKILL, operator, index)
}

// restart returns once the operators listen. They may not vote yet.
func (n *network) restart(operators ...int) {
	n.Helper()
	for _, operator := range operators {
		n.run("dev", "start", "--dir", n.dir, "--operator", strconv.Itoa(operator)).exits(0)
	}
	for _, operator := range operators {
		awaitListener(n.T, n.settings(operator).Web.Address) // the last port that a node opens
	}
}

func awaitListener(t *testing.T, address string) {
	t.Helper()
	eventually(t, "a node listens at "+address, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

// awaitVoters waits until status shows just these operators as voting.
func (n *network) awaitVoters(want ...int) {
	n.Helper()
	eventually(n.T, fmt.Sprint("the voters are ", want), func() bool { return n.hasVoters(want...) })
}

func (n *network) hasVoters(want ...int) bool {
	n.Helper()
	got := object[status](n.client("status", "--timeout", "2s"))
	var voters []int
	for _, operator := range got.Operators {
		if operator.Voting {
			voters = append(voters, operator.Operator)
		}
	}
	return slices.Equal(voters, want) && got.Majority == (len(want) >= 3)
}

// startClient starts a client command with --json, and a timeout that a slow machine will not reach.
func (n *network) startClient(command string, flags ...string) *process {
	n.Helper()
	return n.start(append([]string{command, "--json", "--timeout", patience.String(),
		"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token")}, flags...)...)
}

func (n *network) client(command string, flags ...string) result {
	n.Helper()
	return n.startClient(command, flags...).wait()
}

func (n *network) desk(i int) string { return filepath.Join(n.dir, "desks", strconv.Itoa(i)+".key") }

// tellers is the folder of the tellers' keys.
func (n *network) tellers() string { return filepath.Join(n.dir, "tellers") }

func (n *network) tellerKeys() []string {
	return try.Value(filepath.Glob(filepath.Join(n.tellers(), "*.key")))
}

// bankKey is the key of the bank that the treasury names.
func (n *network) bankKey() string { return filepath.Join(n.dir, "bank.key") }

func (n *network) devnet() *devnet.Net {
	return try.Value(devnet.Open(n.dir, devnet.Options{Program: program, Detached: true}))
}

// killTellers returns once the tellers' host has died of SIGKILL.
func (n *network) killTellers() { try.OK(n.T, n.devnet().Kill(n.Context(), n.devnet().TellerHost())) }

func (n *network) startTellers() { try.OK(n.T, n.devnet().StartTellers(n.Context())) }

// awaitBalance waits until a wallet's home has told it of this balance.
func (n *network) awaitBalance(key string, want uint64, flags ...string) {
	n.Helper()
	eventually(n.T, fmt.Sprint(filepath.Base(key), " holds ", want), func() bool {
		got, _ := n.balance(key, flags...)
		return got == want
	})
}

func (n *network) address(key string) string {
	n.Helper()
	return object[map[string]string](n.run("address", "--json", "--key", key).exits(0))["address"]
}

// startTransfer starts a send or a pay of US dollars between two keys.
func (n *network) startTransfer(command, from, to string, amount uint64, flags ...string) *process {
	n.Helper()
	if command == "pay" && !strings.Contains(from, "desks") && n.sourceOf(from) != "" {
		flags = orDefaults(flags, "--from", n.sourceOf(from))
	}
	return n.startClient(command, orDefaults(flags, "--key", from, "--to", n.address(to), "--amount", fmt.Sprint(amount), "--asset", "USD")...)
}

// transfer runs a send or a pay that must be saved, and returns the note's id.
func (n *network) transfer(command, from, to string, amount uint64, flags ...string) string {
	n.Helper()
	got := object[outcome](n.startTransfer(command, from, to, amount, flags...).wait().exits(0))
	equal(n.T, "outcome", got.Outcome, "saved")
	equal(n.T, "length of the note id", len(got.NoteID), 64)
	return got.NoteID
}

// fund gives a key a balance.
func (n *network) fund(key string, amount uint64) {
	n.Helper()
	if !strings.Contains(key, "desks") {
		path := key
		if !filepath.IsAbs(path) {
			path = filepath.Join(n.home, key)
		}
		try.OK(n.T, os.WriteFile(path, []byte(readText(n.T, path)+"\n# credit-from: "+n.address(n.wallet)+"\n"), 0o600))
		n.paysFromOwn(key)
	}
	n.receive(key, n.transfer("send", n.wallet, key, amount))
}

func (n *network) inbox(key string, flags ...string) []note {
	n.Helper()
	return objects[note](n.T, n.client("inbox", append(flags, "--key", key)...).exits(0).stdout)
}

// receive waits until the notes with these ids wait, and checks that it then consumes them and no others.
func (n *network) receive(key string, ids ...string) []note {
	n.Helper()
	eventually(n.T, "the notes arrive", func() bool { return len(n.inbox(key)) >= len(ids) })
	notes := objects[note](n.T, n.client("receive", "--key", key).exits(0).stdout)
	sameNotes(n.T, notes, ids...)
	return notes
}

func sameNotes(t *testing.T, notes []note, want ...string) {
	t.Helper()
	var got []string
	for _, note := range notes {
		got = append(got, note.NoteID)
	}
	equal(t, "notes", fmt.Sprint(slices.Sorted(slices.Values(got))), fmt.Sprint(slices.Sorted(slices.Values(want))))
}

func (n *network) balance(key string, flags ...string) (dollars, number uint64) {
	n.Helper()
	got := object[balance](n.client("balance", append(flags, "--key", key)...).exits(0))
	if text, ok := got.Balances["USD"]; ok {
		var err error
		dollars, err = strconv.ParseUint(text, 10, 64)
		try.OK(n.T, err)
	}
	return dollars, got.Number
}

func (n *network) holds(key string, want uint64, flags ...string) {
	n.Helper()
	got, _ := n.balance(key, flags...)
	equal(n.T, "balance of "+filepath.Base(key), got, want)
}

func (n *network) account(command string, flags ...string) result {
	n.Helper()
	return n.client(command, orDefaults(flags, "--account", filepath.Join(n.dir, "treasury.toml"), "--key", n.desk(0))...)
}

// settle waits for a root that covers all that the desks and tellers have committed, and audits it.
func (n *network) settle() root {
	n.Helper()
	var committed uint64
	var latest root
	var audited audit
	eventually(n.T, "a root covers every commit", func() bool {
		latest = object[root](n.account("root").exits(0))
		if latest.Height == 0 {
			return false
		}
		audited = object[audit](n.account("audit").exits(0))
		committed = 0 // after both, since the tellers go on
		for _, key := range append(n.tellerKeys(), n.desk(0), n.desk(1), n.desk(2)) {
			_, number := n.balance(key)
			committed += number
		}
		return latest.Height >= committed
	})
	equal(n.T, "root height", latest.Height, committed)
	equal(n.T, "audit", audited, audit{true, committed})
	return latest
}
