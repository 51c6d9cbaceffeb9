package lane

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A run that arrives past a gap waits in memory until the gap is filled. So a node that was away owes
// only what it missed, any holder can supply that, and the debt does not grow while it is being paid.
// Nothing is vouched for until the run is stored, so dropping one costs only a longer page.
const (
	maxEarlyBytes = 256 << 20
	keepEarlyFor  = time.Second // after a lane's last pull, once the node is level, since a gap may never be filled
)

// An earlyRun is encoded, so that it does not keep the frame that it came in.
type earlyRun struct {
	seq     uint64
	encoded []byte
}

// keep sets aside a run that is past a gap, if there is room.
func (l *Lanes) keep(ln *lane, r *format.Run) {
	last := len(ln.early) - 1
	if last >= 0 && ln.early[last].seq >= r.Seq || l.earlyBytes >= l.h.Fit(maxEarlyBytes) {
		return
	}
	kept := earlyRun{r.Seq, codec.Encode(r)}
	ln.early = append(ln.early, kept)
	l.earlyBytes += len(kept.encoded)
	if last < 0 {
		l.h.Repeat(keepEarlyFor, func() bool {
			for len(ln.early) > 0 && !ln.slot.Busy() && !ln.storing && (!l.h.Lagging() || ln.shard.Erased()) {
				l.nextEarly(ln)
			}
			return len(ln.early) > 0
		})
	}
}

// addEarly stores the runs that the lane has now reached, as background work. All at once they would hold a slow disk's votes up for seconds.
func (l *Lanes) addEarly(ln *lane) {
	if ln.storing || !ln.reachesEarly() {
		return
	}
	ln.storing = true
	l.h.Background(func() int {
		ln.storing = false
		bytes := l.storeEarly(ln, host.RoundBudget/4)
		l.checkBarriers(ln.shard)
		l.addEarly(ln)
		if !ln.storing && ln.length < ln.wanted {
			l.pullPages(ln, 1)
		}
		if l.h.IsSpare(ln.shard.Replica) { // nobody waits for its rounds, and new runs come about as fast as the usual share is stored
			return bytes
		}
		return 4 * bytes // with their keys
	})
}

func (ln *lane) reachesEarly() bool {
	return len(ln.early) > 0 && ln.early[0].seq <= ln.length+1 && !ln.shard.Erased()
}

// storeEarly stores about so many bytes of those runs, and returns how many.
func (l *Lanes) storeEarly(ln *lane, most int) (bytes int) {
	for bytes < most && ln.reachesEarly() {
		if kept := l.nextEarly(ln); kept.seq > ln.length {
			r := new(format.Run)
			host.MustDecode(kept.encoded, r)
			l.add(ln, r)
			l.mix(ln.shard)
			l.repaired, bytes = true, bytes+len(kept.encoded)
		}
	}
	return bytes
}

// nextEarly takes the first of a lane's early runs.
func (l *Lanes) nextEarly(ln *lane) earlyRun {
	first := ln.early[0]
	ln.early[0] = earlyRun{}
	ln.early = ln.early[1:]
	if len(ln.early) == 0 {
		ln.early = nil
	}
	l.earlyBytes -= len(first.encoded)
	return first
}

// gapEnd returns the last entry of the lane's gap, or 0 if it holds nothing past the gap.
func (ln *lane) gapEnd() uint64 {
	if len(ln.early) == 0 {
		return 0
	}
	return ln.early[0].seq - 1
}
