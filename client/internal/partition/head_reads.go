package partition

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
)

// headReads paces a writer's reads of its own head. Each serves all who asked before it began.
// Unlike the reads of repeats they may overlap, so that a slow one does not use up the time of the next one's askers.
type headReads struct {
	pace *rate.Limiter
	read func(context.Context) (format.Header, error)

	mu   sync.Mutex
	next *headRead // which has not begun, or nil
}

type headRead struct {
	begins time.Time
	askers int // under headReads.mu
	cancel context.CancelFunc

	done chan struct{}
	head format.Header
	err  error
}

// join returns a read that has yet to begin, and ends with the writer's life. The caller must leave it.
func (h *headReads) join(life context.Context) *headRead {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil {
		ctx, cancel := context.WithCancel(life)
		h.next = &headRead{begins: time.Now().Add(h.pace.Reserve().Delay()), cancel: cancel, done: make(chan struct{})}
		go h.run(ctx, h.next)
	}
	h.next.askers++
	return h.next
}

// leave ends a read with its last asker. One that has not begun keeps its turn for the next.
func (h *headReads) leave(r *headRead) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r.askers--
	if r.askers == 0 && r != h.next {
		r.cancel()
	}
}

func (h *headReads) run(ctx context.Context, r *headRead) {
	defer r.cancel()
	pause.For(ctx, time.Until(r.begins))
	h.mu.Lock()
	h.next = nil
	wanted := r.askers > 0
	h.mu.Unlock()
	if wanted {
		r.head, r.err = h.read(ctx)
	}
	close(r.done)
}

func (r *headRead) wait(ctx context.Context) (format.Header, error) {
	select {
	case <-r.done:
		return r.head, r.err
	case <-ctx.Done():
		return format.Header{}, context.Cause(ctx)
	}
}
