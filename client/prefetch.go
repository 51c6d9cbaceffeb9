package client

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// prefetchChunk is how many look-ups are worth a goroutine.
const prefetchChunk = 32

// prefetch reads on all cores what a draft would read for the queued payments one by one, in the loop.
func (w *Writer) prefetch(d *draft) {
	queued := w.core.Queued()
	if len(queued) <= prefetchChunk {
		return
	}
	var keys []string
	for _, p := range queued[:min(len(queued), w.options.MaxNotes, format.MaxOutputs)] {
		first := &p.Content.([]Outgoing)[0]
		if first.Amount > 0 && d.keepsRecordOf(first.To) {
			keys = append(keys, ledger.OwedKey(first.To, first.Asset))
		}
	}
	read := d.recorded
	values, failures := make([][]byte, len(keys)), make([]error, len(keys))
	inParallel(len(keys), prefetchChunk, func(from, to int) {
		for i := from; i < to; i++ {
			values[i], failures[i] = read(keys[i])
		}
	})
	places := make(map[string]int, len(keys))
	for i, key := range keys {
		places[key] = i
	}
	d.recorded = func(key string) ([]byte, error) {
		if i, found := places[key]; found {
			return values[i], failures[i]
		}
		return read(key)
	}
}
