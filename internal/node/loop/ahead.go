package loop

import "time"

const (
	// Each sending costs a write to every peer. Past this tick, the fsync that it saves is not worth that.
	aheadUpTo = mostLinkedTick
	// A start that sends ahead costs every shard a lane for good. So a restarted node first runs this long,
	// and one that keeps crashing adds none.
	aheadAfterRestart = 30 * time.Second
)

// sendsAhead reports whether admitted writes may leave before their round.
func (l *Loop) sendsAhead(now time.Duration) bool {
	return (!l.core.LeftLanes() || now >= aheadAfterRestart) && l.Tick() <= aheadUpTo
}

// sendAhead passes the admitted writes to the peers, if that is due.
func (l *Loop) sendAhead(now time.Duration) {
	if l.sendsAhead(now) && now >= l.nextAhead && l.core.Unsent() {
		l.core.SendAhead()
		l.nextAhead = now + l.roundGap()/2
	}
}
