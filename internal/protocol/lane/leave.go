package lane

import (
	"maps"
	"slices"
)

// A peer signs for a run only once it holds the whole lane before it. So if the majority comes to need a peer
// that is far behind, no note could be saved until that peer had fetched all that it missed, which takes a slow
// disk or link minutes. The writer therefore begins new lanes, as it would after a crash. Those have no past.

// leaveIfStuck takes a batch that has gone unsigned for a while, and reports whether it has been given up.
func (l *Lanes) leaveIfStuck(b *batch) bool {
	if b.Salt != l.h.Salt() || len(b.Runs) == 0 || !l.h.NeedsLaggard(b.shards[0]) || !l.h.LeaveLanes() {
		return false
	}
	l.places = places{} // so that a retry is written to the new lanes
	for _, id := range slices.Sorted(maps.Keys(l.batches)) {
		l.doubt(l.batches[id])
	}
	return true
}
