package chainread

import (
	"context"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/slip"
)

// ArchiveToSkipTo returns the chain's last archive, if the writer knows nothing yet. Otherwise it is the zero one.
func (rd *Reader) ArchiveToSkipTo(ctx context.Context) (*archive.Manifest, error) {
	// A refusal here may be of an id that another folder has paid since. It is answered without a search.
	_, ownID, err := rd.Book.Store.Next(layout.IDPrefix, string(layout.IDPrefix[0]+1))
	if err != nil || ownID != nil || rd.Book.Register.Known() > 0 {
		return new(archive.Manifest), err
	}
	m, _, err := rd.Shelf().Latest(ctx)
	if err != nil {
		return new(archive.Manifest), api.OnlyIfPassing(ctx, err)
	}
	return m, nil
}

// skipTo takes the live records of an archive, unless that is empty or past the head.
func (rd *Reader) skipTo(ctx context.Context, m *archive.Manifest, head uint64) error {
	if m.Number == 0 || m.Number > head {
		return nil
	}
	parts, err := rd.stageArchive(ctx, m, head)
	if err != nil {
		return api.OnlyIfPassing(ctx, err)
	}
	return rd.Book.Skip(m.Number, slip.Time(m.Horizon), parts)
}

// stageArchive reads an archive's live records, and returns the calls that store them.
func (rd *Reader) stageArchive(ctx context.Context, m *archive.Manifest, head uint64) ([]func() error, error) {
	parts := make([]func() error, (m.Records.Pages+archive.PartPages-1)/archive.PartPages)
	progress := rd.CountProgress(0, head)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(folder.ArchiveReaders)
	for i := range parts {
		group.Go(func() error {
			records, err := archive.ReadRecords(ctx, rd.Shelf(), m.Records, uint64(i)*archive.PartPages)
			if err != nil {
				return err
			}
			edits := make([]statestore.Edit, len(records))
			for j, record := range records {
				edits[j] = statestore.Edit{Key: layout.RecordPrefix + record.Key, Value: record.Value}
			}
			parts[i], err = rd.Book.Store.Stage(edits)
			progress(m.Number / uint64(len(parts)))
			return err
		})
	}
	return parts, group.Wait()
}

// fillGap reads what is left of the gap.
func (rd *Reader) fillGap(ctx context.Context, readers int, progress func(count uint64)) error {
	filled, end := rd.Book.Gap.Bounds()
	store := func(l *history.ChainSummary) error { return rd.Book.Gap.Fill(rd.Book.Store, l) }
	return rd.ReadSpans(ctx, folder.Reading{After: filled, To: end, Readers: readers, OnlyLasting: true, OnlyCrumbs: true, Store: store, Progress: progress})
}

// FillDesksGap is fillGap, but leaves a teller's as it is.
func (rd *Reader) FillDesksGap(ctx context.Context, readers int, progress func(count uint64)) error {
	rd.Book.Forgetting.Turning.RLock()
	defer rd.Book.Forgetting.Turning.RUnlock()
	if rd.Book.Gap.Since() > 0 {
		return nil
	}
	return rd.fillGap(ctx, readers, progress)
}
