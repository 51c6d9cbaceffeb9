package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
)

// Confirm returns nil if no newer writer had claimed the chain when it was called, and otherwise ErrFenced. Call it after Claim.
func (w *Writer) Confirm(ctx context.Context) error {
	var confirmed func() bool
	return w.Await(ctx, func() bool {
		if confirmed == nil {
			confirmed = w.Core.Confirm()
		}
		return confirmed()
	})
}

// HasClaimed reports whether the writer is known to have fenced all earlier ones. It may be called after Close.
func (w *Writer) HasClaimed() (granted bool) {
	if !w.InLoop(func() { granted = w.Core.Granted() }) {
		<-w.exited
		return w.Core.Granted()
	}
	return granted
}

// CheckCurrent returns nil if the chain still leads to the writer's State, and no other writer has added to it. Unlike Confirm, that holds up no payment.
// After a claim, calls share their reads, and may wait up to a second for their turn.
func (w *Writer) CheckCurrent(ctx context.Context) error { return w.CheckCurrentWithin(ctx, 0) }

// CheckCurrentWithin is CheckCurrent that gives the operators so long, not counting the wait for a turn. 0 sets no limit of its own.
func (w *Writer) CheckCurrentWithin(ctx context.Context, limit time.Duration) error {
	if err := w.Err(); err != nil {
		return err
	}
	if !w.HasClaimed() {
		ctx, cancel := within(ctx, time.Now(), limit)
		defer cancel()
		_, err := w.ReadRegister(ctx)
		return err
	}
	before, _ := w.Book.Head()
	read := w.heads.join(w.Life)
	defer w.heads.leave(read)
	ctx, cancel := within(ctx, read.begins, limit)
	defer cancel()
	head, err := read.wait(ctx)
	if err != nil {
		return err
	}
	hash, known := head.Hash(w.Client.Net), false
	if head.Number < before.Number || head.Number > 0 && head.Number == before.Number && hash != before.Hash {
		return writer.ErrAstray
	}
	w.InLoop(func() {
		stored, _ := w.Book.Head()
		known = head.Number <= stored.Number || slices.ContainsFunc(w.Core.Pipeline(), func(t *writer.Transition) bool { return t.Hash == hash })
	})
	if known {
		return nil
	}
	return w.Confirm(ctx)
}

func within(ctx context.Context, from time.Time, limit time.Duration) (context.Context, context.CancelFunc) {
	if limit == 0 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, from.Add(limit))
}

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
