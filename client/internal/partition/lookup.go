package partition

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// While the store has a gap, a missing record proves nothing. So a payment is neither made nor refused,
// and a return is not judged, until the archive's index has been searched for the records that they depend on.

// lookUp makes sure that the store has these lasting records, if the chain does. It runs outside the loop.
func (w *Writer) lookUp(ctx context.Context, storeKeys ...string) error {
	if len(storeKeys) == 0 {
		return nil
	}
	w.Book.Forgetting.Turning.RLock()
	defer w.Book.Forgetting.Turning.RUnlock()
	filled, end := w.Book.Gap.Bounds()
	if filled == end {
		return nil
	}
	finder, err := w.finder(ctx, end)
	if err != nil {
		return err
	}
	if finder == nil {
		return w.awaitFilledGap(ctx)
	}
	numbers, err := finder.Find(ctx, w.shelf().HashesOf(storeKeys))
	if err != nil && remote.WasRecovered(w.Key) && api.OnlyIfPassing(ctx, err) == nil { // a thief has spoiled the borrowed index
		return w.awaitFilledGap(ctx)
	}
	for _, number := range numbers {
		if err == nil && filled < number && number <= end {
			filled, err = w.fetchLasting(ctx, number, end, storeKeys)
		}
	}
	return err
}

// awaitFilledGap is for searches that have no index. They take turns, so that the gap is read only once.
func (w *Writer) awaitFilledGap(ctx context.Context) error {
	w.Book.Gap.Searching.Lock()
	defer w.Book.Gap.Searching.Unlock()
	return w.fillGap(ctx, folder.AuditReaders, func(uint64) { w.Post(w.Core.Advanced) })
}

// finder returns one that covers the gap, or nil. A key that has replaced another may have none yet.
func (w *Writer) finder(ctx context.Context, end uint64) (*archive.Finder, error) {
	g := &w.Book.Gap
	g.Mu.Lock()
	finder := g.Finder
	g.Mu.Unlock()
	if finder != nil {
		return finder, nil
	}
	m, _, err := w.shelf().Latest(ctx)
	switch {
	case err != nil:
	case m.Number >= end:
		finder = archive.NewFinder(w.shelf(), m)
	case g.Since() > 0: // a desk fills its gap in any case
		finder, err = w.shelf().BorrowedFinder(ctx, end)
	}
	g.SetFinder(finder)
	return finder, err
}

// fetchLasting stores the lasting records of one page of the chain, and returns the last transition that it has.
// A teller stores only those that are wanted, or repeats of old orders could fill its folder again.
func (w *Writer) fetchLasting(ctx context.Context, from, end uint64, wanted []string) (last uint64, err error) {
	page, err := w.Client.ReadChain(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: from, Changes: true}, from)
	if err != nil {
		return 0, err
	}
	l := history.Legacy{OnlyLasting: true}
	if err := folder.Add(&l, w.Client.Net, w.Key, page, end); err != nil {
		return 0, err
	}
	if w.Book.Gap.Since() > 0 {
		wanted = slices.Sorted(slices.Values(wanted))
		l.Entries = slices.DeleteFunc(l.Entries, func(e statestore.Edit) bool {
			_, found := slices.BinarySearch(wanted, e.Key)
			return !found
		})
	}
	return l.To, w.Book.Store.Apply(l.Entries)
}

// lookUpReturned is lookUp for what it takes to judge the returns among some notes.
func (w *Writer) lookUpReturned(ctx context.Context, notes []api.Incoming) error {
	var keys []string
	head, _ := w.Book.Head()
	for i := range notes {
		if origin := notes[i].Returns; origin != nil && origin.Partition == w.Key.Address() && notes[i].Kind == api.KindPlain {
			keys = append(keys, layout.RecordPrefix+ledger.TagsKey(origin.Number), layout.RecordPrefix+ledger.ReturnedKey(origin.Number, origin.Index))
		} else if note := &notes[i]; note.Kind == api.KindReturn && !w.isTeller() && note.Stamp.Account != head.Account { // an outsider may have returned a part before
			keys = append(keys, layout.RecordPrefix+ledger.CameBackKey(note.Ref))
		}
	}
	if err := w.lookUp(ctx, keys...); err != nil {
		return err
	}
	return w.placeReturns(ctx, notes)
}

// Checked implements writer.Host.
func (w host) Checked(p *writer.Payment) bool {
	return p.ID == "" || p.Searched || !w.Book.Gap.Opened.Load()
}

// checkQueued starts to look up the ids of the first payments that wait for that.
// After an outage the next draft does so again, until the payments are out of time.
func (w *Writer) checkQueued() {
	if w.Checking || !w.Book.Gap.Opened.Load() {
		return
	}
	queued := w.Core.Queued()
	payments := slices.DeleteFunc(slices.Clone(queued[:min(len(queued), format.MaxOutputs)]), host{w}.Checked)
	digests := make([]crumb.Digest, len(payments))
	for i, p := range payments {
		digests[i] = api.PayoutKey(w.Client.Net, p.ID)
	}
	w.Checking = len(digests) > 0
	if w.Checking {
		go func() {
			found, err := w.findPayouts(w.Life, digests...)
			host{w}.Later(func() { w.endCheck(payments, found, err) })
		}()
	}
}

func (w *Writer) endCheck(payments []*writer.Payment, found folder.FoundPayouts, err error) {
	w.Checking = false
	switch {
	case err == nil:
		w.Core.Searched(slices.DeleteFunc(payments, func(p *writer.Payment) bool {
			paid, searched := found[api.PayoutKey(w.Client.Net, p.ID)]
			if paid != nil {
				w.Core.Withdraw(p, payoutResult(p.ID, paid, &p.Terms, folder.RefusedLongAgo))
			}
			return paid != nil || !searched && w.mayHaveForgotten(p.ID) // since the search began, so it takes another
		}))
	case !api.Passing(err):
		w.Core.Stop(err)
	}
}
