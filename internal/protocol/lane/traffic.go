package lane

import "time"

const trafficSpan = 6 * time.Second

// traffic counts the runs that are written, and forgets them over trafficSpan.
type traffic struct {
	runs float64
	at   time.Duration
}

func (t *traffic) sum(now time.Duration) float64 {
	return t.runs * max(1-float64(now-t.at)/float64(trafficSpan), 0)
}

func (t *traffic) add(now time.Duration, runs int) { *t = traffic{t.sum(now) + float64(runs), now} }

// Lately is about how many entries this node has been sent in the last few seconds.
func (l *Lanes) Lately() uint64 { return uint64(l.traffic.sum(l.h.Now)) }
