package node

import (
	"cmp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/store"
)

func TestSocketsAlwaysLeaveTheStoreItsFiles(t *testing.T) {
	for _, files := range []int{leastFiles, 1024, 20_000, 1 << 20} {
		for ports, web := range map[int]string{1: "", 2: ":443"} {
			room := Config{MaxConnections: DefaultMaxConnections, Web: web, Limits: Limits{Files: files}}.room()
			used := ports*(room.Clients+room.Handshakes) + 2*room.Peers + store.OpenFiles(files) + otherFiles(files)
			if used > files || min(room.Clients, room.Peers, room.Handshakes) < 8 {
				t.Errorf("with %d files and %d ports, the room is %+v, which takes %d", files, ports, room, used)
			}
		}
	}
}

func TestAStartNeedsFilesForEveryOperatorsLink(t *testing.T) {
	fit := func(operators, files int) error {
		network := &format.Network{Operators: make([]format.Operator, operators)}
		return Config{Network: network, Limits: Limits{Files: files}}.CheckLimits()
	}
	if err := cmp.Or(fit(5, leastFiles), fit(format.MaxOperators, 512), fit(format.MaxOperators, 0)); err != nil {
		t.Error(err)
	}
	err := fit(format.MaxOperators, leastFiles)
	if err == nil || !strings.Contains(err.Error(), "needs 512 open files") {
		t.Errorf("a node that must shut out operators got %v", err)
	}
}

func TestAStartNeedsMemoryForEveryLoop(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		cfg  Config
		fits bool
	}{
		{Config{OwnMemory: 128 * mib}, true},
		{Config{OwnMemory: 127 * mib}, false},
		{Config{Loops: 4, OwnMemory: 128 * mib}, true},
		{Config{Loops: 5, OwnMemory: 128 * mib}, false},
		{Config{Loops: 8, Limits: Limits{Memory: 256 * mib}}, true},
		{Config{Loops: 8, OwnMemory: 1024 * mib, Limits: Limits{Memory: 255 * mib}}, false},
	} {
		c.cfg.Data = t.TempDir()
		_, err := c.cfg.Check()
		if c.fits != (err == nil) || !c.fits && !strings.Contains(err.Error(), "MiB of memory") {
			t.Errorf("%d loops with %d of %d MiB got %v", c.cfg.Loops, c.cfg.OwnMemory/mib, c.cfg.Memory/mib, err)
		}
	}
}

func TestTheHeapKeepsWithinTheMemoryLimit(t *testing.T) {
	small := Limits{Memory: 150 << 20}
	if got := (Config{Limits: small}).heapCeiling() + store.CacheBytes(small.Memory); got > small.Memory {
		t.Errorf("150 MiB allow a heap and a cache of %d bytes", got)
	}
}
