package status

import (
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
)

// markAge is how many milliseconds ago the last recovery was marked, by the loop that knows the latest.
// It is nil if none was, or the network's time is not known.
func (n *Node) markAge() (least *int64) {
	ages, _ := loop.GetAll(n.life, n.Loops, func(core *protocol.Core) *int64 { // a node that is stopping gives none
		now, marked := core.NetworkTime(), core.Mark().Fence
		if now == 0 || marked == 0 {
			return nil
		}
		return new(int64(now) - int64(marked))
	})
	for _, age := range ages {
		if age != nil && (least == nil || *age < *least) {
			least = age
		}
	}
	return least
}
