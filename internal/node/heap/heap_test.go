package heap

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"testing"
	"time"
)

const mib = 1 << 20

func TestAHeapGrowsToItsSizeAndPastItOnlyWhenMostIsLive(t *testing.T) {
	for live, want := range map[int64]int64{0: 14900, 100 * mib: 500, 400 * mib: 50, 900 * mib: 50} {
		if got := growth(600*mib, live); got != want {
			t.Errorf("with %d MiB live the heap may grow by %d%%, want %d%%", live/mib, got, want)
		}
	}
}

func TestGoKeepsToItsBudgetUnlessWhatIsLiveNeedsMore(t *testing.T) {
	plan := Plan{Size: 768, Budget: 888, Ceiling: 2000}
	for _, c := range []struct {
		name       string
		now        usage
		last, want int64
	}{
		{"at the start", usage{live: 4, beside: 20, held: 30}, 0, 888},
		{"with many gaps", usage{live: 300, beside: 200, held: 860}, 888, 888},
		{"holding a little too much", usage{live: 300, beside: 50, held: 890}, 888, 888},
		{"in an overload", usage{live: 800, beside: 50, held: 888}, 888, 1344},
		{"in a worse one", usage{live: 1500, beside: 50, held: 1600}, 1632, 2000},
		{"just after it", usage{live: 300, beside: 50, held: 1340}, 1344, 1344},
		{"while handing back", usage{live: 300, beside: 50, held: 1000}, 1344, 1008},
		{"having handed back", usage{live: 300, beside: 50, held: 850}, 912, 888},
	} {
		if got := plan.limit(c.now, c.last); got != c.want {
			t.Errorf("%s, the limit is %d, want %d", c.name, got, c.want)
		}
	}
}

func residentMiB(t *testing.T) int {
	var size, pages int
	text, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(text), &size, &pages)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pages * os.Getpagesize() / mib
}

var garbage []byte

func TestAKeptHeapIsResidentBeforeItIsUsedAndIsUsedAgain(t *testing.T) {
	const size = 128
	// The loop below fills the heap in 10 ms, and Go lets it run on while a collection waits for a core. So they share one.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	idle := residentMiB(t)
	go Keep(t.Context(), Plan{Size: size * mib, Budget: size * mib * 7 / 6, Ceiling: math.MaxInt64}, Turn{Operators: 5})
	for deadline := time.Now().Add(5 * time.Minute); residentMiB(t) < idle+size; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the process holds %d MiB, and held %d", residentMiB(t), idle)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 4 * size * mib / (16 << 10) {
		garbage = make([]byte, 16<<10)
		runtime.Gosched()
	}
	runtime.ReadMemStats(&after)
	if cycles, held := after.NumGC-before.NumGC, after.HeapSys/mib; cycles < 2 || cycles > 8 || held > 2*size {
		t.Errorf("four heaps of garbage took %d collections, in %d MiB", cycles, held)
	}

	garbage = make([]byte, size*mib/4)
	runtime.GC()
	if goal := read("/gc/heap/goal:bytes") / mib; goal > 2*size {
		t.Errorf("just after more of it became live, the heap may grow to %d MiB", goal)
	}
}
