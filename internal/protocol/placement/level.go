package placement

import (
	"cmp"
	"slices"
)

const (
	leastBusy = 10_000 // microseconds of work a second; a node with less is never in the way
	levelled  = 1.05   // the strain at which a node stops giving shards away
)

// A scale weighs the nodes of one placement.
type scale struct {
	work  []float64 // by shard, in microseconds a second
	homes []uint32
	floor float64 // what any node may carry

	total, heaviest map[uint32]float64 // by node: all its shards' work, and the most of any one
}

func newScale(work []float64, homes []uint32) *scale {
	s := &scale{work: work, homes: slices.Clone(homes), total: map[uint32]float64{}, heaviest: map[uint32]float64{}}
	all := 0.0
	for shard, node := range homes {
		s.add(shard, node)
		all += work[shard]
	}
	// The busiest shard bounds the operator, so nothing is gained by levelling nodes that carry far less.
	s.floor = max(all/float64(len(s.total)), slices.Max(work)/2, leastBusy)
	return s
}

func (s *scale) add(shard int, node uint32) {
	s.homes[shard] = node
	s.total[node] += s.work[shard]
	s.heaviest[node] = max(s.heaviest[node], s.work[shard])
}

// strain is a node's work, as a multiple of the least that it could have.
func (s *scale) strain(node uint32) float64 {
	return s.total[node] / max(s.floor, s.heaviest[node])
}

// worst is the highest strain of any node, and at least 1.
func (s *scale) worst() float64 {
	worst := 1.0
	for node := range s.total {
		worst = max(worst, s.strain(node))
	}
	return worst
}

// level moves shards from the strained ones of these nodes to the lightest. The heaviest go first, so that few
// have to. But a node keeps its very heaviest: that has the most to copy, and the most clients to disturb.
func (s *scale) level(nodes []uint32) {
	shards := make([]int, len(s.work))
	for shard := range shards {
		shards[shard] = shard
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(s.work[b], s.work[a]) })
	keepsOne := map[uint32]bool{}
	for _, shard := range shards {
		from, work := s.homes[shard], s.work[shard]
		if keepsOne[from] && work > 0 && s.strain(from) > levelled && slices.Contains(nodes, from) {
			to := slices.MinFunc(nodes, func(a, b uint32) int { return cmp.Compare(s.total[a], s.total[b]) })
			if after := s.total[to] + work; after <= levelled*s.floor || after <= s.total[from]-work {
				s.total[from] -= work
				s.add(shard, to)
			}
		}
		keepsOne[from] = true
	}
}
