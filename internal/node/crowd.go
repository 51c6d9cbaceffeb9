package node

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/pause"
)

// Waking, syncing and signing cost the same for one note as for fifty. Many nodes on one machine
// can spend all its CPU on that, and starve the few that hold busy desks. So while more threads
// want to run than there are cores, each node rests between turns, and its input gathers.
const (
	restPerNode = 450 * time.Microsecond // of the operator: a few nodes can't be the crowd
	leastRest   = 4 * time.Millisecond
	mostRest    = 90 * time.Millisecond // a write takes about five turns
	crowdEvery  = 150 * time.Millisecond
)

// A pacer spaces out the loop's turns.
type pacer struct {
	rest   atomic.Int64
	turned time.Time // only the loop touches it
	looked time.Time // only adapt does
}

// wait is called by the loop before each turn.
func (p *pacer) wait(ctx context.Context) {
	if rest := time.Duration(p.rest.Load()); rest > 0 {
		if left := rest - time.Since(p.turned); left > 0 {
			pause.For(ctx, left)
		}
		p.turned = time.Now()
	}
}

// adapt looks at the machine, if the operator has enough nodes for that to matter.
func (p *pacer) adapt(nodes int) {
	most := min(time.Duration(nodes)*restPerNode, mostRest)
	if most < leastRest {
		p.rest.Store(0)
	} else if time.Since(p.looked) >= crowdEvery {
		p.looked = time.Now()
		p.rest.Store(int64(nextRest(time.Duration(p.rest.Load()), most, runnable() > machineCores()*3/2)))
	}
}

func nextRest(rest, most time.Duration, crowded bool) time.Duration {
	if crowded {
		return min(max(2*rest, leastRest), most)
	}
	rest = rest * 7 / 8
	if rest < leastRest/2 {
		return 0
	}
	return rest
}

// machineCores also counts those that this process may not use, as runnable does their threads.
var machineCores = sync.OnceValue(func() int {
	machine, _ := procfs.NewDefaultFS() // without it there is nothing to count
	stat, _ := machine.Stat()
	return len(stat.CPU)
})

// runnable counts the machine's threads that run or wait for a core. It is 0 where the system does not say.
func runnable() (threads int) {
	var averages [3]float64
	text, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &averages[0], &averages[1], &averages[2], &threads)
	return threads
}
