package placement

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A shard is placed in two steps: on a node, and then on one of that node's loops. So a node that starts with
// more or fewer loops moves shards only on its own disk. The second step leaves the node's number out,
// so nodes with as many loops split their shards alike, and each loop has one peer at each operator.

const (
	// A node's loops share its cores, so a full one costs less than a full node, and a move stalls its shard just as long.
	// So only a load that has been uneven for minutes moves shards inside a node. Each such change doubles this.
	shortestLasting = 2 * time.Minute

	worthMovingInside = 1.2     // times as much strain as other pins would leave
	leastBusyLoop     = 100_000 // microseconds of work a second
)

// Mate returns the planner of another loop of the same node. It shares this one's table, pins, known nodes and room.
// No two of a node's planners may be used at once.
func (p *Planner) Mate(self uint32) *Planner {
	mate := &Planner{Self: self, Operator: p.Operator, Grace: p.Grace, Table: p.Table, first: p}
	p.mates = append(p.mates, mate)
	return mate
}

// followFirst begins a mate's Step.
func (p *Planner) followFirst() {
	if f := p.first; f != nil {
		p.Pins, p.Known, p.Joins, p.Sole, p.Retired = f.Pins, f.Known, f.Joins, f.Sole, f.Retired
	}
}

func (p *Planner) isMate(number uint32) bool { return wire.NodeOf(number) == wire.NodeOf(p.Self) }

// Ordered reports whether the last Step told this loop to hold a shard.
func (p *Planner) Ordered(id format.Shard) bool { return p.ordered.Has(id) }

// nodesOf returns the node of each loop.
func nodesOf(loops []uint32) []uint32 {
	nodes := make([]uint32, len(loops))
	for i, number := range loops {
		nodes[i] = wire.NodeOf(number)
	}
	return nodes
}

func loopsOf(node uint32, loops []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(loops), func(number uint32) bool { return wire.NodeOf(number) != node })
}

// split replaces each shard's node by one of its loops.
func split(homes, loops []uint32) {
	places := map[uint32]uint8{} // by node: a bit for each of its loops
	for _, number := range loops {
		places[wire.NodeOf(number)] |= 1 << wire.LoopOf(number)
	}
	splits := map[uint8][]uint32{}
	for shard, node := range homes {
		has := places[node]
		if splits[has] == nil {
			splits[has] = splitAmong(len(homes), has)
		}
		homes[shard] = wire.LoopNumber(node, int(splits[has][shard]%wire.MaxLoops))
	}
}

// splitAmong deals all shards evenly to some places. It hashes numbers that no node has, or it would repeat the choice of nodes.
func splitAmong(shards int, places uint8) []uint32 {
	var numbers []uint32
	for k := range uint32(wire.MaxLoops) {
		if places&(1<<k) != 0 {
			numbers = append(numbers, 1<<31+k)
		}
	}
	return spread(shards, numbers, (shards+len(numbers)-1)/len(numbers))
}

// lasting is the shards' load over many of a Balancer's spans.
type lasting struct {
	work    []float64 // by shard, in microseconds
	length  time.Duration
	changes int // of the pins, that it has caused
}

// levelLoops takes the mean work of a span that moved nothing between nodes. It reports whether it has changed the pins.
func (l *lasting) levelLoops(p *Planner, work []float64, span time.Duration) bool {
	if l.work == nil {
		l.work, l.length = make([]float64, len(work)), 0
	}
	for shard := range work {
		l.work[shard] += work[shard] * span.Seconds()
	}
	l.length += span
	if l.length < min(shortestLasting<<min(l.changes, 5), longestSpan) {
		return false
	}
	homes := slices.Clone(p.wanted)
	for _, node := range union(nodesOf(p.nodes)) {
		if loops := loopsOf(node, p.nodes); len(loops) > 1 && !slices.ContainsFunc(loops, p.isSilent) {
			l.levelNode(loops, homes)
		}
	}
	l.work = nil
	if slices.Equal(homes, p.wanted) {
		return false
	}
	l.changes++
	return p.Pins.Merge(p.Pins.NextInside(p.nodes, homes))
}

// levelNode changes the homes of one node's shards, if that is worth it.
func (l *lasting) levelNode(loops, homes []uint32) {
	var shards []int
	var work []float64
	var own []uint32
	for shard, home := range homes {
		if slices.Contains(loops, home) {
			shards, work, own = append(shards, shard), append(work, l.work[shard]/l.length.Seconds()), append(own, home)
		}
	}
	if len(shards) == 0 {
		return
	}
	s := newScale(work, own)
	s.floor = max(s.floor, leastBusyLoop)
	before := s.worst()
	s.level(loops)
	if before >= worthMovingInside*s.worst() {
		for i, shard := range shards {
			homes[shard] = s.homes[i]
		}
	}
}
