package chainread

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

// Inherit stores the payouts and the edits of the transitions up to the last, which names a snapshot. It may leave a gap.
func (rd *Reader) Inherit(ctx context.Context, last *format.Header, snapshot uint64, archived *archive.Manifest) error {
	rd.Book.Forgetting.Turning.RLock()
	defer rd.Book.Forgetting.Turning.RUnlock()
	head := last.Number
	rd.Book.ReachFor(rd.Client.Net, last)
	if last.Account == (format.Hash{}) && archived.Number == 0 { // no desk writes a snapshot, so a thief did
		rd.Book.Register.SkipTo(min(snapshot, head))
	}
	base := rd.Book.Register.Known()
	if err := rd.skipTo(ctx, archived, head); err != nil {
		return err
	}
	after := rd.Book.Register.Known()
	progress := rd.CountProgress(after-base, head-base)
	return rd.ReadSpans(ctx, folder.Reading{After: after, To: head, Readers: folder.AuditReaders, Store: rd.Book.Inherit, Progress: progress})
}

// CountProgress returns a function that reports so many more transitions as read. Any goroutine may call it.
func (rd *Reader) CountProgress(done, total uint64) func(count uint64) {
	var mu sync.Mutex
	return func(count uint64) {
		mu.Lock()
		defer mu.Unlock()
		done += count
		rd.CaughtUpTo(done, total)
	}
}

func (rd *Reader) ReadSpans(ctx context.Context, r folder.Reading) error {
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
		group.Go(func() error { return rd.readSpan(ctx, &r, s) })
	}
	interrupted := context.Cause(ctx)
	return cmp.Or(group.Wait(), interrupted)
}

func (rd *Reader) readSpan(ctx context.Context, r *folder.Reading, s *folder.Span) error {
	parts := []*history.ChainSummary{r.SummaryAfter(s.From - 1)}
	for page, err := range rd.Client.Walk(ctx, rd.Key, wire.ReadChain{Partition: rd.Key.Address(), From: s.From, Changes: true}, s.To) {
		part := parts[len(parts)-1]
		before := part.To
		if err == nil {
			err = folder.Add(part, rd.Client.Net, rd.Key, page, s.To)
		}
		if err == nil && (len(part.Entries) >= folder.StagedEntries || part.To == s.To && len(part.Entries) >= folder.LeastStaged) {
			err = folder.Stage(part, rd.Book.Store)
			parts = append(parts, r.SummaryAfter(part.To))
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
