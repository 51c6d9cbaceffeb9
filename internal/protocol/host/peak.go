package host

import (
	"math"
	"time"
)

// Work that no client waits for is better done after a peak than in it. Cores alone do not show one, since a node
// uses spare ones to work in smaller batches. So its load must also be well above its usual, which a load that lasts
// soon becomes. See journal/after-the-peak.md.
const (
	peakFrom  = 0.4  // of the node's cores, or of its fullest loop's time
	peakRatio = 1.25 // to the usual load

	presentSpan  = 2 * time.Second
	usualWindows = 3 // hot ones, over which the usual load is averaged
	longestUsual = 6 * time.Minute
)

type peak struct {
	on     bool
	looked time.Duration
	work   time.Duration // since then
	total  time.Duration // that it has been on

	present, usual float64 // work for each second
}

// Worked counts work that the node's shards have made.
func (h *Host) Worked(work time.Duration) { h.jobs.peak.work += work }

func (h *Host) notePeak(share float64) {
	p := &h.jobs.peak
	since := h.Now - p.looked
	if since == 0 {
		return
	}
	if p.on {
		p.total += since
	}
	follow := func(average *float64, span time.Duration) {
		*average += (float64(p.work)/float64(since) - *average) * (1 - math.Exp(-float64(since)/float64(span)))
	}
	follow(&p.present, presentSpan)
	follow(&p.usual, h.UsualSpan())
	p.on, p.looked, p.work = share >= peakFrom && p.present > peakRatio*p.usual, h.Now, 0
}

// UsualSpan is about how long it takes for a load to become the usual one.
func (h *Host) UsualSpan() time.Duration {
	return min(max(usualWindows*h.Tiers.Window, presentSpan), longestUsual)
}

// AtPeak reports whether the node is busy, and more than is usual.
func (h *Host) AtPeak() bool { return h.jobs.peak.on }

// PeakTime is how long the node has been AtPeak since its start.
func (h *Host) PeakTime() time.Duration { return h.jobs.peak.total }
