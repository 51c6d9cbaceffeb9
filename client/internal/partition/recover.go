package partition

import (
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
)

// A writer that takes over makes the earlier writers' unhandled events again. Operators kept
// the notes, and each transition's change says which of them were not credited.
// It holds the claim for the last of them, and so knows which notes no transition has let go of.

// recovered is what a takeover learns of the transitions that it missed.
type recovered struct {
	keep   *format.Keep // that the last of them asked for, or nil
	events []*api.Event // in order, up to the chain's head
	head   *api.Event   // the last of those as a gap, if there may be others
}

// forCallback returns what OnCommit sees of an event, or nil. A program that has never said what it has handled
// would take all that is kept for new. So it is told of a gap, and finds the notes among the events.
func (r *recovered) forCallback(e *api.Event) *api.Event {
	switch {
	case r.head == nil || !r.keep.Recent || r.keep.Bookmark > 0:
		return e
	case e.Number == r.head.Number:
		return r.head
	}
	return nil
}

// recoverEvents returns the events after base, given the chain's head as rebuilt. It runs outside the loop.
func (w *Writer) recoverEvents(base uint64, head *api.Event) (*recovered, error) {
	keep := api.ExtrasOf(head).Keep
	if keep == nil || max(base, keep.After) >= head.Number {
		return &recovered{keep: keep, events: []*api.Event{head}}, nil
	}
	r, from := &recovered{keep: keep, head: head}, max(base, keep.After)
	start := new(api.Event)
	if from > 0 {
		var err error
		start, err = history.Rebuild(w.Life, w.Client, w.Key, from, nil)
		if err != nil {
			return nil, err
		}
	}
	if from > base {
		r.events = append(r.events, start)
	}
	if ahead := w.takeReadAhead(from, head.Number); len(ahead) > 0 {
		r.events, start = append(r.events, ahead...), ahead[len(ahead)-1]
	}
	events, err := w.replayKept(start, head.Number)
	if err != nil {
		return nil, err
	}
	r.events = append(r.events, events...)
	last := r.events[len(r.events)-1]
	api.ExtrasOf(last).Registered, api.ExtrasOf(last).Custody, api.ExtrasOf(last).Roster = api.ExtrasOf(head).Registered, api.ExtrasOf(head).Custody, api.ExtrasOf(head).Roster
	return r, nil
}

const (
	longReplay    = 64          // transitions, over which a replay is worth making before the claim
	lookAheadWait = time.Second // after which the claim goes first, and reports what is wrong
)

// readAhead replays what is kept before the claim fences the writer that is at work, so that the desk stands still
// only while the rest is read. If anything goes wrong, the takeover meets the same. It runs outside the loop.
func (w *Writer) readAhead() {
	ctx, cancel := context.WithTimeout(w.Life, lookAheadWait)
	defer cancel()
	head, public, err := w.Client.LastPublic(ctx, w.Key)
	long := err == nil && public.Keep != nil && head.Number > public.Keep.After+longReplay
	if !long || w.Migrations.CheckFolder(w.Life) != nil {
		return
	}
	if found, err := w.takeOver(0, head.Number, w.options.Account); err == nil {
		w.ahead.Store(found)
	}
}

// takeReadAhead returns the events between two transitions that readAhead has made whole, if the chain still has them.
func (w *Writer) takeReadAhead(after, before uint64) []*api.Event {
	found := w.ahead.Swap(nil)
	if found == nil || found.keep == nil || found.keep.After > after {
		return nil
	}
	events := found.events[:len(found.events)-1] // the last stood for the head
	events = slices.DeleteFunc(events, func(e *api.Event) bool { return e.Number <= after || e.Number >= before })
	if len(events) == 0 || slices.ContainsFunc(events, func(e *api.Event) bool { return e.Rebuilt }) {
		return nil
	}
	last := events[len(events)-1]
	if now, err := history.Rebuild(w.Life, w.Client, w.Key, last.Number, nil); err != nil || now.Hash != last.Hash {
		return nil
	}
	return events
}

