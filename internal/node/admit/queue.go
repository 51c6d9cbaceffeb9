// Package admit decides which of its clients' requests a node serves next, and which it refuses.
// It has no clock and does no I/O, so the simulator can run it too.
//
// Every request waits in one Queue before any costly check. The node takes from it only as fast as
// it finishes what it has already taken, so all overload shows in one place, as time spent here.
// The Queue serves classes of work by their weights, a class's tokens equally, and a token's connections
// equally. Whoever asks for less than a fair share hardly waits. A request that has waited past
// its class's patience is refused, and told when to come back. See journal/admission.md.
package admit

import (
	"cmp"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// MaxBytes bounds the waiting requests by default. Past it some are refused early.
const MaxBytes = 32 << 20

// A Job is a request that waits.
type Job[T any] struct {
	Price
	Token format.TokenID
	Conn  uint64
	Tab   *Tab // of that connection; may be nil
	Value T
	Since time.Duration // when it was pushed
}

type entry[T any] struct {
	Job[T]
	renewed      time.Duration // its patience runs from then
	flow         *flow[T]
	next         *entry[T] // of its flow
	older, newer *entry[T] // of its class
}

type class[T any] struct {
	flow[T]
	oldest, newest *entry[T]
	gauge          gauge
	servedAt       time.Duration
}

// A Queue is the waiting jobs. The zero Queue is empty.
type Queue[T any] struct {
	Room int // in bytes; 0 means MaxBytes

	classes [classes]class[T]
	flows   map[flowID]*flow[T]
	served  time.Duration // the place of the class last served
	elastic allowance
	refused *flow[T] // the connection whose job was last refused, until it has none left
	count   int
	bytes   int

	ordering int // tokens that have an order waiting

	passedOver passedOver

	observed    time.Duration
	disk, peers average // waits
}

// Len counts the waiting jobs.
func (q *Queue[T]) Len() int { return q.count }

// Full reports whether jobs must be refused for lack of room.
func (q *Queue[T]) Full() bool { return q.bytes > cmp.Or(q.Room, MaxBytes) }

// Push adds a job. The jobs of one connection and class are taken in order.
func (q *Queue[T]) Push(now time.Duration, job Job[T]) {
	job.Since = now
	c := &q.classes[job.Class]
	if c.oldest == nil { // a class saves nothing up while it is idle
		c.place = max(c.place, q.served)
		q.forgetIdle(&c.flow)
	}
	token := q.flowUnder(now, &c.flow, flowID{class: job.Class, token: job.Token})
	if token.waiting == 0 {
		q.forgetIdle(token)
	}
	conn := q.flowUnder(now, token, flowID{class: job.Class, token: job.Token, conn: job.Conn, ofConn: true})
	e := &entry[T]{Job: job, renewed: now, flow: conn}
	conn.push(e)
	c.count(conn, job.Units)
	e.keepTab()
	c.link(e)
	q.countOrder(e, 1)
	q.count++
	q.bytes += job.Bytes
}

// Passes reports whether a job would be taken as soon as it was pushed. If so it counts as served, and need not queue.
func (q *Queue[T]) Passes(now time.Duration, price Price, load Load) bool {
	if q.count > 0 || !q.elastic.permits(now, policies[price.Class], load) {
		return false
	}
	q.classes[price.Class].gauge.served += price.Units
	q.elastic.served(now, policies[price.Class], price.Cost)
	return true
}

// Take removes the job whose turn it is. It passes over the classes that the load leaves no room for.
func (q *Queue[T]) Take(now time.Duration, load Load) (job Job[T], found bool) {
	c := q.nextClass(now, load)
	if c == nil {
		return job, false
	}
	token := q.nextUnder(&c.flow)
	conn := q.nextUnder(token)
	job = q.remove(now, conn.first)
	q.noteServed(conn)
	if policies[job.Class].keepsTurn {
		c.renew(now, conn)
	}
	share := job.Cost + job.Later
	token.charge(now, share)
	c.charge(now, share)
	c.place = max(c.place, q.served) // nor while it is passed over
	q.served = c.place
	c.place += share / policies[job.Class].weight
	c.gauge.served, c.servedAt = c.gauge.served+job.Units, now
	q.elastic.served(now, policies[job.Class], job.Cost)
	return job, true
}

func (q *Queue[T]) nextClass(now time.Duration, load Load) (next *class[T]) {
	for i := range q.classes {
		c := &q.classes[i]
		if q.starves(now, Class(i), load) {
			c.place = min(c.place, q.served)
			return c
		}
		if c.oldest != nil && q.elastic.permits(now, policies[i], load) && (next == nil || c.place < next.place) {
			next = c
		}
	}
	return next
}

// Refuse removes a job that has waited too long, or for which there is no room, and says when it should come again.
// The jobs behind it on its connection follow it. Their client must hold back anyway, and one write then answers them all.
func (q *Queue[T]) Refuse(now time.Duration) (job Job[T], retryAfter time.Duration, found bool) {
	if q.refused == nil || q.refused.first == nil {
		q.refused = q.overdue(now)
	}
	if q.refused == nil {
		return job, 0, false
	}
	q.notePassedOver(now, q.refused)
	job = q.remove(now, q.refused.first)
	gauge := &q.classes[job.Class].gauge
	retryAfter = gauge.retryAfter(gauge.units)
	if policies[job.Class].keepsTurn { // its own jobs are refused with it, and a desk would sit idle for as long as they would take
		retryAfter = min(gauge.retryAfter(gauge.units-q.refused.units), turnRetry)
	}
	if job.Tab != nil {
		job.Tab.refusedUntil[job.Class] = now + retryAfter
	}
	return job, retryAfter, true
}

// overdue returns a connection whose first job has run out of patience. In a full queue it looks in the class
// that holds most, so that a few large requests cannot push out everyone's small ones. There it takes the oldest
// job's connection, unless the newest job's token holds more. The newest is what filled the queue, so that
// finds a flood without a search of all tokens.
func (q *Queue[T]) overdue(now time.Duration) *flow[T] {
	largest := &q.classes[0]
	for i := range q.classes {
		c := &q.classes[i]
		if c.oldest != nil && now-c.oldest.renewed >= policies[i].patience {
			return c.oldest.flow
		}
		if c.bytes > largest.bytes {
			largest = c
		}
	}
	if !q.Full() {
		return nil
	}
	oldest, newest := largest.oldest.flow, largest.newest.flow
	if newest.parent.bytes > oldest.parent.bytes {
		return newest
	}
	return oldest
}

// remove takes out an entry that is the first of its connection.
func (q *Queue[T]) remove(now time.Duration, e *entry[T]) Job[T] {
	c := &q.classes[e.Class]
	e.flow.pop()
	c.count(e.flow, -e.Units)
	if e.Tab != nil {
		e.Tab.last[e.Class] = now - e.Since
	}
	e.keepTab()
	c.unlink(e)
	q.countOrder(e, -1)
	q.count--
	q.bytes -= e.Bytes
	return e.Job
}

// keepTab records which job of the entry's connection now waits longest.
func (e *entry[T]) keepTab() {
	if e.Tab == nil {
		return
	}
	first := e.flow.first
	e.Tab.waits[e.Class] = first != nil
	if first != nil {
		e.Tab.oldest[e.Class] = first.Since
	}
}

// link makes an entry the newest.
func (c *class[T]) link(e *entry[T]) {
	e.older, e.newer = c.newest, nil
	if c.newest == nil {
		c.oldest = e
	} else {
		c.newest.newer = e
	}
	c.newest = e
}

func (c *class[T]) unlink(e *entry[T]) {
	if e.older == nil {
		c.oldest = e.newer
	} else {
		e.older.newer = e.newer
	}
	if e.newer == nil {
		c.newest = e.older
	} else {
		e.newer.older = e.older
	}
}
