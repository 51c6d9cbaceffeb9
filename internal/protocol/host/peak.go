package host

import "time"

// Work that no client waits for is better done after a peak than in it. A load that lasts is no peak,
// so a node puts such work off only for a while, and earns that time back while it is calm.
// See journal/after-the-peak.md.
const (
	peakFrom    = 0.4 // of the node's cores, or of its fullest loop's time
	peakWindows = 3   // hot windows that a peak may last
	longestPeak = 10 * time.Minute
)

type peak struct {
	busy   bool
	looked time.Duration
	lasted time.Duration // busy, less the calm time since
	total  time.Duration // at a peak, since the start
}

func (h *Host) notePeak(share float64) {
	p := &h.jobs.peak
	since := h.Now - p.looked
	if p.busy {
		since = min(since, h.peakLimit()-p.lasted)
		p.lasted, p.total = p.lasted+since, p.total+since
	} else {
		p.lasted = max(p.lasted-since, 0)
	}
	p.busy, p.looked = share >= peakFrom, h.Now
}

func (h *Host) peakLimit() time.Duration { return min(peakWindows*h.Tiers.Window, longestPeak) }

// AtPeak reports whether the node is busy, and has not been for long.
func (h *Host) AtPeak() bool { return h.jobs.peak.busy && h.jobs.peak.lasted < h.peakLimit() }

// PeakTime is how long the node has been AtPeak since its start.
func (h *Host) PeakTime() time.Duration { return h.jobs.peak.total }
