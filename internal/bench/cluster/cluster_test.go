package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheArchiveIsMeasuredApart(t *testing.T) {
	m := &member{Node: devnet.Node{Dir: t.TempDir()}}
	archive := filepath.Join(m.DataDir(), node.ArchiveFolder)
	try.OK(t, os.MkdirAll(archive, 0o700))
	try.OK(t, os.WriteFile(filepath.Join(archive, "pack"), make([]byte, 3<<20), 0o600))
	try.OK(t, os.WriteFile(filepath.Join(m.DataDir(), "log"), make([]byte, 1<<20), 0o600))
	var disks meter
	disks.sampleDisks([]*member{m})
	if used := disks.usage; used.LargestDisk>>20 != 1 || used.PeakDisk>>20 != 1 || used.Archive>>20 != 3 {
		t.Errorf("got %+v", used)
	}
}

func TestOnlyTheHiddenCommandShiftsTheClock(t *testing.T) {
	for shift, want := range map[time.Duration]string{0: "node run --config node.toml", time.Hour: "bench-node --config node.toml --clock-shift 1h0m0s"} {
		c := &Cluster{workload: new(workload.Workload), shift: shift}
		if got := strings.Join(c.command(devnet.Node{}).Args[1:], " "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
