package writer

import ("time";"noterelay.example/noterelay/internal/pause")

const (
	// leastSpacing is about one round of a node. Transitions that are closer than that share its signature anyway.
	mostSpacing  = 100 * time.Millisecond
	// fixedCost is what a transition costs every node besides its payments, counted in payments.
	fixedCost = 20
)

var leastSpacing = pause.EnvD("SPACING", 4*time.Millisecond)
// spacing returns how long after the last transition the queued payments may go. The first after a pause never waits.
//
// The wait is in proportion to what the transition would cost: to the time that work now spends in
// the operator's queues, and to the part of the transition's cost that more payments could share.
func spacing(waits time.Duration, queued int) time.Duration {
	return min(leastSpacing+waits, mostSpacing) * fixedCost / time.Duration(fixedCost+queued)
}
