package folder

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk's chain may hold millions of ids and records, and storing them one by one would take most of a takeover.
// So it is read in spans, at the same time, and each stages its entries in large sorted parts.
const (
	StagedEntries = 1 << 16
	LeastStaged   = 1 << 12 // at a span's end
)

// A span's pages are read one after another, and its last page is partly wasted.
// So spans are short until every reader has one.
const (
	MinInheritSpan = AuditSpan / 16
	MaxInheritSpan = AuditSpan / 4
)

// Store writes the summary after some earlier edits. The edit that records its number vouches for the rest, and so comes last.
func Store(summary *history.ChainSummary, s statestore.Store, earlier []statestore.Edit, number statestore.Edit) (err error) {
	if summary.Staged == nil {
		return s.Apply(append(append(earlier, summary.Entries...), number))
	}
	if len(earlier) > 0 {
		err = s.Apply(earlier)
	}
	if err == nil {
		err = summary.Staged()
	}
	if err == nil {
		err = s.Apply([]statestore.Edit{number})
	}
	return err
}

// Add takes in a page's transitions up to a number.
func Add(summary *history.ChainSummary, net *format.Network, key format.Key, page *wire.History, to uint64) error {
	for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
		if err := summary.AddChange(net, key, &page.Stretch.Headers[i], page.Changes[i]); err != nil {
			return err
		}
	}
	return nil
}

// Stage does most of the work of storing the entries, and frees their memory.
func Stage(summary *history.ChainSummary, s statestore.Store) (err error) {
	sort(summary)
	summary.Staged, err = s.Stage(summary.Entries)
	summary.Entries = nil
	if err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	return nil
}

// sort puts the entries in order, and keeps only the last of each key.
func sort(summary *history.ChainSummary) {
	type place struct {
		start uint64 // of the key, which settles most comparisons without a cache miss
		index int
	}
	order := make([]place, len(summary.Entries))
	for i := range order {
		var start [8]byte
		copy(start[:], summary.Entries[i].Key)
		order[i] = place{binary.BigEndian.Uint64(start[:]), i}
	}
	slices.SortFunc(order, func(a, b place) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return cmp.Or(strings.Compare(summary.Entries[a.index].Key, summary.Entries[b.index].Key), cmp.Compare(b.index, a.index))
	})
	sorted := make([]statestore.Edit, len(order))
	for i, from := range order {
		sorted[i] = summary.Entries[from.index]
	}
	summary.Entries = slices.CompactFunc(sorted, func(a, b statestore.Edit) bool { return a.Key == b.Key })
}

// A Reading is a row of transitions to read, and what to do with their summary.
type Reading struct {
	After, To   uint64
	Readers     int
	OnlyLasting bool
	OnlyCrumbs  bool
	WithSteps   bool
	Store       func(*history.ChainSummary) error
	Progress    func(count uint64)
}

func (r *Reading) SummaryAfter(number uint64) *history.ChainSummary {
	return &history.ChainSummary{To: number, OnlyLasting: r.OnlyLasting, OnlyCrumbs: r.OnlyCrumbs, WithSteps: r.WithSteps}
}

// A Span is a part of a chain. A later edit replaces an earlier one, so it is stored only once the span before it has ended.
type Span struct {
	From, To    uint64
	Turn, Ended chan struct{}
}
