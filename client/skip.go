package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/pause"
)

// A desk that starts from its key alone takes the live records from the last archive, and skips the transitions
// that it covers. Its store then has a gap: it lacks their lasting records. The writer fills the gap
// in the background, though with only crumbs of the ids: see crumbs.go. Until that is done, it looks up each such record before it relies on it: see lookup.go.
// A teller's gap stays: see forget.go.

const (
	archiveReaders = 8
	fillReaders    = 2 // the desk is at work meanwhile
)

// A gap is the transitions whose lasting records may be missing from the store.
type gap struct {
	opened atomic.Bool // there is one, or was since the store was opened, or the store has crumbs

	searching sync.Mutex // held by the search that fills it

	mu          sync.Mutex
	filled, end uint64    // it is after the first, and up to the second
	horizon     slip.Time // 0 unless the chain is a teller's
	finder      *archive.Finder
}

func (g *gap) code(c *codec.Coder) {
	codec.Uint(c, &g.filled)
	codec.Uint(c, &g.end)
	if c.More() || g.horizon > 0 {
		codec.Uint(c, &g.horizon)
	}
}

func putGap(filled, end uint64, horizon slip.Time) statestore.Edit {
	return layout.Put(layout.GapKey, (&gap{filled: filled, end: end, horizon: horizon}).code)
}

func (g *gap) load(s statestore.Store) error {
	_, err := layout.Get(s, layout.GapKey, g.code)
	crumbs, crumbErr := crumb.Any(s)
	g.opened.Store(g.filled < g.end || crumbs)
	return cmp.Or(err, crumbErr)
}

func (g *gap) bounds() (filled, end uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.filled, g.end
}

func (g *gap) since() slip.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.horizon
}

func (g *gap) setFinder(finder *archive.Finder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.finder = finder
}

// widen has a teller's gap cover all up to a transition, and returns the edit that stores that.
func (g *gap) widen(end uint64, horizon slip.Time) statestore.Edit {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filled, g.end, g.horizon, g.finder = 0, max(g.end, end), max(g.horizon, horizon), nil
	g.opened.CompareAndSwap(false, g.end > 0)
	return layout.Put(layout.GapKey, g.code)
}

// closed reports whether there was a gap, and is none now. The store then has each payout, or its crumb.
func (g *gap) closed() bool {
	if !g.opened.Load() {
		return false
	}
	filled, end := g.bounds()
	return filled == end
}

// fill stores the lasting records of the next transitions.
func (g *gap) fill(s statestore.Store, l *legacy) error {
	g.mu.Lock()
	filled, end, horizon := g.filled, g.end, g.horizon
	g.mu.Unlock()
	if l.to <= filled { // Prepare fills it too
		return nil
	}
	if err := l.store(s, nil, putGap(l.to, end, horizon)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filled = max(g.filled, l.to)
	if g.filled == end {
		g.finder = nil
	}
	return nil
}

// archiveToSkipTo returns the chain's last archive, if the writer knows nothing yet. Otherwise it is the zero one.
func (w *Writer) archiveToSkipTo(ctx context.Context) (*archive.Manifest, error) {
	// A refusal here may be of an id that another folder has paid since. It is answered without a search.
	_, ownID, err := w.book.store.Next(layout.IDPrefix, string(layout.IDPrefix[0]+1))
	if err != nil || ownID != nil || w.book.register.Known() > 0 {
		return new(archive.Manifest), err
	}
	m, _, err := w.shelf().latest(ctx)
	if err != nil {
		return new(archive.Manifest), onlyIfPassing(ctx, err)
	}
	return m, nil
}

// onlyIfPassing lets a takeover do without an archive that makes no sense.
func onlyIfPassing(ctx context.Context, err error) error {
	if passing(err) {
		return err
	}
	return context.Cause(ctx)
}

// skipTo takes the live records of an archive, unless that is empty or past the head.
func (w *Writer) skipTo(ctx context.Context, m *archive.Manifest, head uint64) error {
	if m.Number == 0 || m.Number > head {
		return nil
	}
	parts, err := w.stageArchive(ctx, m, head)
	if err != nil {
		return onlyIfPassing(ctx, err)
	}
	return w.book.skip(m.Number, slip.Time(m.Horizon), parts)
}

// stageArchive reads an archive's live records, and returns the calls that store them.
func (w *Writer) stageArchive(ctx context.Context, m *archive.Manifest, head uint64) ([]func() error, error) {
	parts := make([]func() error, (m.Records.Pages+archive.PartPages-1)/archive.PartPages)
	progress := w.countProgress(0, head)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(archiveReaders)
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
			parts[i], err = w.book.store.Stage(edits)
			progress(m.Number / uint64(len(parts)))
			return err
		})
	}
	return parts, group.Wait()
}

// skip stores an archive's live records, unless the register has learned anything meanwhile.
func (b *book) skip(number uint64, horizon slip.Time, parts []func() error) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.register.Known() > 0 {
		return nil
	}
	reach := b.putReach()
	return b.register.LearnStored(number, true, func(register.Edits) error {
		// A crash may have left a part of an earlier archive.
		err := b.store.Apply([]statestore.Edit{{Key: layout.RecordPrefix, Until: layout.RecordPrefix + ledger.PastKeys}, reach})
		for i := 0; i < len(parts) && err == nil; i++ {
			err = parts[i]()
		}
		if err == nil {
			err = b.store.Apply([]statestore.Edit{putGap(0, number, horizon), layout.PutNumber(layout.InheritedKey, number)})
		}
		if err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.gap.mu.Lock()
		defer b.gap.mu.Unlock()
		b.inherited, b.gap.end, b.gap.horizon = number, number, horizon
		b.gap.opened.Store(true)
		return nil
	})
}

// fillGap reads what is left of the gap.
func (w *Writer) fillGap(ctx context.Context, readers int, progress func(count uint64)) error {
	filled, end := w.book.gap.bounds()
	store := func(l *legacy) error { return w.book.gap.fill(w.book.store, l) }
	return w.readSpans(ctx, reading{after: filled, to: end, readers: readers, onlyLasting: true, onlyCrumbs: true, store: store, progress: progress})
}

// fillDesksGap is fillGap, but leaves a teller's as it is.
func (w *Writer) fillDesksGap(ctx context.Context, readers int, progress func(count uint64)) error {
	w.book.forgetting.turning.RLock()
	defer w.book.forgetting.turning.RUnlock()
	if w.book.gap.since() > 0 {
		return nil
	}
	return w.fillGap(ctx, readers, progress)
}

// keepFillingGap outlasts any outage.
func (w *Writer) keepFillingGap() {
	for {
		err := w.fillDesksGap(w.life, fillReaders, func(uint64) {})
		if err == nil {
			return
		}
		if !passing(err) || !pause.For(w.life, time.Second) {
			w.halt(cmp.Or(w.Err(), err))
			return
		}
	}
}
