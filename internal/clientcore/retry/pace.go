package retry

import (
	"math/rand/v2"
	"time"
)

// The bounds of a patience. The least must outlast a busy node's garbage collection. Otherwise all of
// its clients ping, hedge and dial at once, just when it has no time to spare. See journal/speed.md.
const (
	FirstPatience = 120 * time.Millisecond // before any write has been timed
	MinPatience   = 50 * time.Millisecond
	MaxPatience   = 2 * time.Second
)

// A Pace learns how long one operator's writes take, as TCP learns a round trip.
type Pace struct{ mean, deviation time.Duration }

// Known reports whether anything has been observed.
func (p *Pace) Known() bool { return p.mean != 0 }

// Patience is about the usual p99. Under a standing queue the deviation is
// small, so the mean gets a margin of its own.
func (p *Pace) Patience() time.Duration {
	return min(max(p.mean*3/2+4*p.deviation, MinPatience), MaxPatience)
}

// Usual is about the usual p90.
func (p *Pace) Usual() time.Duration { return p.mean*9/8 + 2*p.deviation }

// Observe takes the time of one write.
func (p *Pace) Observe(took time.Duration) {
	took = max(took, 1)
	if !p.Known() {
		p.mean, p.deviation = took, took/4
	}
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 4
	p.mean += (took - p.mean) / 8
}

// MaxBackoff is the longest that Backoff returns.
const MaxBackoff = 600 * time.Millisecond

// Backoff is the pause after this many failures in a row.
func Backoff(r *rand.Rand, failures int) time.Duration {
	return Jitter(r, min(5*time.Millisecond<<min(failures, 7), MaxBackoff*2/3))
}

// Jitter returns between d and 1.5 d.
func Jitter(r *rand.Rand, d time.Duration) time.Duration {
	return d + time.Duration(r.Int64N(int64(d/2)+1))
}
