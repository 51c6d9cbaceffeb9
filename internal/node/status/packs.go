package status

import (
	"slices"

	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A loop that takes a shard over lists its source's packs, and the source goes on listing them.

// countRepeats finds by how many bytes the loops' lists overlap. It takes a folder at a time, so it holds up no loop.
func (n *Node) countRepeats() {
	var repeated uint64
	for folder := range 1 << 8 {
		list := func(core *protocol.Core) []pack.Pack { return core.PacksIn(byte(folder)) }
		lists, _ := loop.GetAll(n.life, n.Loops, list)
		seen := map[pack.ID]bool{}
		for _, p := range slices.Concat(lists...) {
			if seen[p.ID] {
				repeated += p.Size
			}
			seen[p.ID] = true
		}
	}
	n.repeatedBytes.Store(repeated)
}

// dropRepeats takes that overlap out of the sum of the loops' figures.
func (s *storage) dropRepeats(repeated uint64) {
	if repeated > 0 && repeated < s.archived {
		s.unread = uint64(float64(s.unread) * float64(s.archived-repeated) / float64(s.archived))
		s.archived -= repeated
	}
}
