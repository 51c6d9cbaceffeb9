package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk's chain may hold millions of ids and records, and storing them one by one would take most of a takeover.
// So it is read in spans, at the same time, and each stages its entries in large sorted parts.
const (
	stagedEntries = 1 << 16
	leastStaged   = 1 << 12 // at a span's end
)

// A span's pages are read one after another, and its last page is partly wasted.
// So spans are short until every reader has one.
const (
	minInheritSpan = auditSpan / 16
	maxInheritSpan = auditSpan / 4
)

// A legacy is the payouts and the edits of a row of transitions, as the store keeps them.
type legacy struct {
	onlyLasting bool // it leaves out the live records
	onlyCrumbs  bool // of the payouts
	withSteps   bool

	to      uint64 // the last transition
	weight  uint64
	steps   []step
	entries []statestore.Edit
	records bool         // some are the register's
	staged  func() error // stores the entries, if there are so many that they were staged
}

// store writes the legacy after some earlier edits. The edit that records its number vouches for the rest, and so comes last.
func (l *legacy) store(s statestore.Store, earlier []statestore.Edit, number statestore.Edit) (err error) {
	if l.staged == nil {
		return s.Apply(append(append(earlier, l.entries...), number))
	}
	if len(earlier) > 0 {
		err = s.Apply(earlier)
	}
	if err == nil {
		err = l.staged()
	}
	if err == nil {
		err = s.Apply([]statestore.Edit{number})
	}
	return err
}

// add takes in a page's transitions up to a number.
func (l *legacy) add(net *Network, key Key, page *wire.History, to uint64) error {
	for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
		if err := l.addChange(net, key, &page.Stretch.Headers[i], page.Changes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (l *legacy) addChange(net *Network, key Key, h *Header, sealed []byte) error {
	change, openErr := ledger.OpenChange(net, key, h, sealed)
	payouts, payoutsErr := change.AllPayouts(h.Number)
	if err := cmp.Or(openErr, payoutsErr); err != nil && !spoiled(key, err) {
		return err
	}
	for i := range payouts {
		if l.onlyCrumbs {
			l.entries = append(l.entries, crumb.Leave(payouts[i].Key, payouts[i].Number))
		} else {
			l.entries = append(l.entries, layout.Put(layout.PayoutPrefix+string(payouts[i].Key[:]), payouts[i].Code))
		}
	}
	for _, e := range change.Edits {
		if e.Key != ledger.PayoutsKey && (!l.onlyLasting || lastingRecord(e.Key)) {
			l.entries, l.records = append(l.entries, statestore.Edit{Key: layout.RecordPrefix + e.Key, Value: e.Value}), true
		}
	}
	if l.withSteps {
		l.steps = append(l.steps, stepOf(net, h, change))
	}
	l.to = h.Number
	l.weight += weightOf(sealed)
	return nil
}

// stage does most of the work of storing the entries, and frees their memory.
func (l *legacy) stage(s statestore.Store) (err error) {
	l.sort()
	l.staged, err = s.Stage(l.entries)
	l.entries = nil
	if err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	return nil
}

// sort puts the entries in order, and keeps only the last of each key.
func (l *legacy) sort() {
	type place struct {
		start uint64 // of the key, which settles most comparisons without a cache miss
		index int
	}
	order := make([]place, len(l.entries))
	for i := range order {
		var start [8]byte
		copy(start[:], l.entries[i].Key)
		order[i] = place{binary.BigEndian.Uint64(start[:]), i}
	}
	slices.SortFunc(order, func(a, b place) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return cmp.Or(strings.Compare(l.entries[a.index].Key, l.entries[b.index].Key), cmp.Compare(b.index, a.index))
	})
	sorted := make([]statestore.Edit, len(order))
	for i, from := range order {
		sorted[i] = l.entries[from.index]
	}
	l.entries = slices.CompactFunc(sorted, func(a, b statestore.Edit) bool { return a.Key == b.Key })
}

// inherit stores the payouts and the edits of the transitions up to the last, which names a snapshot. It may leave a gap.
func (w *Writer) inherit(ctx context.Context, last *Header, snapshot uint64, archived *archive.Manifest) error {
	w.book.forgetting.turning.RLock()
	defer w.book.forgetting.turning.RUnlock()
	head := last.Number
	w.book.reachFor(w.client.net, last)
	if last.Account == (Hash{}) { // no desk writes a snapshot, so a thief did
		w.book.register.SkipTo(min(snapshot, head))
	}
	base := w.book.register.Known()
	if err := w.skipTo(ctx, archived, head); err != nil {
		return err
	}
	after := w.book.register.Known()
	progress := w.countProgress(after-base, head-base)
	return w.readSpans(ctx, reading{after: after, to: head, readers: auditReaders, store: w.book.inherit, progress: progress})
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

// A reading is a row of transitions to read, and what to do with their legacy.
type reading struct {
	after, to   uint64
	readers     int
	onlyLasting bool
	onlyCrumbs  bool
	withSteps   bool
	store       func(*legacy) error
	progress    func(count uint64)
}

func (r *reading) legacyAfter(number uint64) *legacy {
	return &legacy{to: number, onlyLasting: r.onlyLasting, onlyCrumbs: r.onlyCrumbs, withSteps: r.withSteps}
}

// A span is a part of a chain. A later edit replaces an earlier one, so it is stored only once the span before it has ended.
type span struct {
	from, to    uint64
	turn, ended chan struct{}
}

func (w *Writer) readSpans(ctx context.Context, r reading) error {
	if r.after >= r.to {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.readers)
	length := min(max((r.to-r.after)/auditReaders+1, minInheritSpan), maxInheritSpan)
	turn := make(chan struct{})
	close(turn)
	for from := r.after + 1; from <= r.to && ctx.Err() == nil; from += length {
		s := &span{from: from, to: min(from+length-1, r.to), turn: turn, ended: make(chan struct{})}
		turn = s.ended
		group.Go(func() error { return w.readSpan(ctx, &r, s) })
	}
	interrupted := context.Cause(ctx)
	return cmp.Or(group.Wait(), interrupted)
}

func (w *Writer) readSpan(ctx context.Context, r *reading, s *span) error {
	parts := []*legacy{r.legacyAfter(s.from - 1)}
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: s.from, Changes: true}, s.to) {
		part := parts[len(parts)-1]
		before := part.to
		if err == nil {
			err = part.add(w.client.net, w.key, page, s.to)
		}
		if err == nil && (len(part.entries) >= stagedEntries || part.to == s.to && len(part.entries) >= leastStaged) {
			err = part.stage(w.book.store)
			parts = append(parts, r.legacyAfter(part.to))
		}
		if err != nil {
			return err
		}
		r.progress(part.to - before)
	}
	select {
	case <-s.turn:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for _, part := range parts {
		if err := r.store(part); err != nil {
			return err
		}
	}
	close(s.ended)
	return nil
}
