package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

const smallChurn = `{
	"name": "small-churn", "seed": 5, "duration_s": 12, "nodes_per_operator": 3, "desks": 6, "wallets": 500,
	"rate": [{"at_s": 0, "notes_per_s": 100}], "mix": {"wallet_to_desk": 0.75, "desk_to_wallet": 0.2, "desk_to_desk": 0.05},
	"connections": 5, "polls_per_s": 10, "duplicate_share": 0.05, "wallet_collect_share": 0.05,
	"events": [
		{"at_s": 1, "do": "churn", "nodes_per_s": 1, "for_s": 9},
		{"at_s": 3, "do": "wipe", "operator": 0, "node": 1, "for_s": 1},
		{"at_s": 7, "do": "kill", "operator": 4, "for_s": 2}
	]
}`

func TestChurnLosesNothing(t *testing.T) {
	u := newUser(t)
	try.OK(t, os.WriteFile(filepath.Join(u.home, "churn.json"), []byte(smallChurn), 0o600))
	got := object[struct {
		Offered, Acked int
		Violations     *int
		Unsupported    []string
	}](u.run("bench", "churn.json").exits(0))
	equal(t, "violations", *got.Violations, 0)
	equal(t, "unsupported keys", len(got.Unsupported), 0)
	equal(t, "acknowledged notes", got.Acked, max(got.Offered, 1))
}

// A frozen node wakes up still current in shards that have long been another's.
func TestAPausedNodeThatWasReplacedIsHarmless(t *testing.T) {
	try.Long(t)
	const shards = 16
	t.Parallel()
	ctx := t.Context()
	net, err := devnet.Create(ctx, t.TempDir(), devnet.Shape{Operators: 5, NodesPerOperator: 2, Desks: 1, Shards: shards, Disposable: true}, devnet.Options{Program: program})
	try.OK(t, err)
	defer func() { try.OK(t, net.Close()) }()
	stays, paused := net.Node(0, 0), net.Node(0, 1)
	config, err := nodeconf.Load(stays.ConfigFile())
	try.OK(t, err)
	config.GraceSeconds = 1
	try.OK(t, config.Save(stays.ConfigFile()))
	try.OK(t, net.Up(ctx))

	connect := func(via ...int) *client.Client {
		c, err := net.Client(client.Options{Timeout: patience, Via: via})
		try.OK(t, err)
		t.Cleanup(c.Close)
		return c
	}
	anyone, mailboxes := connect(1, 2), map[int]client.Key{}
	for len(mailboxes) < shards {
		key := client.GenerateKey()
		mailboxes[int(anyone.Network().ShardOf(key.Address()))] = key
	}
	send := func(c *client.Client) {
		for _, key := range mailboxes {
			try.OK(t, c.SendNotes(ctx, client.Opaque(c.Network(), key.Address(), []byte(client.GenerateKey().Address().String())))[0].Err)
		}
	}
	operatorKey, err := files.ReadKey(net.OperatorKeyFile(0))
	try.OK(t, err)
	control := admin.Client{Address: config.Admin.Address, Secret: admin.Secret(anyone.Network(), operatorKey, 0)}
	holdsAll := func() bool {
		holding, err := control.Holding(ctx)
		return err == nil && holding.Shards == shards
	}

	send(anyone)
	try.OK(t, net.Pause(ctx, paused))
	eventually(t, "the sibling has taken over", func() bool { return holdsAll() && control.Ready(ctx) == nil })
	send(anyone)
	try.OK(t, net.Kill(ctx, net.Operators(3, 4)...)) // from here on, nothing works without operator 0
	try.OK(t, net.Signal(syscall.SIGCONT, paused))
	own := connect(0)
	send(own)
	eventually(t, "the paused node has its share again", func() bool { return !holdsAll() })
	send(own)
	for _, key := range mailboxes {
		count := 0
		for _, err := range own.Inbox(ctx, key) {
			try.OK(t, err)
			count++
		}
		equal(t, "waiting notes", count, 4)
	}
}
