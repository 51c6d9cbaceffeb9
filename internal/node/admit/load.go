package admit

import "time"

// Load is how the operators are keeping up, as the protocol reports it.
type Load struct {
	Full    bool          // as many writes are in flight as the majority can take
	Flowing bool          // there has lately been room for more, which another worker's queue may have taken
	Lagging bool          // this node declines every call, until it has fetched what it missed
	Backlog time.Duration // that the majority's answers spend in queues
	Stalled time.Duration // how long the turn or the sync that is under way has taken
	Spare   bool          // this node has time to spare, so a backlog is more likely a slow disk's or a slow line's

	Overdrawn  bool // some loop of this node has far more in flight, and would have to take part of a transition's outputs
	Collecting bool // this node's garbage, which takes a third of its cores for a moment
}

// A poll or a claim costs the peers more than it does this node, and nothing limits how many are in flight. So they
// could keep every queue between nodes long, and a desk with a few transitions at a time would get little done.
// Once the backlog shows, such elastic work gets only a part of what the other classes are served, and a trickle.
const (
	elasticBacklog = 8 * time.Millisecond
	elasticPart    = 8  // one in this many, of the others' cost
	elasticTrickle = 50 // and of the time that passes
	elasticBurst   = 2 * time.Millisecond
)

// An allowance is the cost that elastic work may have while the peers are behind.
type allowance struct{ left, at time.Duration }

func (a *allowance) permits(now time.Duration, p policy, load Load) bool {
	if p.paced && load.Full || p.pays && load.Overdrawn || p.reads && load.Collecting {
		return false
	}
	return !p.elastic || load.Spare || load.Backlog < elasticBacklog || a.left+(now-a.at)/elasticTrickle > 0
}

func (a *allowance) served(now time.Duration, p policy, cost time.Duration) {
	a.left = min(a.left+(now-a.at)/elasticTrickle, elasticBurst)
	a.at = now
	if p.elastic {
		a.left = max(a.left-cost, -elasticBurst)
	} else {
		a.left += cost / elasticPart
	}
}
