package host

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Clients date their books by the network's time, which is the median of the operators' clocks.
// So it is right while a majority of those are. No rule of replication rests on it.

// promptWithin bounds how long an envelope may have been under way, for its time to replace an earlier one.
const promptWithin = 2 * time.Second

// A heardClock is an operator's clock as one of its nodes last told it.
type heardClock struct {
	time uint64        // Unix milliseconds, or 0
	at   time.Duration // when that came
}

func (h *Host) wallTime() uint64 {
	if h.Wall == nil {
		return uint64(max(h.Clock(), 1))
	}
	return uint64(max(h.Wall().UnixMilli(), 1))
}

func (h *Host) hearClock(from wire.NodeID, e *wire.Envelope) {
	heard := &h.clocks[from.Operator]
	prompt := h.clock()-e.Echo < uint64(promptWithin)
	told := heardClock{e.Time, h.Now}
	// A delay can only make a clock seem slow.
	if h.Others(from.Operator) && e.Time != 0 && (prompt || heard.time == 0 || told.time > heard.now(h.Now)) {
		*heard = told
	}
}

func (c heardClock) now(now time.Duration) uint64 {
	return c.time + uint64((now - c.at).Milliseconds())
}

// NetworkTime returns the median of the clocks that this node has heard, its own included, in Unix milliseconds.
// It also reports whether those are a majority's.
func (h *Host) NetworkTime() (now uint64, agreed bool) {
	own := h.wallTime()
	times := append(make([]uint64, 0, format.MaxOperators), own)
	for _, heard := range h.clocks {
		if heard.time != 0 {
			times = append(times, heard.now(h.Now))
		}
	}
	slices.Sort(times)
	now = times[len(times)/2]
	if max(now, own)-min(now, own) < uint64(promptWithin.Milliseconds()) { // the others' are all a little late
		now = own
	}
	return now, len(times) >= h.Net.Majority()
}
