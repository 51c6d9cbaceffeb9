package admit

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// A visit that is let in and then refused costs more than one that is served: the same key exchange, and then pings
// and repeats. So a door turns away the share of visits that admission would. See journal/lag-feeds-itself.md.
const (
	// LongWait is the wait for admission that counts as a refusal, since it is the sooner sign.
	LongWait = 100 * time.Millisecond

	throttleStep   = 100 * time.Millisecond
	bearableShare  = 0.1         // of a step's requests that were refused
	crowdWithin    = time.Second // leastCrowd tokens must have been refused, so that a few shut out nobody
	steepestCut    = 0.88
	reopening      = 0.005 // of all visits in each step, besides a twelfth of those that pass
	mostTurnedAway = 0.95
)

// A Throttle is the share of one kind of visits that a worker turns away. The zero value lets all in.
type Throttle struct {
	away            float64 // that share
	owed            float64 // visits, by that share
	served, refused int     // in this step
	stepEnds        time.Duration
	strained        bool // in the last step. One alone may be a pause, which has passed.

	tokens [leastCrowd]format.TokenID // the last that were refused, oldest first
	counts [leastCrowd]time.Duration  // until when
}

// Count takes the fate of a visitor's request. One token's flood counts once, since it delays nobody else.
func (t *Throttle) Count(now time.Duration, token format.TokenID, refused bool) {
	t.step(now)
	if !refused {
		t.served++
	} else if !slices.Contains(t.tokens[:], token) {
		t.refused++
		copy(t.tokens[:], t.tokens[1:])
		copy(t.counts[:], t.counts[1:])
		t.tokens[leastCrowd-1], t.counts[leastCrowd-1] = token, now+crowdWithin
	}
}

// Sheds reports whether to turn away the visit that has just come.
func (t *Throttle) Sheds(now time.Duration) bool {
	t.step(now)
	t.owed += t.away
	if t.owed < 1 {
		return false
	}
	t.owed--
	return true
}

func (t *Throttle) step(now time.Duration) {
	if now < t.stepEnds {
		return
	}
	passing, steps := 1-t.away, 1+int((now-t.stepEnds)/throttleStep)
	share := float64(t.refused) / float64(max(t.served+t.refused, 1))
	strained := share > bearableShare && now < t.counts[0]
	if strained && (t.strained || passing < 1) {
		passing, steps = passing*max(1-share/2, steepestCut), steps-1
	}
	for ; steps > 0 && passing < 1; steps-- {
		passing += passing/12 + reopening
	}
	t.away = min(max(1-passing, 0), mostTurnedAway)
	t.served, t.refused, t.strained, t.stepEnds = 0, 0, strained, now+throttleStep
}
