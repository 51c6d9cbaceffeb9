package loop

import "time"

// A transition costs every node as much as twenty of its payments, and only its writer can make it larger. So a node whose cores
// are filling asks writers to let their payments gather. An idle one does not, since waiting would then save nothing of worth.
const (
	gatherStep     = 4 * time.Millisecond // coarse, since each change is told to every client
	gatherStepEach = 0.1                  // of the cores
	longestGather  = 20 * time.Millisecond
)

func (s strain) gather() time.Duration {
	return min(time.Duration(s.busy/gatherStepEach)*gatherStep, longestGather)
}

// Gather is how long the node would have a writer wait between transitions.
func (l *Loop) Gather() time.Duration { return time.Duration(l.ticker.gather.Load()) }
