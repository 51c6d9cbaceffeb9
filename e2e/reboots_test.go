package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

// machines is a network whose nodes are stopped, rebooted and imaged as machines are.
type machines struct {
	*network
	local *devnet.Net
}

func newMachines(t *testing.T, flags ...string) machines {
	u := newUser(t)
	n := &network{u, filepath.Join(u.home, "net"), filepath.Join(u.home, "wallet.key")}
	n.run("keygen", "--out", n.wallet).exits(0)
	n.up(append(flags, "--desks", "1")...)
	local, err := devnet.Open(n.dir, devnet.Options{})
	try.OK(t, err)
	return machines{n, local}
}

// stop sends SIGTERM to these operators at once, and waits until they are gone.
func (m machines) stop(operators ...int) {
	m.Helper()
	try.OK(m.T, m.local.Stop(m.Context(), m.local.Operators(operators...)...))
}

// boot starts operators that are down, without their write counters.
func (m machines) boot(operators ...int) {
	m.Helper()
	m.reboot(operators...)
	m.restart(operators...)
}

func (m machines) image(operator int) string {
	m.Helper()
	image := filepath.Join(m.TempDir(), "image")
	try.OK(m.T, m.local.Node(operator, 0).CopyData(image))
	return image
}

func (m machines) ask(operator int, command string, flags ...string) result {
	return m.run(append([]string{"node", command, "--config", m.local.Node(operator, 0).ConfigFile()}, flags...)...)
}

// awaitWait waits until a node's status and its log both say something of its wait.
func (m machines) awaitWait(operator int, says string) {
	m.Helper()
	log := filepath.Join(filepath.Dir(m.local.Node(operator, 0).ConfigFile()), "node.log")
	eventually(m.T, "the status and the log say: "+says, func() bool {
		return strings.Contains(m.ask(operator, "status").stdout, says) && strings.Contains(readText(m.T, log), says)
	})
}

func (m machines) pay() string {
	m.Helper()
	return m.transfer("send", m.wallet, m.desk(0), 1)
}

func TestWritesResumeAfterCleanReboots(t *testing.T) {
	for name, c := range map[string]struct {
		down  []int
		stops [][]int // in this order; those in one list at once
		back  []int
	}{
		"one down and two at once":      {[]int{4}, [][]int{{0, 1}}, []int{0, 1}},
		"two down and one":              {[]int{3, 4}, [][]int{{0}}, []int{0}},
		"one down and the rest at once": {[]int{4}, [][]int{{0, 1, 2, 3}}, []int{0, 1, 2, 3}},
		"two down and the rest in turn": {[]int{3, 4}, [][]int{{0}, {1}, {2}}, []int{0, 1, 2}},
		"all at once":                   {nil, [][]int{{0, 1, 2, 3, 4}}, []int{0, 1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachines(t)
			m.stop(c.down...)
			before := m.pay()
			for _, together := range c.stops {
				m.stop(together...)
			}
			began := time.Now()
			m.boot(c.back...)
			after := m.pay()
			t.Logf("a note was saved %v after the first start", time.Since(began).Round(time.Millisecond))
			m.receive(m.desk(0), before, after)
		})
	}
}

// resumeAfter runs a scene in which operators stop together and all but some start again, and waits until those vote.
// Together means within 0.3 s. If a busy machine has held one up for longer, which a node's wait tells, it repeats the scene.
func (m machines) resumeAfter(scene func(), down []int, signOfALateStop string) {
	m.Helper()
	all := []int{0, 1, 2, 3, 4}
	back := slices.DeleteFunc(slices.Clone(all), func(operator int) bool { return slices.Contains(down, operator) })
	tells := func(operator int) bool { return strings.Contains(m.ask(operator, "status").stdout, signOfALateStop) }
	eventually(m.T, "the operators stop together", func() (resumed bool) {
		scene()
		eventually(m.T, fmt.Sprint("the voters are ", back), func() bool {
			resumed = m.hasVoters(back...)
			return resumed || slices.ContainsFunc(back, tells)
		})
		if !resumed {
			m.Log("one stopped late")
			m.restart(down...)
			m.awaitVoters(all...)
		}
		return resumed
	})
}

func TestAnyFourRebootAfterOneAndThenTheRestStop(t *testing.T) {
	m := newMachines(t)
	before := m.pay()
	m.resumeAfter(func() {
		m.stop(4)
		m.stop(0, 1, 2, 3)
		m.boot(1, 2, 3, 4)
	}, []int{0}, "It stopped cleanly, and 2 of")
	m.receive(m.desk(0), before, m.pay())
}