// recoverNotes fills in what a transition received, but for the junk that it names. If operators lack any of it, the event is marked as rebuilt.
func (w *Writer) recoverNotes(e *api.Event, change []byte, kept *history.KeptReader, opener *api.NoteOpener) error {
	notes, err := kept.NotesOf(w.Life, e.Number)
	if err != nil {
		return err
	}
	a := &booking.Arrivals{Sealed: notes}
	w.unseal(a, opener) // with no policy, which could cost a read each time: the change has the verdicts
	if err := w.interpret(w.Life, a); err != nil {
		return err
	}
	e.Received = a.Opened
	public, _, _ := format.SplitChange(change) // applying the change has read it
	junk := &public.Junk
	switch found := format.SpentHash(w.Client.Net, api.ConsumedIDs(e)); {
	case found == e.SpentHash: // nothing was left out
		junk = new(format.Junk)
	case found != junk.Rest:
		e.Received, e.Rebuilt = nil, true
		return nil
	}
	sizes := make([]int, len(notes))
	for i, note := range notes {
		sizes[i] = note.Size()
	}
	api.ExtrasOf(e).Load = new(booking.WeighWhole(e, sizes))
	opened, err := ledger.OpenChange(w.Client.Net, w.Key, &e.Header, change)
	if err == nil {
		err = booking.RecoverShared(api.ExtrasOf(e).Load, opened)
	}
	if err != nil {
		return err
	}
	e.Time = movement.TimeOf(opened.Movements)
	return restoreVerdicts(e, opened.Uncredited, junk)
}

// restoreVerdicts replaces what this writer would make of each note with what the earlier one did.
func restoreVerdicts(e *api.Event, uncredited []ledger.Uncredited, junk *format.Junk) error {
	notes := map[uint64]*api.Incoming{} // by their places in the transition
	for place := 0; len(notes) < len(e.Received); place++ {
		if !junk.Has(place) {
			note := &e.Received[len(notes)]
			notes[uint64(place)] = note
			if note.Advice == nil { // an advice says itself whether money came in
				note.Discarded = ""
			}
		}
	}
	for _, group := range uncredited {
		for _, i := range group.Indexes {
			if note := notes[i]; note != nil {
				note.Discarded, note.Returned = group.Reason, group.Returned
			} else if i >= format.MaxJunkMarks || !junk.Has(int(i)) {
				return fmt.Errorf("the change of transition %d names a note that it did not consume", e.Number)
			}
		}
	}
	for i := range e.Received {
		note := &e.Received[i]
		if note.PassedOn() && note.Returns == nil {
			note.Memo = nil // as in the first writer's event
		}
		if e.Account != (format.Hash{}) { // a desk has no account at a teller
			note.Advice = nil
		}
		api.Booked(note)
	}
	return nil
}

// adoptRecovered stores and announces the events that the writer does not have yet. The edits are stored with them.
func (w *Writer) adoptRecovered(r *recovered, edits []statestore.Edit) error {
	head, _ := w.Book.Head()
	events := slices.DeleteFunc(r.events, func(e *api.Event) bool { return e.Number <= head.Number })
	for _, e := range events {
		edits = append(edits, layout.Put(layout.Numbered(layout.EventPrefix, e.Number), func(c *codec.Coder) { api.CodeEvent(e, c) }))
	}
	if r.keep != nil {
		edits = append(edits, layout.PutNumber(layout.BookmarkKey, w.keeper.Inherit(r.keep)))
		edits = append(edits, w.putKept())
	}
	if r.keep != nil && !r.keep.Recent {
		w.duties.keepStated = true
		edits = append(edits, layout.PutNumber(layout.KeepStatedKey, 1))
	}
	if err := w.Book.Write(edits...); err != nil {
		return err
	}
	for _, e := range events {
		w.announce(e, r.forCallback(e))
	}
	return nil
}

// A replay goes through the transitions that another writer made, and makes events of those with kept notes.
type replay struct {
	w      *Writer
	kept   history.KeptReader
	opener *api.NoteOpener

	at, end  uint64
	balances ledger.Balances // as of at
	paid     bool            // since the last event
	events   []*api.Event
}

// replayKept returns an event for each transition after start that has kept notes, and for the one numbered end.
func (w *Writer) replayKept(start *api.Event, end uint64) ([]*api.Event, error) {
	r := &replay{w: w, opener: api.LazyOpener(w.Client.Net, w.Key), at: start.Number, end: end, balances: slices.Clone(start.Balances)}
	r.kept = history.NewKeptReader(w.Client.Pool, w.Key, start.Number+1)
	r.kept.Advanced = func() { w.Reader.CaughtUpTo(r.at-start.Number, end-start.Number) }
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
		r.kept.Advanced()
		// Operators let go of the oldest notes first. So before the first that they keep, some may be missing, which the events must say.
		if !r.kept.Began {
			continue
		}
		next, err = r.kept.Upcoming(w.Life, r.end)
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
