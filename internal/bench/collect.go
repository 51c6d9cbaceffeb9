package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/pause"
)

const (
	// collectAfter is how long after a payment a wallet comes online.
	collectAfter = 250 * time.Millisecond
	// maxCollecting is how many wallets are online at once.
	maxCollecting = 512
)

// A collector keeps the queue of wallets that were paid and will come online.
type collector struct {
	mu      sync.Mutex
	wallets map[int]*collecting // every one that was ever paid
	queue   []*collecting
}

type collecting struct {
	wallet int
	at     time.Time
	queued bool
	online sync.Mutex // two sessions of a wallet would fence each other
}

func (c *collector) paid(wallet int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wallets == nil {
		c.wallets = map[int]*collecting{}
	}
	w := c.wallets[wallet]
	if w == nil {
		w = &collecting{wallet: wallet}
		c.wallets[wallet] = w
	}
	if !w.queued {
		w.queued, w.at, c.queue = true, time.Now().Add(collectAfter), append(c.queue, w)
	}
}

// next returns the first wallet in the queue, if its time has come.
func (c *collector) next() *collecting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 || time.Now().Before(c.queue[0].at) {
		return nil
	}
	w := c.queue[0]
	c.queue = c.queue[1:]
	return w
}

// arrived lets a later payment queue the wallet again.
func (c *collector) arrived(w *collecting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w.queued = false
}

// collect brings paid wallets online, until ctx ends. The drain sees to those that it misses.
func (r *run) collect(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	online := make(chan struct{}, maxCollecting)
	for r.WalletCollectAt.Reach(ctx, r.start) {
		w := r.collector.next()
		if w == nil {
			pause.For(ctx, 2*time.Millisecond)
			continue
		}
		online <- struct{}{}
		sessions.Go(func() {
			defer func() { <-online }()
			w.online.Lock()
			defer w.online.Unlock()
			r.collector.arrived(w)
			r.trouble.warn("collect a wallet's notes", r.receiveAsWallet(ctx, w.wallet))
		})
	}
}

// receiveAsWallet is a wallet's whole session. It starts with its key alone.
func (r *run) receiveAsWallet(ctx context.Context, wallet int) error {
	return r.receiveAs(ctx, wallet, r.walletKey(wallet))
}

func (r *run) receiveAs(ctx context.Context, connection int, key client.Key) error {
	conn := r.wallets.use(connection, 1)
	defer conn.calls.Done()
	_, err := receive(ctx, conn.Client, key, r.recording(key, ""))
	return err
}

// receive consumes what waits for key now, and returns the state after that.
func receive(ctx context.Context, c *client.Client, key client.Key, options client.WriterOptions) (client.State, error) {
	w, err := c.OpenWriter(ctx, key, options)
	if err != nil {
		return client.State{}, err
	}
	err = w.Claim(ctx)
	if err == nil {
		err = w.Receive(ctx)
	}
	return w.State(), errors.Join(err, w.Close())
}
