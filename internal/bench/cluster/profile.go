package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"
)

// NodeCommand is the hidden command that runs a node on a faulty machine, or under a profiler.
const NodeCommand = "bench-node"

// Profile writes this process's CPU profile of the time that during takes, and
// then its heap profile, to files whose names start with prefix.
func Profile(prefix string, during func()) (err error) {
	cpu, err := os.Create(prefix + ".cpu.pprof")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cpu.Close()) }()
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return err
	}
	during()
	pprof.StopCPUProfile()
	heap, err := os.Create(prefix + ".heap.pprof")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(heap), heap.Close())
}

// ProfileWhile profiles a node for as long as the file at marker exists, once it does.
func ProfileWhile(ctx context.Context, prefix, marker string) error {
	await := func(present bool) {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if _, err := os.Stat(marker); (err == nil) == present {
				return
			}
		}
	}
	await(true)
	return Profile(fmt.Sprintf("%s-pid-%d", prefix, os.Getpid()), func() { await(false) })
}
