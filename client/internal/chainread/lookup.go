package chainread

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// While the store has a gap, a missing record proves nothing. So a payment is neither made nor refused,
// and a return is not judged, until the archive's index has been searched for the records that they depend on.

// LookUp makes sure that the store has these lasting records, if the chain does. It runs outside the loop.
func (rd *Reader) LookUp(ctx context.Context, storeKeys ...string) error {
	if len(storeKeys) == 0 {
		return nil
	}
	rd.Book.Forgetting.Turning.RLock()
	defer rd.Book.Forgetting.Turning.RUnlock()
	filled, end := rd.Book.Gap.Bounds()
	if filled == end {
		return nil
	}
	finder, err := rd.finder(ctx, end)
	if err != nil {
		return err
	}
	if finder == nil {
		return rd.awaitFilledGap(ctx)
	}
	numbers, err := finder.Find(ctx, rd.Shelf().HashesOf(storeKeys))
	if err != nil && remote.WasRecovered(rd.Key) && api.OnlyIfPassing(ctx, err) == nil { // a thief has spoiled the borrowed index
		return rd.awaitFilledGap(ctx)
	}
	for _, number := range numbers {
		if err == nil && filled < number && number <= end {
			filled, err = rd.fetchLasting(ctx, number, end, storeKeys)
		}
	}
	return err
}

// awaitFilledGap is for searches that have no index. They take turns, so that the gap is read only once.
func (rd *Reader) awaitFilledGap(ctx context.Context) error {
	rd.Book.Gap.Searching.Lock()
	defer rd.Book.Gap.Searching.Unlock()
	return rd.fillGap(ctx, folder.AuditReaders, func(uint64) { rd.Advanced() })
}

// finder returns one that covers the gap, or nil. A key that has replaced another may have none yet.
func (rd *Reader) finder(ctx context.Context, end uint64) (*archive.Finder, error) {
	g := &rd.Book.Gap
	g.Mu.Lock()
	finder := g.Finder
	g.Mu.Unlock()
	if finder != nil {
		return finder, nil
	}
	m, _, err := rd.Shelf().Latest(ctx)
	switch {
	case err != nil:
	case m.Number >= end:
		finder = archive.NewFinder(rd.Shelf(), m)
	case g.Since() > 0: // a desk fills its gap in any case
		finder, err = rd.Shelf().BorrowedFinder(ctx, end)
	}
	g.SetFinder(finder)
	return finder, err
}

// fetchLasting stores the lasting records of one page of the chain, and returns the last transition that it has.
// A teller stores only those that are wanted, or repeats of old orders could fill its folder again.
func (rd *Reader) fetchLasting(ctx context.Context, from, end uint64, wanted []string) (last uint64, err error) {
	page, err := rd.Client.ReadChain(ctx, rd.Key, wire.ReadChain{Partition: rd.Key.Address(), From: from, Changes: true}, from)
	if err != nil {
		return 0, err
	}
	l := history.ChainSummary{OnlyLasting: true}
	if err := folder.Add(&l, rd.Client.Net, rd.Key, page, end); err != nil {
		return 0, err
	}
	if rd.Book.Gap.Since() > 0 {
		wanted = slices.Sorted(slices.Values(wanted))
		l.Entries = slices.DeleteFunc(l.Entries, func(e statestore.Edit) bool {
			_, found := slices.BinarySearch(wanted, e.Key)
			return !found
		})
	}
	return l.To, rd.Book.Store.Apply(l.Entries)
}

// SplitByIndex parts the notes whose records the archive's index lacks from the others, which need old history that may be out of reach.
func (rd *Reader) SplitByIndex(ctx context.Context, need money.Need, all *booking.Aside) []*booking.Aside {
	if need.Question != money.Archived || len(all.Needs) < 2 || !rd.isIndexed(ctx, all.Needs...) {
		return []*booking.Aside{all}
	}
	parts := map[bool]*booking.Aside{}
	for i, need := range all.Needs {
		indexed := rd.isIndexed(ctx, need) // from the pages that were just read
		parts[indexed] = cmp.Or(parts[indexed], new(booking.Aside))
		parts[indexed].Add(&all.Arrivals, i, need)
	}
	return slices.Collect(maps.Values(parts))
}

// isIndexed reports whether the archive's index is known to have any of some records. An error is for their search to report.
func (rd *Reader) isIndexed(ctx context.Context, needs ...money.Need) bool {
	rd.Book.Forgetting.Turning.RLock()
	defer rd.Book.Forgetting.Turning.RUnlock()
	_, end := rd.Book.Gap.Bounds()
	finder, err := rd.finder(ctx, end)
	if err != nil || finder == nil {
		return false
	}
	numbers, err := finder.Find(ctx, rd.Shelf().HashesOf(NeededKeys(needs)))
	return err == nil && len(numbers) > 0
}

func NeededKeys(needs []money.Need) []string {
	keys := make([]string, len(needs))
	for i, need := range needs {
		keys[i] = layout.RecordPrefix + need.Key
	}
	return keys
}