func TestAnyThreeRestartAfterAllStopAndTheirImagesVouchForNothing(t *testing.T) {
	m := newMachines(t)
	before := m.pay()
	var images map[int]string
	m.resumeAfter(func() {
		m.stop(0, 1, 2, 3, 4)
		images = map[int]string{0: m.image(0), 2: m.image(2)}
		m.restart(0, 2, 4)
	}, []int{1, 3}, "It stopped cleanly")
	after := m.pay()

	m.kill(0, 2, 4) // all that have the second note
	for operator, image := range images {
		try.OK(t, m.local.Node(operator, 0).Rollback(image))
	}
	m.boot(0, 2)
	m.restart(1, 3)
	m.awaitWait(0, "This node waits for operator 4 (")
	m.awaitVoters(1, 3)
	m.client("inbox", "--key", m.desk(0), "--timeout", "3s").exits(3) // and not a mailbox without it

	m.restart(4)
	m.awaitVoters(0, 1, 2, 3, 4)
	m.receive(m.desk(0), before, after)
}

func TestOperatorsOfTwoNodesResumeAfterCleanReboots(t *testing.T) {
	m := newMachines(t, "--nodes-per-operator", "2")
	m.stop(3, 4)
	before := m.pay()
	m.stop(0, 1, 2)
	m.boot(0, 1, 2)
	m.awaitVoters(0, 1, 2)
	m.receive(m.desk(0), before, m.pay())
}

func TestAReplayedImageOfAStoppedMachineVouchesForNothing(t *testing.T) {
	m := newMachines(t)
	m.kill(3, 4)
	m.stop(0)
	image := m.image(0)
	m.boot(0)
	m.awaitVoters(0, 1, 2)
	m.restart(3, 4)
	m.kill(1, 2)
	note := m.pay()

	m.kill(0, 3, 4) // all that have the note
	m.restart(1, 2)
	try.OK(t, m.local.Node(0, 0).Rollback(image))
	m.boot(0)
	m.awaitWait(0, "Its disk is empty or old")
	m.awaitVoters(1, 2)
	m.client("inbox", "--key", m.desk(0), "--timeout", "3s").exits(3) // and not an empty mailbox

	m.restart(3)
	m.awaitVoters(0, 1, 2, 3)
	m.receive(m.desk(0), note)
}

func TestANodeSaysWhetherItMayRestartAndForWhomItWaits(t *testing.T) {
	m := newMachines(t)
	status := func() result {
		return m.run("status", "--timeout", "2s", "--network", m.local.NetworkFile(), "--token", m.local.TokenFile())
	}
	m.stop(4)
	m.ask(0, "may-restart").exits(0)
	m.stop(3)
	eventually(t, "it may not restart", func() bool { return strings.Contains(m.ask(0, "may-restart").stdout, "NOT safe") })
	m.ask(0, "may-restart").exits(1, "no majority")
	status().exits(0)

	m.stop(0, 1)
	m.boot(0)
	m.awaitWait(0, "This node waits for operator 1 (")
	status().exits(3, "no majority")
	m.ask(0, "status").exits(3, "no majority")
	waiting := object[struct{ Waiting struct{ Operators []int } }](m.ask(0, "status", "--json").exits(0)).Waiting
	equal(t, "the operators that it waits for", fmt.Sprint(waiting.Operators), "[1]")
	m.boot(1)
	m.pay()
}

func TestADurableCounterOutlastsAPowerCutAndRevealsARestore(t *testing.T) {
	m := newMachines(t)
	m.stop(0, 1, 2, 3, 4)
	for _, node := range m.local.Nodes() {
		config, err := nodeconf.Load(node.ConfigFile())
		try.OK(t, err)
		config.DurableCounter = t.TempDir()
		try.OK(t, config.Save(node.ConfigFile()))
	}
	m.boot(0, 1, 2, 3, 4)
	m.awaitVoters(0, 1, 2, 3, 4)
	before := m.pay()

	m.kill(0, 1, 2, 3, 4)
	image := m.image(0)
	m.boot(0, 1, 2)
	m.receive(m.desk(0), before, m.pay())
	m.ask(0, "status").prints("together with its durable counter")

	m.kill(0, 1, 2)
	try.OK(t, m.local.Node(0, 0).Rollback(image))
	m.boot(0, 3, 4)
	m.awaitWait(0, "Its disk is empty or old")
	m.awaitVoters(3, 4)
	m.run("status", "--json", "--network", m.networkFile(), "--token", "net/token").prints(`"majority_resumes_after_power_cut":false`)
}
