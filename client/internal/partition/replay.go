package partition

import (
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A replay goes through the transitions that another writer made, and makes events of those with kept notes.
type replay struct {
	w      *Writer
	kept   keptReader
	opener *api.NoteOpener

	at, end  uint64
	balances ledger.Balances // as of at
	paid     bool            // since the last event
	events   []*api.Event
}

// replayKept returns an event for each transition after start that has kept notes, and for the one numbered end.
func (w *Writer) replayKept(start *api.Event, end uint64) ([]*api.Event, error) {
	r := &replay{w: w, opener: api.LazyOpener(w.Client.Net, w.Key), at: start.Number, end: end, balances: slices.Clone(start.Balances)}
	r.kept = keptReader{pool: w.Client.Pool, key: w.Key, next: wire.KeptPlace{Number: start.Number + 1}}
	r.kept.advanced = func() { w.caughtUpTo(r.at-start.Number, end-start.Number) }
	for {
		next, err := r.walk()
		if err != nil || r.at == end {
			return r.events, err
		}
		before, err := history.Rebuild(w.Life, w.Client, w.Key, next-1, nil)
		if err != nil {
			return nil, err
		}
		r.at, r.balances, r.paid = before.Number, before.Balances, true // what was passed over may have paid
	}
}

// walk reads on to the end, or until the next transition that matters is so far off that it is quicker to leap there.
func (r *replay) walk() (next uint64, err error) {
	w := r.w
	for page, err := range w.Client.Walk(w.Life, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: r.at + 1, Changes: true}, r.end) {
		if err == nil {
			err = r.take(page)
		}
		if err != nil {
			return 0, err
		}
		r.kept.advanced()
		// Operators let go of the oldest notes first. So before the first that they keep, some may be missing, which the events must say.
		if !r.kept.began {
			continue
		}
		next, err = r.kept.upcoming(w.Life, r.end)
		leap := 2*len(page.Changes) + len(r.balances) // its two pages, and the way from a checkpoint
		if err != nil || next > r.at+uint64(leap) {
			return next, err
		}
	}
	return r.end, nil
}

func (r *replay) take(page *wire.History) error {
	net := r.w.Client.Net
	noNotes, noOutputs := format.SpentHash(net, nil), format.PaidHash(net, nil)
	for i := 0; i < len(page.Changes) && r.at < r.end; i++ {
		h := &page.Stretch.Headers[i]
		if err := r.balances.Apply(net, r.w.Key, h, page.Changes[i]); err != nil {
			return err
		}
		r.at, r.paid = h.Number, r.paid || h.PaidHash != noOutputs
		if h.SpentHash == noNotes && h.Number < r.end {
			continue
		}
		e := &api.Event{Header: *h, Hash: h.Hash(net), Balances: slices.Clone(r.balances), PaidElsewhere: r.paid}
		if h.SpentHash != noNotes {
			if err := r.w.recoverNotes(e, page.Changes[i], &r.kept, r.opener); err != nil {
				return err
			}
		}
		r.events, r.paid = append(r.events, e), false
	}
	return nil
}
