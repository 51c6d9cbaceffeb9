package main

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

var timed = flag.Bool("timed", false, "hold every stall to 10 s, which takes a machine with cores to spare")

var long = flag.Bool("long", false, "also run the fault that moves every shard twice")

func TestThePromisesHoldThroughEveryLocalFault(t *testing.T) {
	checkLocally(t, localOptions{nodes: 1, loadOptions: loadOptions{burst: 20_000}})
}

func TestThePromisesHoldThroughALongOutageAndRecoveriesWithTwoNodesEach(t *testing.T) {
	checkLocally(t, localOptions{nodes: 2, only: []string{"outlast the grace", "recover with nodes down", "spoil three"}})
}

func TestNothingIsLostWhenDisksAreGivenUpAsSoonAsNodesAreReady(t *testing.T) {
	if !*long {
		t.Skip("it takes five minutes; run it with -long")
	}
	checkLocally(t, localOptions{nodes: 2, only: []string{"give up disks"}})
}

func TestThePromisesHoldThroughGateways(t *testing.T) {
	checkLocally(t, localOptions{nodes: 1, gateways: 1, only: []string{"kill", "pause", "replace an operator", "lose gateways", "pause gateways"}})
}

func TestThePromisesHoldWithSeveralLoopsBesideOtherCounts(t *testing.T) {
	checkLocally(t, localOptions{nodes: 1, loops: "3,2,1", only: []string{"kill", "pause", "wipe", "reboot cleanly", "replay an image",
		"lose one loop's folder", "one old loop", "other counts of loops", "durable counters, and a recovery", "lose the archives in turn"}})
}

// logWarnings shows each node's latest, and its last line, since its folder goes with the test.
func logWarnings(t *testing.T, dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "net/operators/*/node-*/node.log"))) {
		lines := slices.Collect(strings.Lines(string(must(os.ReadFile(path)))))
		last := lines[len(lines)-1]
		lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, `"INFO"`) })
		t.Logf("%s:\n%s%s", strings.TrimPrefix(path, dir), strings.Join(lines[max(len(lines)-3, 0):], ""), last)
	}
}

func checkLocally(t *testing.T, o localOptions) {
	try.Long(t)
	dir := t.TempDir()
	program := filepath.Join(dir, "noterelay")
	if output, err := exec.Command("go", "build", "-o", program, "../cmd/noterelay").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	o.noterelay, o.rate, o.rounds, o.seed, o.hold, o.outage = program, 200, 1, 1, 500*time.Millisecond, 9*time.Second
	o.untimed = !*timed
	defer func() {
		if t.Failed() {
			logWarnings(t, dir)
		}
	}()
	r, err := local(t.Context(), dir, o)
	if err != nil {
		t.Error(err)
	}
	if r == nil {
		return
	}
	if failed := must(judge(r, t.Output())); failed != nil {
		t.Errorf("broken: %q", failed)
	}
}
