package writer

import "time"

// Each transition costs every node about as much as 20 notes, so a writer
// spaces them out. The first after a pause never waits.
const (
	payEvery    = 5 * time.Millisecond
	maxPayEvery = 100 * time.Millisecond
	usualQueue  = 20 * time.Millisecond // that a healthy operator may add to a commit
)

// A commitDelay tells queueing from distance: the fastest commit shows the distance.
//
// Waiting to be told "busy" is not enough. A node shares its time fairly, so it says that only to its
// heaviest desks, while the small transitions of all the others keep it overloaded. See journal/client-core.md.
type commitDelay struct{ fastest, usual time.Duration }

func (c *commitDelay) observe(took time.Duration) {
	if c.fastest == 0 {
		c.fastest, c.usual = took, took
	}
	c.fastest = min(took, c.fastest+(took-c.fastest)/1024) // it drifts up, in case the network has changed
	c.usual += (took - c.usual) / 8
}

// spacing grows with a standing queue, so that a busy operator gets fewer and fuller transitions.
func (c *commitDelay) spacing() time.Duration {
	return min(max(c.usual-c.fastest-usualQueue, payEvery), maxPayEvery)
}
