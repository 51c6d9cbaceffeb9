package partition

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
)

// State returns the last committed state that the writer knows.
func (w *Writer) State() api.State {
	head, _ := w.Book.Head()
	return api.State{Number: head.Number, Balances: slices.Clone(head.Balances)}
}

// Events yields the committed events after transition number after, and ends at the last.
// A number past the chain's end is ErrInvalid.
func (w *Writer) Events(after uint64) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		if err := w.Client.CheckCursor(w.Life, w.Key, after, w.State().Number); err != nil {
			yield(nil, err)
			return
		}
		w.replay(after, yield)
	}
}

// replay returns the last number that it yielded, and whether to go on.
func (w *Writer) replay(after uint64, yield func(*api.Event, error) bool) (uint64, bool) {
	for head, _ := w.Book.Head(); after < head.Number; {
		e, err := w.Book.EventAfter(after)
		if !yield(e, err) || err != nil {
			return after, false
		}
		after = e.Number
	}
	return after, true
}

// Watch is Events that waits for more, until ctx ends or the writer stops, which it yields as an error.
// While the loop is WriterOptions.MaxUnhandled behind, a desk's Follow waits for it.
func (w *Writer) Watch(ctx context.Context, after uint64) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		if err := w.Client.CheckCursor(ctx, w.Key, after, w.State().Number); err != nil {
			yield(nil, err)
			return
		}
		reader := w.keeper.NewReader(after, func() { w.Post(nil) })
		defer reader.Close()
		handle := func(e *api.Event, err error) bool {
			more := yield(e, err)
			if more && err == nil {
				reader.Passed(e.Number)
			}
			return more
		}
		for after := after; ; {
			var more bool
			_, advanced := w.Book.Head()
			ended := cmp.Or(context.Cause(ctx), w.Err())
			after, more = w.replay(after, handle)
			if !more {
				return
			}
			if ended != nil {
				yield(nil, ended)
				return
			}
			select {
			case <-advanced:
			case <-ctx.Done():
			case <-w.Done():
			}
		}
	}
}

// Refresh learns which of the transitions that a crash left open were committed,
// so that Events yields them. It does not claim the chain, and so fences nobody.
func (w *Writer) Refresh(ctx context.Context) error {
	var open int
	var from uint64
	if !w.InLoop(func() { open, from = len(w.Core.Pipeline()), w.State().Number+1 }) || open == 0 {
		return w.Err()
	}
	var headers []format.Header
	for stretch, err := range w.Client.Headers(ctx, w.Key, w.Key.Address(), from) {
		if err != nil {
			return err
		}
		headers = append(headers, stretch.Headers...)
		if len(headers) >= open {
			break
		}
	}
	w.InLoop(func() { w.Core.Learn(headers) })
	return w.Err()
}

// Trim deletes the committed events up to and including this number.
func (w *Writer) Trim(number uint64) error { return w.Book.Trim(w.Client.Net, number) }

// Trimmed returns the number up to which events were deleted. Events(Trimmed()) yields all that are kept.
func (w *Writer) Trimmed() uint64 { return w.Book.Trimmed.Load() }

// LimitEvents deletes the oldest events whenever the stored ones pass maxBytes, until ctx ends or the writer
// stops. It deletes none past the bookmark, so those that are not handled may pass the limit.
// A desk keeps a few bytes of each idempotency key, by which it finds the rest in its chain.
func (w *Writer) LimitEvents(ctx context.Context, maxBytes uint64) error {
	sizes := &folder.EventSizes{Book: w.Book, Limit: maxBytes, Last: w.Trimmed()}
	for {
		err := sizes.Count(ctx)
		if err == nil {
			err = sizes.Trim(w.Client.Net)
		}
		switch {
		case w.Err() != nil: // which has closed the store
			return w.Err()
		case err != nil:
			return err
		case !pause.For(ctx, folder.LimitEvery):
			return context.Cause(ctx)
		}
	}
}
