// Command seeds runs a range of simulator seeds on all cores, or traces one.
package main

import (
	"bufio"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/sim/swarm"
)

var (
	first    = flag.Uint64("first", 1, "the first `seed`")
	count    = flag.Uint64("count", 1000, "how many seeds to run")
	failures = flag.Int("failures", 10, "stop after this many")
	coverage = flag.Bool("coverage", false, "print how often each message, reply, fault and path occurred")
	trace    = flag.Uint64("trace", 0, "run this one `seed`, and print every step")
	loads    = flag.Bool("loads", false, "run only the seeds that draw a load")
	report   = flag.Uint64("report", 0, "run this one `seed`, and print its load and what the clients saw")
	scene    = flag.String("scene", "", "run the scenes whose `name` has this in it, and print what the clients saw; with -trace 1, every step too")
)

func main() {
	flag.Parse()
	run := sweep
	switch {
	case *scene != "":
		run = playScenes
	case *trace != 0:
		run = replay
	case *report != 0:
		run = func() error { return show(swarm.Run(*report, nil)) }
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func replay() error {
	out := bufio.NewWriter(os.Stdout)
	return errors.Join(swarm.Run(*trace, out).Err, out.Flush())
}

func show(r swarm.Result) error {
	if r.Report != nil {
		r.Err = cmp.Or(r.Err, r.Report.Unrecovered)
		fmt.Printf("%v%d calls were told that there is no majority\n", r.Report, r.Counts["NoMajority"])
	}
	if *coverage {
		fmt.Println(r.Counts)
	}
	return r.Err
}

func playScenes() (missed error) {
	out := bufio.NewWriter(os.Stdout)
	var steps io.Writer
	if *trace != 0 {
		steps = out
	}
	for _, s := range swarm.Scenes() {
		if !strings.Contains(s.Name, *scene) {
			continue
		}
		s.Seed = *first
		r := s.Run(steps)
		err := cmp.Or(out.Flush(), show(r))
		if err == nil {
			err = s.Goal(r.Report)
		}
		if err == nil && s.Aim != nil {
			err = s.Aim(r.Report)
		}
		if err != nil {
			missed = errors.Join(missed, fmt.Errorf("%s: %w", s.Name, err))
		}
	}
	return missed
}

func sweep() error {
	sweep := swarm.Sweep
	if *loads {
		sweep = swarm.SweepLoads
	}
	began, ran, failed, simulated := time.Now(), 0, 0, time.Duration(0)
	events, seeds := map[string]int{}, map[string]int{}
	sweep(*first, *count, runtime.GOMAXPROCS(0), func(r swarm.Result) bool {
		ran, simulated = ran+1, simulated+r.Time
		for name, n := range r.Counts {
			events[name] += n
			seeds[name]++
		}
		if r.Report != nil {
			r.Err = cmp.Or(r.Err, r.Report.Unrecovered)
		}
		if r.Err != nil {
			line, _, _ := strings.Cut(r.Err.Error(), "\n")
			fmt.Printf("seed %d at %.3f s: %s\n", r.Seed, r.Time.Seconds(), line)
			failed++
		}
		return failed < *failures
	})
	if *coverage {
		for _, name := range slices.Sorted(maps.Keys(events)) {
			fmt.Printf("%-32s %12d times in %7d seeds\n", name, events[name], seeds[name])
		}
	}
	fmt.Printf("%d seeds, %d failed, %v simulated in %v on %d cores\n",
		ran, failed, simulated.Round(time.Second), time.Since(began).Round(time.Second/10), runtime.GOMAXPROCS(0))
	if failed > 0 {
		return errors.New("replay a failure with -trace SEED")
	}
	return nil
}
