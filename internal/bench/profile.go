package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/google/pprof/profile"

	"noterelay.example/noterelay/internal/bench/workload"
)

// Tellers run inside the load process, so a profile's labels tell their CPU from the rest.
const roleLabel, tellerRole = "role", "teller"

// asTeller labels every goroutine that start begins, and all that those begin.
func asTeller(ctx context.Context, start func(context.Context)) {
	pprof.Do(ctx, pprof.Labels(roleLabel, tellerRole), start)
}

// profileSelf runs the clock under the CPU profiler, if anything needs that. Each step of the rate gets a profile of its own too.
func (r *run) profileSelf(clock func(until workload.Seconds)) error {
	if r.options.Profiles == "" && len(r.tellers) == 0 {
		clock(r.Duration)
		return nil
	}
	var before error
	if r.options.Profiles != "" {
		before = r.saveProfile("before.heap", pprof.WriteHeapProfile)
	}
	var ends []workload.Seconds
	for _, step := range r.Rate {
		if step.At > 0 && step.At < r.Duration && r.options.Profiles != "" {
			ends = append(ends, step.At)
		}
	}
	var steps []*profile.Profile
	for i, end := range append(ends, r.Duration) {
		step, err := profileCPU(func() { clock(end) })
		if err == nil && len(ends) > 0 {
			err = r.saveProfile(fmt.Sprint("step-", i, ".cpu"), step.Write)
		}
		if err != nil {
			return err
		}
		steps, r.tellerCPU = append(steps, step), r.tellerCPU+tellersShare(step)
	}
	if r.options.Profiles == "" {
		return nil
	}
	whole, err := profile.Merge(steps)
	if err != nil {
		return err
	}
	runtime.GC() // a heap profile ends at the last collection, which may be from before the clock
	return errors.Join(before, r.saveProfile("cpu", whole.Write), r.saveProfile("heap", pprof.WriteHeapProfile))
}

func profileCPU(during func()) (*profile.Profile, error) {
	var cpu bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	during()
	if err != nil {
		return nil, err
	}
	pprof.StopCPUProfile()
	return profile.Parse(&cpu)
}

func (r *run) saveProfile(kind string, write func(io.Writer) error) error {
	var data bytes.Buffer
	if err := write(&data); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.options.Profiles, "load."+kind+".pprof"), data.Bytes(), 0o644)
}

func tellersShare(cpu *profile.Profile) (used time.Duration) {
	for _, sample := range cpu.Sample {
		if sample.HasLabel(roleLabel, tellerRole) {
			used += time.Duration(sample.Value[1]) // after the count
		}
	}
	return used
}
