package tracing

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// A program that starts again may repeat thousands of ids at once. Their searches must leave its token room for payments.
const (
	searchesAtOnce     = 16
	longestSearchQueue = time.Minute
	mostFindsKept      = 4096

	// Unless its note is consumed, a search has the node read up to 512 KiB. This is about half of what a token may.
	mailboxReadsPerSecond, mailboxReadsAtFirst = 80, 256
)

// A SearchQueue paces a writer's searches for the notes of its earlier payments, and shares their answers.
type SearchQueue struct {
	turns           *semaphore.Weighted
	requests, reads *rate.Limiter

	mu    sync.Mutex
	found map[Consignment]time.Time // when the search began
}

// A Consignment is one transition's notes for one mailbox, which are delivered together.
type Consignment struct {
	Number  uint64
	Mailbox format.Address
}

func NewSearchQueue(tokenRate uint32) *SearchQueue {
	half := max(int(tokenRate/2), 1)
	return &SearchQueue{
		turns: semaphore.NewWeighted(searchesAtOnce), requests: rate.NewLimiter(rate.Limit(half), half),
		reads: rate.NewLimiter(mailboxReadsPerSecond, mailboxReadsAtFirst),
	}
}

// Confirm returns nil if a search that began after the question was asked has found a note of the same consignment.
func (q *SearchQueue) Confirm(ctx context.Context, c *remote.Conn, from api.Payer, d Delivery, asked time.Time) error {
	queue, cancel := context.WithTimeout(ctx, longestSearchQueue)
	defer cancel()
	if q.turns.Acquire(queue, 1) != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("%w: too many repeats wait for their notes to be found", link.ErrBusy))
	}
	defer q.turns.Release(1)
	wanted := Consignment{from.Number, d.Mailboxes[0]}
	if q.foundAt(wanted).After(asked) {
		return nil
	}
	if err := q.requests.Wait(ctx); err != nil {
		return err
	}
	began := time.Now()
	fate, err := findDelivery(ctx, c, from, d)
	if err == nil {
		q.keep(wanted, began)
	}
	if fate != api.Consumed {
		_ = q.reads.Wait(ctx) // which only holds up the next one
	}
	return err
}

func (q *SearchQueue) foundAt(c Consignment) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.found[c]
}

func (q *SearchQueue) keep(c Consignment, began time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.found == nil || len(q.found) >= mostFindsKept {
		q.found = map[Consignment]time.Time{}
	}
	q.found[c] = began
}
