package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/pause"
)

// rootEvery is the pause between reads of the root. Settle times and root lags include it.
const rootEvery = 20 * time.Millisecond

// watchRoots is the reader whose sight of a root counts as its publication.
func (r *run) watchRoots(ctx context.Context) {
	c := r.newClient()
	defer c.Close()
	for pause.For(ctx, rootEvery) {
		_, err := r.readRoot(ctx, c, 0)
		r.trouble.warn("read a root", err)
	}
}

// crossCheckRoots reads through each operator in turn with a client that has seen no
// root before, and so cannot hide one that went back.
func (r *run) crossCheckRoots(ctx context.Context) {
	for reader := 1; pause.For(ctx, 250*time.Millisecond); reader++ {
		c := r.newClient(func(o *client.Options) { o.Via, o.Timeout = []int{reader % r.Operators}, time.Second })
		_, _ = r.readRoot(ctx, c, uint64(reader)) // that operator may be down
		c.Close()
	}
}

// memberKey is one that may read the account's roots.
func (r *run) memberKey() client.Key {
	if r.offersLoad() {
		return r.keys[r.Part]
	}
	return r.tellers[0].key.Key
}

func (r *run) readRoot(ctx context.Context, c *client.Client, reader uint64) (*client.Root, error) {
	began := history.Now()
	root, err := c.Root(ctx, r.memberKey(), r.Account)
	if err == nil {
		read := history.RootReadOf(reader, began, history.Now(), root)
		r.record.Roots.Add(read)
		r.tracer.rooted(&read)
	}
	return root, err
}

// awaitRoot waits for a root that covers these transitions of desks.
func (r *run) awaitRoot(ctx context.Context, heads map[history.Party]uint64) error {
	behind := func(l client.Leaf) bool { return l.Number < heads[history.PartyOf(l.Partition)] }
	c := r.newClient()
	defer c.Close()
	for limit := time.Now().Add(patience); pause.For(ctx, rootEvery); {
		if root, err := r.readRoot(ctx, c, 1<<32); err == nil && !slices.ContainsFunc(root.Leaves, behind) {
			return nil
		} else if time.Now().After(limit) {
			return fmt.Errorf("no root covered the desks' last transitions within %v (last error: %v)", patience, err)
		}
	}
	return ctx.Err()
}

// audit waits for a root that covers the ends of all desks, and has the first process audit it from the start.
func (r *run) audit(ctx context.Context) error {
	ends := map[history.Party]uint64{}
	for end := range r.record.Ends.All() {
		ends[end.Partition] = end.Number
	}
	if err := r.awaitRoot(ctx, ends); err != nil {
		return err
	}
	// One is enough. All would read the same chains, on one token's allowance.
	if _, err := meet(ctx, r, "covered by a root", true); err != nil || r.Part != 0 {
		return err
	}
	c := r.newClient()
	defer c.Close()
	if _, err := c.Audit(ctx, r.memberKey(), r.Account, nil, nil); err != nil {
		return fmt.Errorf("audit the treasury: %w", err)
	}
	return nil
}
