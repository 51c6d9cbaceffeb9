package pool

import (
	"cmp"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// longestToldPatience bounds what a door can ask for, since its operator may be the only slow one.
	longestToldPatience = 800 * time.Millisecond

	bulkPatience = 600 * time.Millisecond
	busyPatience = 300 * time.Millisecond // for a ping, at an operator that has said it is busy
	busyMemory   = time.Second            // after its wait has ended

	returnSpread = 6 * time.Second

	seedTime = 1500 * time.Millisecond // before trying the operator's next seed
	deadTime = 20 * time.Second        // of silence, before a dial or a connection is given up
)

// An operator is what a pool knows of one.
type operator struct {
	pool   *Pool
	number int

	conn      *Conn // nil while it is down
	dialing   *Conn
	dialEnded time.Time // when a dial or a connection last failed
	failures  int       // of them, in a row
	err       error     // the last of them
	downSince time.Time // the first of them
	followed  time.Time // when it last redirected the client

	reportedLost time.Time // to the Diary, or zero

	pace         retry.Pace
	gates        [classes]gate
	grant        wire.Grant    // the last; its windows are those of conn
	shunned      time.Time     // until when it is only a last resort
	unable       time.Time     // when it last said that it cannot serve; zero once it has saved a write, or is shunned anew
	movedTo      time.Time     // when a writer last came here from an operator that this one outdid
	ownDelay     time.Duration // the longest that this one told just after that
	outdoneBy    set           // the operators whose last pong told of far shorter waits
	doubted      bool          // it was away or could not serve, and has not said otherwise since
	overloadedAt time.Time     // when it last said so, of a request or of a connection
	raced        time.Time     // when it was last made a rival
}

func newOperator(p *Pool, number int) *operator {
	o := &operator{pool: p, number: number}
	for class := range classes {
		o.gates[class] = gate{owner: o, class: class}
	}
	return o
}

// patience is how long a write may take here before it counts as late.
func (o *operator) patience() time.Duration {
	p := o.pool
	patience := o.pace.Patience()
	if !o.pace.Known() { // what a slow operator has taught must not slow the search for the next
		patience = min(cmp.Or(p.quickest(), retry.FirstPatience), retry.FirstPatience)
		if o.conn != nil {
			patience = max(patience, 3*o.conn.roundTrip, o.conn.toldPatience())
		}
	}
	if o.servesAVisit() { // it has timed too little to know better than the operator
		patience = max(patience, 2*(o.grant.Delay()+o.grant.Queued[notesClass].Duration()))
	}
	if p.Bulk {
		patience = max(patience, bulkPatience)
	}
	return min(patience, retry.MaxPatience)
}

// quickest returns the least patience that any operator has taught, or 0.
func (p *Pool) quickest() (least time.Duration) {
	for _, o := range p.operators {
		if o.pace.Known() && (least == 0 || o.pace.Patience() < least) {
			least = o.pace.Patience()
		}
	}
	return least
}

// pingAfter is how long a request may go unanswered before the operator is pinged.
func (o *operator) pingAfter() time.Duration {
	patience := o.patience()
	return min(max(patience/2, o.pace.Usual()), patience)
}

// silenceLimit is how long a ping may go unanswered.
func (o *operator) silenceLimit() time.Duration {
	limit := o.patience() * 2 / 3
	if o.busyWriting() {
		return max(limit, busyPatience)
	}
	return limit
}

// observe learns the time of a write. One stall must not blunt the next failover.
func (o *operator) observe(took time.Duration) {
	o.pace.Observe(min(took, 2*max(o.patience(), o.pace.Patience())))
}

// dialTime is how long to wait for one node's welcome. It grows with the pace,
// or an overload would have every client dial again at once.
func (o *operator) dialTime() time.Duration {
	if card := o.pool.Network.Seat(o.number); len(o.pool.Network.Gateways[card.Key])+len(card.Seeds) > 1 {
		return seedTime + 4*o.patience()
	}
	return deadTime
}

// shun makes the operator a last resort for about this long.
func (o *operator) shun(d time.Duration) {
	if !o.isShunned() {
		o.unable = time.Time{} // that was an earlier spell
	}
	until := o.pool.Now.Add(o.pool.jitter(d))
	if until.After(o.shunned) {
		o.shunned = until
	}
}

// cameBack gives an operator that was away time to catch up, and has its clients return a few at a time.
func (o *operator) cameBack(away time.Duration) {
	o.doubted = o.doubted || away >= time.Second
	spread := o.pool.random.Int64N(int64(min(away, returnSpread)) + 1)
	o.shun(min(away, time.Second) + time.Duration(spread))
}

// welcome reports whether new requests should go here. It is a ping that finds out whether a doubted operator has caught up.
func (o *operator) welcome() bool {
	if o.doubted && o.conn != nil && !o.isShunned() {
		o.conn.alive(0)
		return false
	}
	return !o.isShunned() && !o.outdone()
}

func (o *operator) isShunned() bool { return o.pool.Now.Before(o.shunned) }

// isUnable reports whether it has said that it cannot serve, and is still shunned.
func (o *operator) isUnable() bool { return !o.unable.IsZero() && o.isShunned() }

// dropHeld has the requests that wait at its gates pick an operator again.
func (o *operator) dropHeld() {
	for class := range o.gates {
		o.gates[class].dropHeld()
	}
}

func (o *operator) compareShunned(other *operator) int {
	return cmp.Or(o.shunned.Compare(other.shunned), o.unable.Compare(other.unable))
}
