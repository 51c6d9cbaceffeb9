package serve

import (
	"context"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Any majority of one shard's holders can start and serve with no other node. So a revocation
// is safe only once a majority of operators have saved it on every node that holds shards.

// Confirm waits until all have saved this operator's list, or ctx ends.
// It returns the operators of which no node is known to have, and those of which only some are.
func (r *Revocations) Confirm(ctx context.Context) (lacking, partial []int) {
	var offers sync.WaitGroup
	defer offers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := map[wire.NodeID]bool{}
	for {
		lacking, partial = r.Lacking(), nil
		for operator := range r.server.Network.Operators {
			if slices.Contains(lacking, operator) {
				continue
			}
			holders := r.server.Cluster.Holders(uint8(operator))
			known := len(holders) > 0
			holders = slices.DeleteFunc(holders, r.savedBy)
			if !known || len(holders) > 0 {
				partial = append(partial, operator)
			}
			for _, node := range holders {
				if !asked[node] {
					asked[node] = true
					offers.Go(func() { r.offerUntilSaved(ctx, node) })
				}
			}
		}
		if len(lacking)+len(partial) == 0 || !pause.For(ctx, learnEvery) {
			return lacking, partial
		}
	}
}

func (r *Revocations) offerUntilSaved(ctx context.Context, node wire.NodeID) {
	for {
		r.offer(ctx, node, nil)
		if r.savedBy(node) || !pause.For(ctx, firstReoffer) {
			return
		}
	}
}

func (r *Revocations) savedBy(node wire.NodeID) bool {
	self := r.server.Self
	r.mu.Lock()
	defer r.mu.Unlock()
	return node == self || r.held[node][self.Operator] == r.Digests()[self.Operator]
}
