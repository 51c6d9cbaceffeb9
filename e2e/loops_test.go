package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

var everyLoops = flag.String("loops", "", "give this to 'dev up --loops' in the tests that name no count, such as 3,1,2")

// A loopedNetwork has nodes with several loops beside one that has a single one, and a note waiting in most shards.
type loopedNetwork struct {
	machines
	waiting map[string][]string // the notes' ids, by their recipient's key file
}

func newLoopedNetwork(t *testing.T, flags ...string) *loopedNetwork {
	n := &loopedNetwork{newMachines(t, append([]string{"--loops", "3,2,4,1,3", "--shards", "8", "--tellers", "0"}, flags...)...), map[string][]string{}}
	covered, network := map[any]bool{}, n.library().Network()
	for i := 0; len(covered) < network.Shards; i++ {
		key := filepath.Join(n.home, fmt.Sprint(i, ".key"))
		n.run("keygen", "--out", key).exits(0)
		if shard := network.ShardOf(try.Value(client.LoadKey(key)).Address()); !covered[shard] {
			covered[shard], n.waiting[key] = true, nil
		}
	}
	n.sendToEachShard()
	return n
}

func (n *loopedNetwork) sendToEachShard() {
	n.Helper()
	for key := range n.waiting {
		n.waiting[key] = append(n.waiting[key], n.transfer("send", n.wallet, key, 0))
	}
}

// hasEveryNote reads each mailbox through one operator.
func (n *loopedNetwork) hasEveryNote(operator int) {
	n.Helper()
	for key, ids := range n.waiting {
		sameNotes(n.T, n.inbox(key, "--via", fmt.Sprint(operator)), ids...)
	}
}

func (n *loopedNetwork) ready(operators ...int) {
	n.Helper()
	for _, operator := range operators {
		n.ask(operator, "ready", "--timeout", patience.String()).exits(0)
	}
}

func (n *loopedNetwork) configure(operator int, change func(*nodeconf.File)) {
	n.Helper()
	config := n.settings(operator)
	change(config)
	try.OK(n.T, config.Save(n.nodeConfig(operator, 0)))
}

func (n *loopedNetwork) metrics(operator int) string {
	_, text := request(n.T, http.MethodGet, "http://"+n.settings(operator).Admin.Address+"/metrics")
	return text
}

// loopFolder is a folder in a node's data folder.
func (n *loopedNetwork) loopFolder(operator int, name string) string {
	n.Helper()
	folder := filepath.Join(n.local.Node(operator, 0).DataDir(), name)
	try.Value(os.Stat(folder))
	return folder
}

func TestANodeWithSeveralLoopsShowsAsOne(t *testing.T) {
	n := newLoopedNetwork(t)
	n.ready(0, 1, 2, 3, 4)
	type operator struct {
		Nodes  int `json:"nodes"`
		Shards int `json:"current_shards"`
	}
	for _, got := range object[struct{ Operators []operator }](n.client("status").exits(0)).Operators {
		equal(t, "an operator", got, operator{1, 8})
	}
	eventually(t, "the status lists the mailboxes of all the loops", func() bool {
		return len(regexp.MustCompile(`(?m)^1 +\w+$`).FindAllString(n.ask(2, "status").stdout, -1)) == len(n.waiting)
	})
	metrics := n.metrics(2)
	for _, want := range []string{"ready 1", "shards_current 8", "shards_wanted 8", "shards_taking_notes 8", "operators_voting 5",
		"copy_lacking 0", "copy_check_age_seconds ", `turn_seconds_count{loop="3"} `, `loop_shards{loop="3"} 2`} {
		if !strings.Contains(metrics, "\nnoterelay_"+want) {
			t.Errorf("the metrics lack noterelay_%s:\n%s", want, metrics)
		}
	}
	n.ask(2, "retire").exits(1, "no other node")

	n.ask(2, "may-restart").exits(0)
	n.stop(3, 4)
	refusal := object[map[string]any](n.ask(2, "may-restart", "--json").exits(1))
	equal(t, "shards that would lose their majority", refusal["shards_without_majority"], any(8.0))
}

func TestALoopWhoseFolderIsLostOrOldVouchesForNothing(t *testing.T) {
	for name, c := range map[string]struct {
		folder string
		old    bool
	}{"the first is lost": {"store", false}, "the last is lost": {"loop-2", false}, "one is old": {"loop-1", true}} {
		t.Run(name, func(t *testing.T) {
			n := newLoopedNetwork(t)
			n.ready(0)
			n.stop(0)
			image := n.image(0)
			n.restart(0)
			n.ready(0)
			n.kill(1, 2)
			n.sendToEachShard()

			n.kill(0, 3, 4) // all that have those notes
			folder := n.loopFolder(0, c.folder)
			try.OK(t, os.RemoveAll(folder))
			if c.old {
				try.OK(t, os.Rename(filepath.Join(image, c.folder), folder))
			}
			n.restart(0, 1, 2)
			n.awaitWait(0, "Its disk is empty or old")
			n.awaitVoters(1, 2)
			n.ask(0, "ready", "--timeout", "0").exits(1, "catching up")

			n.restart(3, 4)
			n.ready(0, 1, 2)
			n.kill(3, 4)
			n.hasEveryNote(0)
			n.sendToEachShard()
		})
	}
}

