package placement

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// WeighEvery is how often a node that has work tells its operator's Balancer of it.
	WeighEvery = 500 * time.Millisecond

	// Each move copies a shard, and leaves it one more lane. So each change of the pins doubles the
	// span over which the load is next averaged, and only an hour without a change halves it.
	// A desk that is busy for seconds at a time then soon stops moving anything.
	shortestSpan = 2 * time.Second
	longestSpan  = time.Hour

	worthMoving = 1.1 // times as much strain as other pins would leave
)

// A Load is the work that a shard makes for its node, in microseconds a second.
type Load struct {
	Shard format.Shard
	Work  uint32
}

// Code implements codec.Value.
func (l *Load) Code(c *codec.Coder) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.Work)
}

// Loads returns the load of each shard that had some work in a span of time.
// It returns nothing for a node that has too little in all to matter.
func Loads(work []time.Duration, span time.Duration) (loads []Load) {
	total := 0.0
	for shard, spent := range work {
		if rate := float64(spent.Microseconds()) / span.Seconds(); rate >= 1 {
			loads, total = append(loads, Load{format.Shard(shard), uint32(rate)}), total+rate
		}
	}
	if total < leastBusy/10 {
		return nil
	}
	return loads
}

// A Balancer pins shards, so that a busy one gets a node nearly to itself, and the other nodes are level.
// It runs on an operator's lowest live node, and does no I/O.
type Balancer struct {
	reports map[uint32]report

	sum     []float64 // by shard, of this span's samples
	samples int
	began   time.Duration
	span    time.Duration
	version uint64        // of the pins
	changed time.Duration // when the span last did

	lasting lasting
}

type report struct {
	at    time.Duration
	loads []Load
	full  bool
}

// Hear takes a node's latest loads, and whether it was overloaded all that while.
func (b *Balancer) Hear(now time.Duration, node uint32, loads []Load, full bool) {
	if b.reports == nil {
		b.reports = map[uint32]report{}
	}
	b.reports[node] = report{now, loads, full}
}

// Disregard forgets the load so far, since a node is catching up. That one lacks its clients and drops transitions,
// so its work is not what it will be.
func (b *Balancer) Disregard() { b.sum, b.lasting.work = nil, nil }

// Busy reports whether any node has lately had work.
func (b *Balancer) Busy() bool { return len(b.reports) > 0 }

// Step is called at each WeighEvery. At the end of a span it may change the planner's pins, and reports whether it did.
func (b *Balancer) Step(now time.Duration, p *Planner) bool {
	b.fitSpan(now, p.Pins.Version)
	for node, r := range b.reports {
		if now-r.at > 3*WeighEvery {
			delete(b.reports, node)
		}
	}
	if !b.Busy() || p.rearranging() || b.overloaded(p) {
		b.Disregard()
	}
	if b.sum == nil { // by the next step, every node has reported on the same traffic
		b.begin(now, p)
		return false
	}
	b.sample(p)
	// The operators see the same traffic. The first to act is copied by the others, so they do not act together.
	if now-b.began < b.span+time.Duration(p.Operator)*WeighEvery {
		return false
	}
	work := b.mean()
	b.sum = nil
	s := newScale(work, nodesOf(p.wanted))
	before := s.worst()
	s.level(union(nodesOf(slices.DeleteFunc(slices.Clone(p.nodes), p.isSilent))))
	if before < worthMoving*s.worst() {
		return b.lasting.levelLoops(p, work, now-b.began)
	}
	return p.Pins.Merge(p.Pins.Next(union(nodesOf(p.nodes)), s.homes))
}

// overloaded reports whether every live node is. No move would help, and the loads show only what gets through.
func (b *Balancer) overloaded(p *Planner) bool {
	hasRoom := func(loop uint32) bool { return !p.isSilent(loop) && !b.reports[wire.NodeOf(loop)].full }
	return !slices.ContainsFunc(p.nodes, hasRoom)
}

// Copy takes another operator's newer pins, if they are for the same nodes and do no harm here. It reports whether it did.
// Operators that place alike have four peers a node, and the largest batches.
func (b *Balancer) Copy(p *Planner, theirs Pins) bool {
	if theirs.Version <= p.Pins.Version || len(p.nodes) == 0 || !slices.Equal(theirs.Nodes, union(nodesOf(p.nodes))) {
		return false
	}
	if b.sum != nil && b.samples > 0 {
		work := b.mean()
		homes := theirs.Homes(len(work), p.nodes)
		worse := func(then, now []uint32) bool {
			return newScale(work, then).worst() > worthMoving*newScale(work, now).worst()
		}
		// Pins between nodes are made without a look at the loops, so those count only if no shard changes its node.
		if nodes := nodesOf(homes); worse(nodes, nodesOf(p.wanted)) || slices.Equal(nodes, nodesOf(p.wanted)) && worse(homes, p.wanted) {
			return false
		}
	}
	return p.Pins.Merge(theirs)
}

func (b *Balancer) fitSpan(now time.Duration, version uint64) {
	switch {
	case b.span == 0:
		b.span, b.changed = shortestSpan, now
	case version != b.version:
		b.span, b.changed, b.sum = min(2*b.span, longestSpan), now, nil
	case now-b.changed >= longestSpan:
		b.span, b.changed = max(b.span/2, shortestSpan), now
	}
	b.version = version
}

func (b *Balancer) begin(now time.Duration, p *Planner) {
	b.sum, b.samples, b.began = nil, 0, now
	if b.Busy() {
		b.sum = make([]float64, len(p.Table))
	}
}

// sample counts each shard's load as its holder gave it.
func (b *Balancer) sample(p *Planner) {
	b.samples++
	for node, r := range b.reports {
		for _, load := range r.loads {
			if int(load.Shard) < len(p.Table) && wire.NodeOf(p.Table[load.Shard].Node) == wire.NodeOf(node) {
				b.sum[load.Shard] += float64(load.Work)
			}
		}
	}
}

func (b *Balancer) mean() []float64 {
	work := make([]float64, len(b.sum))
	for shard, sum := range b.sum {
		work[shard] = sum / float64(b.samples)
	}
	return work
}
