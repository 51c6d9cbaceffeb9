package turn

import "time"

const (
	// Each sending costs a write to every peer. Past this tick, the fsync that it saves is not worth that.
	aheadUpTo = 4 * time.Millisecond
	// A start that sends ahead costs every shard a lane for good. So a restarted node first runs this long,
	// and one that keeps crashing adds none.
	aheadAfterRestart = 30 * time.Second
)

// sendsAhead reports whether admitted writes may leave before their round.
func (t *Turns) sendsAhead(now time.Duration) bool {
	return (!t.core.LeftLanes() || now >= aheadAfterRestart) && t.machine.Tick() <= aheadUpTo
}

// sendAhead passes the admitted writes to the peers, if that is due.
func (t *Turns) sendAhead(now time.Duration) {
	if t.sendsAhead(now) && now >= t.nextAhead && t.core.Unsent() {
		t.core.SendAhead()
		t.nextAhead = now + t.roundGap()/2
	}
}