func TestANodeKeepsItsDataWithMoreOrFewerLoops(t *testing.T) {
	n := newLoopedNetwork(t)
	for _, loops := range []uint8{1, 4, 2} {
		n.stop(3)
		n.stop(0)
		for _, operator := range []int{0, 3} {
			n.configure(operator, func(c *nodeconf.File) { c.Loops = loops })
		}
		n.restart(0, 3)
		n.sendToEachShard()
		for _, operator := range []int{0, 3} {
			eventually(t, "the loops share the shards out", func() bool {
				holders := regexp.MustCompile(fmt.Sprintf(`(?m)^noterelay_loop_shards\S+ %d$`, 8/loops))
				return len(holders.FindAllString(n.metrics(operator), -1)) == int(loops)
			})
		}
		n.ready(0, 3)
	}
	n.kill(1, 2)
	n.hasEveryNote(0)
}

func TestAWipedNodeCatchesUpWithFewerLoopsThanItHad(t *testing.T) {
	n := newLoopedNetwork(t)
	n.kill(2)
	try.OK(t, n.local.Node(2, 0).Wipe())
	n.configure(2, func(c *nodeconf.File) { c.Loops = 1 })
	n.boot(2)
	n.ready(2)
	n.kill(0, 1)
	n.sendToEachShard()
	n.hasEveryNote(2)
}

func TestCleanStopsAndDurableCountersCoverEveryLoop(t *testing.T) {
	n := newLoopedNetwork(t)
	n.stop(3, 4)
	n.sendToEachShard()
	for operator := range 3 {
		n.stop(operator)
		n.configure(operator, func(c *nodeconf.File) { c.DurableCounter = t.TempDir() })
	}
	n.boot(0, 1, 2)
	n.awaitVoters(0, 1, 2)
	n.sendToEachShard()

	n.kill(0, 1, 2)
	n.boot(0, 1, 2)
	n.awaitVoters(0, 1, 2)
	n.hasEveryNote(2)
	n.ask(2, "status").prints("in 8 shards", "together with its durable counter")
}

func TestARecoveryMergesEveryLoop(t *testing.T) {
	n := newLoopedNetwork(t)
	n.ready(0, 1, 2, 3, 4)
	n.kill(0, 1, 2)
	for operator := range 3 {
		try.OK(t, n.local.Node(operator, 0).Wipe())
	}
	n.configure(2, func(c *nodeconf.File) { c.Loops = 2 })
	n.boot(0, 1, 2)
	n.awaitWait(2, "more than may be lost at once")
	var recoveries []*process
	for operator := range 5 {
		recoveries = append(recoveries, n.start("node", "recover", "--config", n.nodeConfig(operator, 0), "--timeout", patience.String()))
	}
	for _, recovery := range recoveries {
		recovery.wait().exits(0).prints("All operators vote")
	}
	n.ready(0, 1, 2)
	n.kill(3, 4)
	n.hasEveryNote(2)
}

func TestARevocationAtANodeWithSeveralLoopsLastsWithoutItsFirst(t *testing.T) {
	n := newLoopedNetwork(t)
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--out", "lost.token").exits(0)
	n.run("token", "revoke", "--config", n.nodeConfig(0, 0), "--token", "lost.token").exits(0)
	n.markRecovery()
	n.kill(2)
	try.OK(t, os.RemoveAll(n.loopFolder(2, "store")))
	n.restart(2)
	n.ready(2)
	for operator := range 5 {
		if reply := n.greet(operator, 0, "lost.token")(); !isRevoked(reply) {
			t.Errorf("operator %d answers the revoked token with %v", operator, reply)
		}
	}
}

func TestANodeWithSeveralLoopsRetiresAsAWhole(t *testing.T) {
	n := newLoopedNetwork(t, "--nodes-per-operator", "2")
	config := n.nodeConfig(1, 0) // which has four loops, and its sibling one
	n.run("node", "retire", "--config", config).exits(0)
	n.killNode(1, 0)
	n.failsToStart(config).exits(2, "has retired")
	n.run("node", "ready", "--config", n.nodeConfig(1, 1), "--timeout", patience.String()).exits(0)
	n.kill(3, 4)
	n.sendToEachShard()
	n.hasEveryNote(1)
}

// The silent node had three loops, and its stand-in has one.
func TestAStandInAnswersForAllTheLoopsOfASilentNode(t *testing.T) {
	n := newLoopedNetwork(t, "--nodes-per-operator", "2")
	n.ready(0, 1, 2, 3, 4)
	n.kill(0, 1, 2, 3, 4)
	try.OK(t, n.local.Node(0, 0).Wipe())
	n.configure(0, func(c *nodeconf.File) { c.Loops = 1 })
	n.boot(0, 1, 2, 3, 4)
	n.ready(0, 1, 2, 3, 4)
	n.kill(3, 4)
	n.hasEveryNote(0)
}
