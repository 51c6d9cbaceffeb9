package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// A program that starts again may repeat thousands of ids at once. Their searches must leave its token room for payments.
const (
	searchesAtOnce     = 16
	longestSearchQueue = time.Minute
	mostFindsKept      = 4096

	// Unless its note is consumed, a search has the node read up to 512 KiB. This is about half of what a token may.
	mailboxReadsPerSecond, mailboxReadsAtFirst = 80, 256
)

// A searchQueue paces a writer's searches for the notes of its earlier payments, and shares their answers.
type searchQueue struct {
	turns           *semaphore.Weighted
	requests, reads *rate.Limiter

	mu    sync.Mutex
	found map[consignment]time.Time // when the search began
}

// A consignment is one transition's notes for one mailbox, which are delivered together.
type consignment struct {
	number  uint64
	mailbox Address
}

func newSearchQueue(tokenRate uint32) *searchQueue {
	half := max(int(tokenRate/2), 1)
	return &searchQueue{
		turns: semaphore.NewWeighted(searchesAtOnce), requests: rate.NewLimiter(rate.Limit(half), half),
		reads: rate.NewLimiter(mailboxReadsPerSecond, mailboxReadsAtFirst),
	}
}

// confirm returns nil if a search that began after the question was asked has found a note of the same consignment.
func (q *searchQueue) confirm(ctx context.Context, c *Client, from payer, d delivery, asked time.Time) error {
	queue, cancel := context.WithTimeout(ctx, longestSearchQueue)
	defer cancel()
	if q.turns.Acquire(queue, 1) != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("%w: too many repeats wait for their notes to be found", ErrBusy))
	}
	defer q.turns.Release(1)
	wanted := consignment{from.number, d.mailboxes[0]}
	if q.foundAt(wanted).After(asked) {
		return nil
	}
	if err := q.requests.Wait(ctx); err != nil {
		return err
	}
	began := time.Now()
	fate, err := c.findDelivery(ctx, from, d)
	if err == nil {
		q.keep(wanted, began)
	}
	if fate != Consumed {
		_ = q.reads.Wait(ctx) // which only holds up the next one
	}
	return err
}

func (q *searchQueue) foundAt(c consignment) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.found[c]
}

func (q *searchQueue) keep(c consignment, began time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.found == nil || len(q.found) >= mostFindsKept {
		q.found = map[consignment]time.Time{}
	}
	q.found[c] = began
}
