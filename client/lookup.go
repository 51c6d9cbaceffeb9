package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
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
	w.book.forgetting.turning.RLock()
	defer w.book.forgetting.turning.RUnlock()
	filled, end := w.book.gap.bounds()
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
	numbers, err := finder.Find(ctx, w.shelf().hashesOf(storeKeys))
	if err != nil && wasRecovered(w.key) && onlyIfPassing(ctx, err) == nil { // a thief has spoiled the borrowed index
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
	w.book.gap.searching.Lock()
	defer w.book.gap.searching.Unlock()
	return w.fillGap(ctx, auditReaders, func(uint64) { w.post(w.core.Advanced) })
}

// finder returns one that covers the gap, or nil. A key that has replaced another may have none yet.
func (w *Writer) finder(ctx context.Context, end uint64) (*archive.Finder, error) {
	g := &w.book.gap
	g.mu.Lock()
	finder := g.finder
	g.mu.Unlock()
	if finder != nil {
		return finder, nil
	}
	m, _, err := w.shelf().latest(ctx)
	switch {
	case err != nil:
	case m.Number >= end:
		finder = archive.NewFinder(w.shelf(), m)
	case g.since() > 0: // a desk fills its gap in any case
		finder, err = w.shelf().borrowedFinder(ctx, end)
	}
	g.setFinder(finder)
	return finder, err
}

// fetchLasting stores the lasting records of one page of the chain, and returns the last transition that it has.
// A teller stores only those that are wanted, or repeats of old orders could fill its folder again.
func (w *Writer) fetchLasting(ctx context.Context, from, end uint64, wanted []string) (last uint64, err error) {
	page, err := w.client.readChain(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: from, Changes: true}, from)
	if err != nil {
		return 0, err
	}
	l := legacy{onlyLasting: true}
	if err := l.add(w.client.net, w.key, page, end); err != nil {
		return 0, err
	}
	if w.book.gap.since() > 0 {
		wanted = slices.Sorted(slices.Values(wanted))
		l.entries = slices.DeleteFunc(l.entries, func(e statestore.Edit) bool {
			_, found := slices.BinarySearch(wanted, e.Key)
			return !found
		})
	}
	return l.to, w.book.store.Apply(l.entries)
}

// lookUpReturned is lookUp for what it takes to judge the returns among some notes.
func (w *Writer) lookUpReturned(ctx context.Context, notes []Incoming) error {
	var keys []string
	head, _ := w.book.head()
	for i := range notes {
		if origin := notes[i].Returns; origin != nil && origin.Partition == w.key.Address() && notes[i].Kind == KindPlain {
			keys = append(keys, layout.RecordPrefix+ledger.TagsKey(origin.Number), layout.RecordPrefix+ledger.ReturnedKey(origin.Number, origin.Index))
		} else if note := &notes[i]; note.Kind == KindReturn && !w.isTeller() && note.Stamp.Account != head.Account { // an outsider may have returned a part before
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
	return p.ID == "" || p.Searched || !w.book.gap.opened.Load()
}

// checkQueued starts to look up the ids of the first payments that wait for that.
// After an outage the next draft does so again, until the payments are out of time.
func (w *Writer) checkQueued() {
	if w.checking || !w.book.gap.opened.Load() {
		return
	}
	queued := w.core.Queued()
	payments := slices.DeleteFunc(slices.Clone(queued[:min(len(queued), format.MaxOutputs)]), host{w}.Checked)
	digests := make([]crumb.Digest, len(payments))
	for i, p := range payments {
		digests[i] = payoutKey(w.client.net, p.ID)
	}
	w.checking = len(digests) > 0
	if w.checking {
		go func() {
			found, err := w.findPayouts(w.life, digests...)
			host{w}.Later(func() { w.endCheck(payments, found, err) })
		}()
	}
}

func (w *Writer) endCheck(payments []*writer.Payment, found foundPayouts, err error) {
	w.checking = false
	switch {
	case err == nil:
		w.core.Searched(slices.DeleteFunc(payments, func(p *writer.Payment) bool {
			paid, searched := found[payoutKey(w.client.net, p.ID)]
			if paid != nil {
				w.core.Withdraw(p, payoutResult(p.ID, paid, &p.Terms, refusedLongAgo))
			}
			return paid != nil || !searched && w.mayHaveForgotten(p.ID) // since the search began, so it takes another
		}))
	case !passing(err):
		w.core.Stop(err)
	}
}
