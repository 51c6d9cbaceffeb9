package partition

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// inherit stores the payouts and the edits of the transitions up to the last, which names a snapshot. It may leave a gap.
func (w *Writer) inherit(ctx context.Context, last *format.Header, snapshot uint64, archived *archive.Manifest) error {
	w.Book.Forgetting.Turning.RLock()
	defer w.Book.Forgetting.Turning.RUnlock()
	head := last.Number
	w.Book.ReachFor(w.Client.Net, last)
	if last.Account == (format.Hash{}) { // no desk writes a snapshot, so a thief did
		w.Book.Register.SkipTo(min(snapshot, head))
	}
	base := w.Book.Register.Known()
	if err := w.skipTo(ctx, archived, head); err != nil {
		return err
	}
	after := w.Book.Register.Known()
	progress := w.countProgress(after-base, head-base)
	return w.readSpans(ctx, folder.Reading{After: after, To: head, Readers: folder.AuditReaders, Store: w.Book.Inherit, Progress: progress})
}

// countProgress returns a function that reports so many more transitions as read. Any goroutine may call it.
func (w *Writer) countProgress(done, total uint64) func(count uint64) {
	var mu sync.Mutex
	return func(count uint64) {
		mu.Lock()
		defer mu.Unlock()
		done += count
		w.caughtUpTo(done, total)
	}
}

func (w *Writer) readSpans(ctx context.Context, r folder.Reading) error {
	if r.After >= r.To {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Readers)
	length := min(max((r.To-r.After)/folder.AuditReaders+1, folder.MinInheritSpan), folder.MaxInheritSpan)
	turn := make(chan struct{})
	close(turn)
	for from := r.After + 1; from <= r.To && ctx.Err() == nil; from += length {
		s := &folder.Span{From: from, To: min(from+length-1, r.To), Turn: turn, Ended: make(chan struct{})}
		turn = s.Ended
		group.Go(func() error { return w.readSpan(ctx, &r, s) })
	}
	interrupted := context.Cause(ctx)
	return cmp.Or(group.Wait(), interrupted)
}

func (w *Writer) readSpan(ctx context.Context, r *folder.Reading, s *folder.Span) error {
	parts := []*history.Legacy{r.LegacyAfter(s.From - 1)}
	for page, err := range w.Client.Walk(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: s.From, Changes: true}, s.To) {
		part := parts[len(parts)-1]
		before := part.To
		if err == nil {
			err = folder.Add(part, w.Client.Net, w.Key, page, s.To)
		}
		if err == nil && (len(part.Entries) >= folder.StagedEntries || part.To == s.To && len(part.Entries) >= folder.LeastStaged) {
			err = folder.Stage(part, w.Book.Store)
			parts = append(parts, r.LegacyAfter(part.To))
		}
		if err != nil {
			return err
		}
		r.Progress(part.To - before)
	}
	select {
	case <-s.Turn:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for _, part := range parts {
		if err := r.Store(part); err != nil {
			return err
		}
	}
	close(s.Ended)
	return nil
}
