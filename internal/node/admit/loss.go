package admit

import (
	"math"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// A full link shows in no queue of the node. It drops the packets of peers, desks and tellers along with the wallets',
// and then nothing that was admitted is finished. So a node turns away a share of the visits, which
// grows while it loses packets to all other operators, and shrinks otherwise. See journal/storm.md.
const (
	bearableLoss = 0.02
	lossMemory   = 300 * time.Millisecond
	fewPackets   = 10 // are taken to have arrived, so that one loss among few counts for little

	shedGain    = 40 // a second, for each unit of loss beyond the bearable
	fastestShed = 3  // a second
	mostShed    = 0.95

	// So few visits cannot be what fills the link. They pass, or a line that is merely lossy would keep all wallets out.
	visitsPerPacket = 0.1
	mostPasses      = 32
)

// Losses follows a node's packets to the other operators. Any goroutine may use it, and the zero value sheds nothing.
type Losses struct {
	mu     sync.Mutex
	at     time.Time
	to     [format.MaxOperators]struct{ sent, lost float64 }
	shed   float64 // the share of visits
	owed   float64 // refusals, by that share
	passes float64
}

// Add takes a link's packets since it last told. A loss that proves false is taken back by a negative number.
func (l *Losses) Add(now time.Time, operator uint8, sent, lost int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade(now)
	l.to[operator].sent += float64(sent)
	l.to[operator].lost += float64(lost)
	l.passes = min(l.passes+visitsPerPacket*float64(sent), mostPasses)
}

// Sheds reports whether to turn away the visit that has just come.
func (l *Losses) Sheds(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.at) > lossMemory {
		l.fade(now)
	}
	l.owed += l.shed
	if l.owed < 1 {
		return false
	}
	l.owed--
	if l.passes >= 1 {
		l.passes--
		return false
	}
	return true
}

func (l *Losses) fade(now time.Time) {
	passed := now.Sub(l.at).Seconds()
	if passed <= 0 { // another worker's clock is ahead
		return
	}
	l.at = now
	left := math.Exp(-passed / lossMemory.Seconds())
	for i := range l.to {
		l.to[i].sent *= left
		l.to[i].lost *= left
	}
	l.shed = min(max(l.shed+passed*min(shedGain*(l.loss()-bearableLoss), fastestShed), 0), mostShed)
}

// loss is that of the best link in use. What only some links lose is lost at their other ends.
func (l *Losses) loss() float64 {
	busiest, least := 0.0, 1.0
	for _, to := range l.to {
		busiest = max(busiest, to.sent)
	}
	for _, to := range l.to {
		if to.sent >= busiest/3 {
			least = min(least, max(to.lost, 0)/(to.sent+fewPackets))
		}
	}
	return least
}
