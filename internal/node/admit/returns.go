package admit

import (
	"math"
	"time"
)

const (
	leastRetry = 20 * time.Millisecond
	mostRetry  = time.Second
	rateMemory = time.Second
	overbook   = 2 // so that the node never idles while its clients wait
)

// returns spreads out the times at which a class's refused jobs come again. They come back
// at a small multiple of the rate that is being served, so that few are refused over and over.
type returns struct {
	recent float64       // the cost served, fading over rateMemory
	faded  time.Duration // when it last did
	booked time.Duration // the time given to the last job
}

func (r *returns) fade(now time.Duration) {
	if now-r.faded >= rateMemory/16 {
		r.recent *= math.Exp(-float64(now-r.faded) / float64(rateMemory))
		r.faded = now
	}
}

func (r *returns) served(now, cost time.Duration) {
	r.fade(now)
	r.recent += float64(cost)
}

// book returns how long a job should stay away.
func (r *returns) book(now, cost time.Duration) time.Duration {
	r.fade(now)
	takes := time.Duration(float64(rateMemory) * min(float64(cost)/(overbook*r.recent+1), 1))
	r.booked = min(max(r.booked, now)+takes, now+mostRetry)
	return max(r.booked-now, leastRetry)
}
