package partition

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/pause"
)

// archiveToSkipTo returns the chain's last archive, if the writer knows nothing yet. Otherwise it is the zero one.
func (w *Writer) archiveToSkipTo(ctx context.Context) (*archive.Manifest, error) {
	// A refusal here may be of an id that another folder has paid since. It is answered without a search.
	_, ownID, err := w.Book.Store.Next(layout.IDPrefix, string(layout.IDPrefix[0]+1))
	if err != nil || ownID != nil || w.Book.Register.Known() > 0 {
		return new(archive.Manifest), err
	}
	m, _, err := w.shelf().Latest(ctx)
	if err != nil {
		return new(archive.Manifest), api.OnlyIfPassing(ctx, err)
	}
	return m, nil
}

// skipTo takes the live records of an archive, unless that is empty or past the head.
func (w *Writer) skipTo(ctx context.Context, m *archive.Manifest, head uint64) error {
	if m.Number == 0 || m.Number > head {
		return nil
	}
	parts, err := w.stageArchive(ctx, m, head)
	if err != nil {
		return api.OnlyIfPassing(ctx, err)
	}
	return w.Book.Skip(m.Number, slip.Time(m.Horizon), parts)
}

// stageArchive reads an archive's live records, and returns the calls that store them.
func (w *Writer) stageArchive(ctx context.Context, m *archive.Manifest, head uint64) ([]func() error, error) {
	parts := make([]func() error, (m.Records.Pages+archive.PartPages-1)/archive.PartPages)
	progress := w.countProgress(0, head)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(folder.ArchiveReaders)
	for i := range parts {
		group.Go(func() error {
			records, err := archive.ReadRecords(ctx, w.shelf(), m.Records, uint64(i)*archive.PartPages)
			if err != nil {
				return err
			}
			edits := make([]statestore.Edit, len(records))
			for j, record := range records {
				edits[j] = statestore.Edit{Key: layout.RecordPrefix + record.Key, Value: record.Value}
			}
			parts[i], err = w.Book.Store.Stage(edits)
			progress(m.Number / uint64(len(parts)))
			return err
		})
	}
	return parts, group.Wait()
}

// fillGap reads what is left of the gap.
func (w *Writer) fillGap(ctx context.Context, readers int, progress func(count uint64)) error {
	filled, end := w.Book.Gap.Bounds()
	store := func(l *history.Legacy) error { return w.Book.Gap.Fill(w.Book.Store, l) }
	return w.readSpans(ctx, folder.Reading{After: filled, To: end, Readers: readers, OnlyLasting: true, OnlyCrumbs: true, Store: store, Progress: progress})
}

// fillDesksGap is fillGap, but leaves a teller's as it is.
func (w *Writer) fillDesksGap(ctx context.Context, readers int, progress func(count uint64)) error {
	w.Book.Forgetting.Turning.RLock()
	defer w.Book.Forgetting.Turning.RUnlock()
	if w.Book.Gap.Since() > 0 {
		return nil
	}
	return w.fillGap(ctx, readers, progress)
}

// keepFillingGap outlasts any outage.
func (w *Writer) keepFillingGap() {
	for {
		err := w.fillDesksGap(w.Life, folder.FillReaders, func(uint64) {})
		if err == nil {
			return
		}
		if !api.Passing(err) || !pause.For(w.Life, time.Second) {
			w.halt(cmp.Or(w.Err(), err))
			return
		}
	}
}
