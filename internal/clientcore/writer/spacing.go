package writer

import "time"

// Each transition costs every node about as much as 20 notes, so a writer
// spaces them out. The first after a pause never waits.
const (
	payEvery     = 5 * time.Millisecond
	busyPayEvery = 12 * time.Millisecond
	maxPayEvery  = 100 * time.Millisecond
	usualQueue   = 20 * time.Millisecond // that a healthy operator may add to a commit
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
//
// Transitions are nearly a third of a busy node's work, so even a short queue is worth a little more spacing.
// Past that it stays level for a while, or every brief pause of the nodes would hold payments up twice.
func (c *commitDelay) spacing() time.Duration {
	queue := c.usual - c.fastest
	return min(max(payEvery, min(2*queue, busyPayEvery), queue-usualQueue), maxPayEvery)
}
