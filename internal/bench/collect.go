package bench

import (
	"context"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/pause"
)

const (
	// collectAfter is how long after a payment a wallet comes online, and how long until it tries again.
	collectAfter = 250 * time.Millisecond
	lookEvery    = 2 * time.Millisecond // at an empty queue
)

// A collector keeps the queue of wallets that were paid and will come online.
type collector struct {
	mu      sync.Mutex
	wallets map[int]*collecting // every one that was ever paid
	queue   []*collecting
	open    int // collections that are queued or under way
}

type collecting struct {
	wallet int
	at     time.Time
	queued bool
	owed   int        // payments that were saved, less the notes that it has collected
	online sync.Mutex // one collection at a time
}

func (c *collector) paid(wallet int, saved bool) {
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
	if saved {
		w.owed++
	}
	c.enqueue(w)
}

func (c *collector) enqueue(w *collecting) {
	if w.queued {
		return
	}
	w.queued, w.at = true, time.Now().Add(collectAfter)
	c.queue = append(c.queue, w)
	c.open++
}

// next returns the first wallet in the queue, if its time has come.
func (c *collector) next() (w *collecting, due time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 || time.Now().Before(c.queue[0].at) {
		return nil, due
	}
	w = c.queue[0]
	c.queue = c.queue[1:]
	return w, w.at
}

// arrived lets a later payment queue the wallet again.
func (c *collector) arrived(w *collecting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w.queued = false
}

// left has a wallet come back if its collection failed, or a payment had not reached its mailbox yet.
func (c *collector) left(w *collecting, notes int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w.owed -= notes
	if err != nil || w.owed > 0 {
		c.enqueue(w)
	}
	c.open--
}

func (c *collector) idle() (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open == 0, nil
}

func (r *run) walletsFrom() time.Time { return r.start.Add(r.WalletCollectAt.Duration()) }

// collect brings paid wallets online, from one time until ctx ends. The drain sees to those that it leaves out.
func (r *run) collect(ctx context.Context, from time.Time) {
	var sessions crew
	online := make(chan struct{}, r.WalletsOnline)
	pause.For(ctx, time.Until(from))
	for ctx.Err() == nil {
		w, due := r.collector.next()
		if w == nil {
			pause.For(ctx, lookEvery)
			continue
		}
		if due.Before(from) {
			due = from
		}
		online <- struct{}{}
		sessions.start(func() {
			defer func() { <-online }()
			r.collectOnce(ctx, w, due)
		})
	}
	leftOut := r.collector.waiting()
	sessions.finish()
	if r.WalletCollectAt < r.Duration {
		r.collections.Add(leftOut...)
	}
}

// waiting returns the collections that are queued.
func (c *collector) waiting() (errands []figures.Errand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.queue {
		errands = append(errands, figures.Errand{Due: history.At(w.at), Began: history.Never, End: history.Never})
	}
	return errands
}

func (r *run) collectOnce(ctx context.Context, w *collecting, due time.Time) {
	w.online.Lock()
	defer w.online.Unlock()
	r.collector.arrived(w)
	device := r.wallet(w.wallet)
	timed := r.errand(&r.collections, device.key.Address(), due)
	err := timed(device.join().collect(ctx))
	device.leave()
	r.trouble.warn("collect a wallet's notes", err)
	r.collector.left(w, int(device.received.Swap(0)), err)
}

// awaitCollections gives the wallets that were paid last as long to collect as a sender has to send.
func (r *run) awaitCollections(ctx context.Context) {
	if r.WalletCollectAt >= r.Duration {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = pause.Until(ctx, lookEvery, r.collector.idle) // the rest are reported as left out
}
