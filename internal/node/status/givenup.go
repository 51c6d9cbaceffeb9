package status

import (
	"context"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
)

// logGivenUp logs how many shards' copies a recovery had given up, if that is more than it has logged, and returns it.
func (n *Node) logGivenUp(ctx context.Context, logged int) int {
	loops, _ := loop.GetAll(ctx, n.Loops, (*protocol.Core).GivenUp)
	var shards wire.ShardSet
	for _, more := range loops {
		shards = shards.Union(more)
	}
	if shards.Len() > logged {
		n.Log.Warn("erased old copies that the last recovery did not merge, and fetching those shards anew",
			"shards", shards.Len())
	}
	return max(logged, shards.Len())
}
