package memory

import (
	"runtime/debug"
	"testing"
)

func TestTheHeapGetsAPartOfTheLimit(t *testing.T) {
	const limit = 128 << 20 // as GOMEMLIMIT would set it
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	for range 2 {
		BoundHeap()
		if heap := debug.SetMemoryLimit(-1); heap != 96<<20 || Limit() != limit {
			t.Fatalf("the heap may take %d MiB of %d", heap>>20, Limit()>>20)
		}
	}
}
