package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Junk is a consumed note that the desk's software need not act on: it could not be opened, or its
// money went back or was passed on. A standby's statement is fuller with it, so it is kept while
// there is plenty of room. After that transitions name it, and operators keep only the other notes.
// A silent note is never kept. No software is shown it, so none would move the bookmark past it.

// junkShare is the part of the limit, one in so many, past which no junk is kept.
const junkShare = 8

// isJunk is for a note that has been booked. A readable direct note is a message, even if it is not credited.
func isJunk(n *api.Incoming) bool {
	return n.Discarded != "" && !n.Settles() && !n.DeclinesDeposit() && (!n.Direct() || n.From == format.Address{})
}

// keptLoad returns what operators keep for the event.
func keptLoad(e *api.Event) kept.Load {
	if api.ExtrasOf(e).Load != nil {
		return *api.ExtrasOf(e).Load
	}
	sizes := make([]int, len(e.Received)) // an event that did not record it has only its memos to go by
	for i := range e.Received {
		sizes[i] = len(e.Received[i].Memo)
	}
	return weighWhole(e, sizes)
}

// weighWhole is weighKept for an event that holds only notes that are kept.
func weighWhole(e *api.Event, sizes []int) kept.Load {
	return weighKept(e, []format.Source{{Count: uint16(len(sizes))}}, sizes, &format.Junk{})
}

// weighKept is given the bytes that each consumed note takes at an operator.
// Operators keep a whole run or none of it, so they hold junk too if it shares one with another note.
func weighKept(e *api.Event, sources []format.Source, sizes []int, junk *format.Junk) (load kept.Load) {
	i := 0
	for _, source := range sources {
		var notes, bytes, shared uint64
		for end := i + int(source.Count); i < end; i++ {
			if junk.Has(i) {
				shared += uint64(sizes[i])
			} else {
				notes, bytes = notes+1, bytes+uint64(sizes[i])
			}
		}
		if notes > 0 {
			load.Notes, load.Shared = load.Notes+notes, load.Shared+shared
			load.Weight += bytes + notes*booking.NoteWeight
		}
	}
	if load.Notes > 0 {
		load.Weight += kept.TransitionWeight + uint64(len(e.Balances))*kept.BalanceWeight
	}
	return load
}

// maxConsumed returns the most notes for one transition.
func (w *Writer) maxConsumed() int {
	if w.keeper.IsOn() {
		return min(w.options.MaxNotes, format.MaxJunkMarks)
	}
	return w.options.MaxNotes
}

// leaveOutJunk returns the notes of a transition that operators should not keep, and records the weight of the rest.
func (w *Writer) leaveOutJunk(p *folder.Pending) (junk format.Junk) {
	if !w.keeper.IsOn() || len(p.Received) == 0 {
		return junk
	}
	load := weighKept(p.Event, p.Signed.Sources, p.Sizes, &junk)
	marksFit := len(p.Received) <= format.MaxJunkMarks // a bank's first payout may come among more
	held := w.Unhandled()
	crowded := held.Bytes+w.pendingLoad().Weight+load.Weight > held.Limit/junkShare
	for i := range p.Received {
		if n := &p.Received[i]; marksFit && (n.Silent() || crowded && isJunk(n)) {
			junk.Mark(i)
		}
	}
	if junk.Bits != nil {
		junk.Rest = format.SpentHash(w.Client.Net, junk.Without(0, api.ConsumedIDs(p.Event)))
		load = weighKept(p.Event, p.Signed.Sources, p.Sizes, &junk)
	}
	if load.Shared > 0 {
		api.ExtrasOf(p.Event).Edits[ledger.SharedJunkKey] = codec.Encode(layout.Fields(load.CodeShared))
	}
	api.ExtrasOf(p.Event).Load = &load
	return junk
}

// recoverShared reads how much junk a change says that operators hold with its notes.
func recoverShared(l *kept.Load, change ledger.Change) error {
	value := api.EditsOf(change)[ledger.SharedJunkKey]
	if value == nil {
		return nil
	}
	if codec.Decode(value, layout.Fields(l.CodeShared)) != nil || l.Shared > format.MaxKeptBytes {
		return ledger.ErrUnreadable
	}
	return nil
}
