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
