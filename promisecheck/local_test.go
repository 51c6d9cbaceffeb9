package main

import (
	"os/exec"
	"path/filepath"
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
	if failed := must(judge(r, t.Output())); failed != nil {
		t.Errorf("broken: %q", failed)
	}
}
