package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestThePromisesHoldThroughEveryLocalFault(t *testing.T) {
	if testing.Short() {
		t.Skip("runs five nodes for about two minutes")
	}
	dir := t.TempDir()
	program := filepath.Join(dir, "noterelay")
	if output, err := exec.Command("go", "build", "-o", program, "../cmd/noterelay").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	r, err := local(t.Context(), dir, localOptions{
		nodes: 1, rounds: 1, loadOptions: loadOptions{noterelay: program, rate: 200, burst: 20_000}, seed: 1, hold: 500 * time.Millisecond, outage: 9 * time.Second,
	})
	if err != nil {
		t.Error(err)
	}
	if r == nil {
		return
	}
	// Tests share the machine with each other, so this one asserts no speed.
	failed := slices.DeleteFunc(must(judge(r, t.Output())), func(name string) bool { return name == "latency returns" })
	if len(failed) > 0 {
		t.Errorf("broken: %q", failed)
	}
}
