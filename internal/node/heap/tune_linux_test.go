package heap

import (
	"context"
	"math"
	"os"
	"os/exec"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestMemoryOutsideGoLowersTheLimit(t *testing.T) {
	const size = 256 * mib
	before := usage{}.next(0)
	block, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(block) }()
	after := before.next(0)
	if grown := after.outside - before.outside; grown < size*3/4 || after.limit(math.MaxInt64) > budget-grown {
		t.Errorf("%d bytes outside Go were seen as %d, and the limit is %d", size, grown, after.limit(math.MaxInt64))
	}
}

var garbage []byte

func TestABusyProcessStartsItsOwnCollections(t *testing.T) {
	if os.Getenv("NOTERELAY_TUNED") == "" { // Tune takes over a process's heap for good
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		child.Env = append(os.Environ(), "NOTERELAY_TUNED=1", "GOGC=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var tuning sync.WaitGroup
	defer tuning.Wait()
	defer cancel()
	forced := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	const wanted = 3 // the first only finds the region
	before := forced()
	tuning.Go(func() { Tune(ctx, 256*mib) })
	for forced()-before < wanted {
		if ctx.Err() != nil {
			t.Fatalf("only %d collections were started", forced()-before)
		}
		garbage = make([]byte, mib)
		time.Sleep(5 * time.Millisecond)
	}
}
