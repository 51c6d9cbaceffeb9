package admit

import (
	"math"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// memory is how long the averages behind a grant remember. A pause much shorter than this hardly shows.
	memory      = 400 * time.Millisecond
	sampleEvery = 2 * time.Millisecond
	// The bounds of the wait that a refusal names.
	leastRetry = 20 * time.Millisecond
	mostRetry  = time.Second
	turnRetry  = 100 * time.Millisecond // the most for work that keeps its turn, which would otherwise come while it is away
)

// reported is the class whose queue a grant tells of, for each of a client's.
var reported = [wire.Classes]Class{wire.NotesClass: Send, wire.ChainClass: Transition, wire.ReadClass: Read}

// A Tab records how long one connection's requests wait for admission.
type Tab struct {
	last   [classes]time.Duration // the wait of the one that last left the queue
	oldest [classes]time.Duration // when the first of those that wait came
	waits  [classes]bool

	used [classes]bool

	refusedUntil [classes]time.Duration // the end of the wait that the last refusal named
}

// Use notes that the connection has brought the tab's queue a request.
func (t *Tab) Use(class Class) { t.used[class] = true }

// An average fades over memory.
type average float64

func (a *average) add(sample float64, elapsed time.Duration) {
	*a += (average(sample) - *a) * average(min(elapsed, memory)) / average(memory)
}

// A gauge follows one class's queue.
type gauge struct {
	served int // units, since the last Observe
	units  int // that wait
	heavy  int // connections that have a whole window waiting, were it the narrowest. A window holds no other back.

	rate  average // units served a second
	wait  average // of the oldest job, in seconds
	users average // heavy connections
}

// Observe samples the queue and the load. Call it every few milliseconds while there is work.
// It reports whether it was time for a sample.
func (q *Queue[T]) Observe(now time.Duration, load Load) bool {
	elapsed := now - q.observed
	if elapsed < sampleEvery {
		return false
	}
	q.observed = now
	q.disk.add(float64(min(load.Stalled, time.Second)), elapsed)
	if load.Lagging { // having no writes, it would look the quickest, and draw clients from those that can serve them
		load.Backlog = time.Second
	}
	q.peers.add(float64(min(load.Backlog, time.Second)), elapsed)
	for i := range q.classes {
		c := &q.classes[i]
		c.gauge.rate.add(float64(c.gauge.served)/elapsed.Seconds(), elapsed)
		c.gauge.wait.add(c.longestWait(now).Seconds(), elapsed)
		c.gauge.users.add(float64(c.gauge.heavy), elapsed)
		c.gauge.served = 0
	}
	return true
}

func (c *class[T]) longestWait(now time.Duration) time.Duration {
	if c.oldest == nil {
		return 0
	}
	return now - c.oldest.Since
}

// Grant returns what to tell a connection.
func (q *Queue[T]) Grant(now time.Duration, tab *Tab) wire.Grant {
	grant := wire.Grant{Disk: wire.ToMillis(time.Duration(q.disk)), Peers: wire.ToMillis(time.Duration(q.peers))}
	for i, class := range reported {
		queued := min(tab.last[class], q.classes[class].longestWait(now))
		if now < tab.refusedUntil[class] { // refusals may have emptied the queue, and must not look unforeseen
			queued = policies[class].patience
		}
		if tab.waits[class] {
			queued = max(queued, now-tab.oldest[class])
		}
		grant.Queued[i] = wire.ToMillis(queued)
	}
	for i := range grant.Windows {
		size := q.classes[reported[i]].gauge.window(policies[reported[i]].patience / 2)
		grant.Windows[i] = uint32(min(max(size, float64(wire.Narrowest[i])), float64(wire.Widest[i])))
	}
	return grant
}

// JointGrant returns what to tell a connection that has a tab at each of a node's queues. Of each class it tells
// the worst among the queues that the connection has used, so a full loop does not hold back the clients of the others.
func JointGrant[T any](now time.Duration, queues []*Queue[T], tabs []Tab) wire.Grant {
	var joint wire.Grant
	var used [wire.Classes]bool
	copy(joint.Windows[:], wire.Widest[:])
	for i, class := range reported {
		used[i] = slices.ContainsFunc(tabs, func(t Tab) bool { return t.used[class] })
	}
	for k, q := range queues {
		grant := q.Grant(now, &tabs[k])
		joint.Disk, joint.Peers = max(joint.Disk, grant.Disk), max(joint.Peers, grant.Peers)
		for i, class := range reported {
			if used[i] && !tabs[k].used[class] {
				continue
			}
			joint.Queued[i] = max(joint.Queued[i], grant.Queued[i])
			if i < len(joint.Windows) {
				joint.Windows[i] = min(joint.Windows[i], grant.Windows[i])
			}
		}
	}
	return joint
}

// window aims the queue at a target. When it is that long, each heavy connection gets its part of
// what is served in that time. A shorter queue widens the window, and a longer one
// narrows it, by the root of their ratio. By the ratio itself, the windows of far clients would swing.
func (g *gauge) window(target time.Duration) float64 {
	const shortest = 1e-15
	part := float64(max(g.rate, 1)) * target.Seconds() / float64(max(g.users, 1))
	return part * math.Sqrt(target.Seconds()/float64(max(g.wait, shortest)))
}

// retryAfter is how long so many units will take.
func (g *gauge) retryAfter(units int) time.Duration {
	takes := float64(units) / float64(max(g.rate, 1))
	return max(time.Duration(min(takes, mostRetry.Seconds())*float64(time.Second)), leastRetry)
}

// count adds to the units that wait on a connection, or with a negative number takes them away.
func (c *class[T]) count(conn *flow[T], units int) {
	least := wire.Narrowest[wire.ReadClass]
	if conn.id.class == Send {
		least = wire.Narrowest[wire.NotesClass]
	}
	if conn.units >= int(least) {
		c.gauge.heavy--
	}
	conn.units += units
	c.gauge.units += units
	if conn.units >= int(least) {
		c.gauge.heavy++
	}
}
