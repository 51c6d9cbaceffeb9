package folder

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk that starts from its key alone takes the live records from the last archive, and skips the transitions
// that it covers. Its store then has a gap: it lacks their lasting records. The writer fills the gap
// in the background, though with only crumbs of the ids: see crumbs.go. Until that is done, it looks up each such record before it relies on it: see package chainread.
// A teller's gap stays: see Forgetting.

const (
	ArchiveReaders = 8
	FillReaders    = 2 // the desk is at work meanwhile
)

// A gap is the transitions whose lasting records may be missing from the store.
type gap struct {
	Opened atomic.Bool // there is one, or was since the store was opened, or the store has crumbs

	Searching sync.Mutex // held by the search that fills it

	Mu          sync.Mutex
	filled, end uint64    // it is after the first, and up to the second
	horizon     slip.Time // 0 unless the chain is a teller's
	Finder      *archive.Finder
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
	g.Opened.Store(g.filled < g.end || crumbs)
	return cmp.Or(err, crumbErr)
}

func (g *gap) Bounds() (filled, end uint64) {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	return g.filled, g.end
}

func (g *gap) Since() slip.Time {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	return g.horizon
}

func (g *gap) SetFinder(finder *archive.Finder) {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.Finder = finder
}

// Widen has a teller's gap cover all up to a transition, and returns the edit that stores that.
func (g *gap) Widen(end uint64, horizon slip.Time) statestore.Edit {
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.filled, g.end, g.horizon, g.Finder = 0, max(g.end, end), max(g.horizon, horizon), nil
	g.Opened.CompareAndSwap(false, g.end > 0)
	return layout.Put(layout.GapKey, g.code)
}

// Closed reports whether there was a gap, and is none now. The store then has each payout, or its crumb.
func (g *gap) Closed() bool {
	if !g.Opened.Load() {
		return false
	}
	filled, end := g.Bounds()
	return filled == end
}

// Fill stores the lasting records of the next transitions.
func (g *gap) Fill(s statestore.Store, summary *history.ChainSummary) error {
	g.Mu.Lock()
	filled, end, horizon := g.filled, g.end, g.horizon
	g.Mu.Unlock()
	if summary.To <= filled { // Prepare fills it too
		return nil
	}
	if err := Store(summary, s, nil, putGap(summary.To, end, horizon)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	g.Mu.Lock()
	defer g.Mu.Unlock()
	g.filled = max(g.filled, summary.To)
	if g.filled == end {
		g.Finder = nil
	}
	return nil
}

// Skip stores an archive's live records, unless the register has learned anything meanwhile.
func (b *Book) Skip(number uint64, horizon slip.Time, parts []func() error) error {
	b.Writing.Lock()
	defer b.Writing.Unlock()
	if b.Register.Known() > 0 {
		return nil
	}
	reach := b.PutReach()
	return b.Register.LearnStored(number, true, func(register.Edits) error {
		// A crash may have left a part of an earlier archive.
		err := b.Store.Apply([]statestore.Edit{{Key: layout.RecordPrefix, Until: layout.RecordPrefix + ledger.PastKeys}, reach})
		for i := 0; i < len(parts) && err == nil; i++ {
			err = parts[i]()
		}
		if err == nil {
			err = b.Store.Apply([]statestore.Edit{putGap(0, number, horizon), layout.PutNumber(layout.InheritedKey, number)})
		}
		if err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.Gap.Mu.Lock()
		defer b.Gap.Mu.Unlock()
		b.Inherited, b.Gap.end, b.Gap.horizon = number, number, horizon
		b.Gap.Opened.Store(true)
		return nil
	})
}
