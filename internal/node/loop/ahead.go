package loop

import "time"

const (
	// Each sending costs a write to every peer, so writes gather this long first.
	// A start that sends ahead costs every shard a lane for good. So a restarted node first runs this long,
	// and one that keeps crashing adds none.
	aheadAfterRestart = 30 * time.Second
)

// sendsAhead reports whether admitted writes may leave before their round. A crowded machine has no CPU for that.
func (l *Loop) sendsAhead(now time.Duration) bool {
	return (!l.core.LeftLanes() || now >= aheadAfterRestart) && l.throttle.crowdRest.Load() == 0
}

// sendAhead passes the admitted writes to the peers, if that is due.
func (l *Loop) sendAhead(now time.Duration) {
	if l.sendsAhead(now) && now >= l.nextAhead && l.core.Unsent() {
		l.core.SendAhead()
		l.nextAhead = now + aheadSpacing
	}
}
