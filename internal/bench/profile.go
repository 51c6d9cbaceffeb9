package bench

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/google/pprof/profile"
)

// Tellers run inside the load process, so a profile's labels tell their CPU from the rest.
const roleLabel, tellerRole = "role", "teller"

// asTeller labels every goroutine that start begins, and all that those begin.
func asTeller(ctx context.Context, start func(context.Context)) {
	pprof.Do(ctx, pprof.Labels(roleLabel, tellerRole), start)
}

// profileSelf runs the clock under the CPU profiler, if anything needs that.
func (r *run) profileSelf(clock func()) error {
	var cpu, heap bytes.Buffer
	if r.options.Profiles == "" && len(r.tellers) == 0 {
		clock()
		return nil
	}
	var before bytes.Buffer
	if r.options.Profiles != "" {
		_ = pprof.WriteHeapProfile(&before) // a buffer takes everything
	}
	err := pprof.StartCPUProfile(&cpu)
	clock()
	if err != nil {
		return err
	}
	pprof.StopCPUProfile()
	r.tellerCPU, err = tellersShare(cpu.Bytes())
	if err != nil || r.options.Profiles == "" {
		return err
	}
	prefix := filepath.Join(r.options.Profiles, "load")
	runtime.GC() // a heap profile ends at the last collection, which may be from before the clock
	return errors.Join(
		pprof.WriteHeapProfile(&heap), os.WriteFile(prefix+".cpu.pprof", cpu.Bytes(), 0o644),
		os.WriteFile(prefix+".heap.pprof", heap.Bytes(), 0o644), os.WriteFile(prefix+".before.heap.pprof", before.Bytes(), 0o644),
	)
}

func tellersShare(cpuProfile []byte) (used time.Duration, _ error) {
	p, err := profile.ParseData(cpuProfile)
	if err != nil {
		return 0, err
	}
	for _, sample := range p.Sample {
		if sample.HasLabel(roleLabel, tellerRole) {
			used += time.Duration(sample.Value[1]) // after the count
		}
	}
	return used, nil
}
