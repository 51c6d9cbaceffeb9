package node

import (
	"testing"

	"noterelay.example/noterelay/internal/node/heap"
)

func TestTheResidentHeapFitsItsBudgetAtAnySetting(t *testing.T) {
	for mib := int64(128); mib <= 4096; mib++ {
		var cfg Config
		cfg.OwnMemory = mib << 20
		if size, most := cfg.heapSize(), heap.SizeWithin(cfg.heapBudget()); size > most {
			t.Fatalf("with %d MiB, the heap has %d, and its budget allows %d", mib, size>>20, most>>20)
		}
	}
}

func TestTheDefaultMemoryGrowsWithTheLoopsWithinAQuarterOfTheLimit(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		cfg  Config
		want int64
	}{
		{Config{Loops: 1, Limits: Limits{Memory: 64 * gib}}, gib},
		{Config{Loops: 2, Limits: Limits{Memory: 64 * gib}}, 2 * gib},
		{Config{Loops: 6, Limits: Limits{Memory: 64 * gib}}, 12 * gib},
		{Config{Loops: 6, Limits: Limits{Memory: 8 * gib}}, 2 * gib},
		{Config{Loops: 6, Limits: Limits{Memory: 2 * gib}}, gib},
		{Config{Loops: 6, Limits: Limits{Memory: gib / 2}}, gib / 2},
		{Config{Loops: 6, SharesMachine: true}, gib},
		{Config{Loops: 6, OwnMemory: gib / 4}, gib / 4},
	} {
		if got := c.cfg.ownMemory(); got != c.want {
			t.Errorf("%d loops within %d MiB take %d MiB, want %d", c.cfg.Loops, c.cfg.Memory>>20, got>>20, c.want>>20)
		}
	}
}
