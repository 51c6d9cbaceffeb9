package writer

import "time"

const (
	// leastSpacing is about one round of a node. Transitions that are closer than that share its signature anyway.
	leastSpacing = 4 * time.Millisecond
	mostSpacing  = 100 * time.Millisecond
	// fixedCost is what a transition costs every node besides its payments, counted in payments.
	fixedCost = 20
)

// fullGather is what a node asks for once half of its cores are in use.
const fullGather = 20 * time.Millisecond

// Eased returns how long notes should gather for a transition, if that is d at an operator that asks for the most.
// Only busy nodes gain by the wait, and shorter waits make them busier. So it falls steeply, and the two find their balance.
func Eased(d, asked time.Duration) time.Duration {
	share := float64(min(max(asked, leastSpacing), fullGather)) / float64(fullGather)
	return time.Duration(float64(d) * share * share)
}

// Gather returns how long the writer's operator last asked it to let work gather, or kept it waiting.
func (m *Machine) Gather() time.Duration { return leastSpacing + m.route.waits }

// spacing returns how long after the last transition the queued payments may go. The first after a pause never waits.
//
// The wait is in proportion to what the transition would cost: to the time that work now spends in
// the operator's queues, and to the part of the transition's cost that more payments could share.
func spacing(waits time.Duration, queued int) time.Duration {
	return Shared(min(leastSpacing+waits, mostSpacing), queued)
}

// Shared shortens a wait for more notes, when so many share the cost of a call already.
func Shared(wait time.Duration, notes int) time.Duration {
	return wait * fixedCost / time.Duration(fixedCost+notes)
}
