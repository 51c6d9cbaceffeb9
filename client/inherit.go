package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk's chain may hold millions of ids and records, and storing them one by one would take most of a takeover.
// So it is read in spans, at the same time. Each is sorted by itself, and stored with one write.
const (
	legacyEntries = 1 << 16 // that a span should hold; past twice as many, it is stored in parts
	leastSpan     = 32      // transitions
	firstSpan     = auditSpan / 16
	longestSpan   = auditSpan / 4 // its pages are read one after another
)

// A legacy is the payouts and the edits of a row of transitions, as the store keeps them.
type legacy struct {
	to      uint64 // the last transition
	entries []statestore.Edit
	records bool // some are the register's
}

// add takes in a page's transitions up to a number.
func (l *legacy) add(net *Network, key Key, page *wire.History, to uint64) error {
	for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
		h := &page.Stretch.Headers[i]
		change, openErr := ledger.OpenChange(net, key, h, page.Changes[i])
		payouts, payoutsErr := change.AllPayouts(h.Number)
		if err := cmp.Or(openErr, payoutsErr); err != nil && !spoiled(key, err) {
			return err
		}
		for i := range payouts {
			l.entries = append(l.entries, put(payoutPrefix+string(payouts[i].Key[:]), payouts[i].Code))
		}
		for _, e := range change.Edits {
			if e.Key != ledger.PayoutsKey {
				l.entries, l.records = append(l.entries, statestore.Edit{Key: recordPrefix + e.Key, Value: e.Value}), true
			}
		}
		l.to = h.Number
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

// A span is a part of a chain. A later edit replaces an earlier one, so it is stored only once the span before it has ended.
type span struct {
	from, to    uint64
	turn, ended chan struct{}
}

// An inheritance is one reading of a chain.
type inheritance struct {
	*Writer
	length atomic.Uint64 // of the next span, to judge by the last page

	reporting   sync.Mutex
	done, total uint64
}

// inherit stores the payouts and the edits of the transitions up to the last, which names a snapshot.
func (w *Writer) inherit(ctx context.Context, last *Header, snapshot uint64) error {
	if last.Account != (Hash{}) { // no desk writes one, so a thief did
		snapshot = 0
	}
	head := last.Number
	base := w.book.register.SkipTo(min(snapshot, head))
	if base >= head {
		return nil
	}
	in := &inheritance{Writer: w, total: head - base}
	in.length.Store(firstSpan)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReaders)
	turn := make(chan struct{})
	close(turn)
	for from := base + 1; from <= head && ctx.Err() == nil; {
		s := &span{from: from, to: min(from+in.length.Load()-1, head), turn: turn, ended: make(chan struct{})}
		from, turn = s.to+1, s.ended
		group.Go(func() error { return in.readSpan(ctx, s) })
	}
	interrupted := context.Cause(ctx)
	return cmp.Or(group.Wait(), interrupted)
}

func (in *inheritance) readSpan(ctx context.Context, s *span) error {
	l := legacy{to: s.from - 1}
	for page, err := range in.client.walk(ctx, in.key, wire.ReadChain{Partition: in.key.Address(), From: s.from, Changes: true}, s.to) {
		to, entries := l.to, len(l.entries)
		if err == nil {
			err = l.add(in.client.net, in.key, page, s.to)
		}
		if err != nil {
			return err
		}
		in.advance(l.to-to, len(l.entries)-entries)
		if len(l.entries) > 2*legacyEntries || l.to == s.to {
			if err := in.storeInTurn(ctx, s, &l); err != nil {
				return err
			}
			l = legacy{to: l.to}
		}
	}
	close(s.ended)
	return nil
}

// advance notes that so many more transitions are read, which held so many entries.
func (in *inheritance) advance(transitions uint64, entries int) {
	in.length.Store(min(max(transitions*legacyEntries/uint64(entries+1), leastSpan), longestSpan))
	in.reporting.Lock()
	defer in.reporting.Unlock()
	in.done += transitions
	in.caughtUpTo(in.done, in.total)
}

func (in *inheritance) storeInTurn(ctx context.Context, s *span, l *legacy) error {
	l.sort()
	select {
	case <-s.turn:
		return in.book.inherit(l)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
