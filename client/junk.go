package client

import (
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Junk is a consumed note that the desk's software need not act on: it could not be opened, or its
// money went back or was passed on. A standby's statement is fuller with it, so it is kept while
// there is plenty of room. After that transitions name it, and operators keep only the other notes.

// junkShare is the part of the limit, one in so many, past which no junk is kept.
const junkShare = 8

// isJunk is for a note that has been booked. A readable direct note is a message, even if it is not credited.
func (n *Incoming) isJunk() bool {
	return n.Discarded != "" && (!n.Direct() || n.From == Address{})
}

// keptLoad returns what operators keep for the event.
func (e *Event) keptLoad() kept.Load {
	if e.load != nil {
		return *e.load
	}
	sizes := make([]int, len(e.Received)) // an event that did not record it has only its memos to go by
	for i := range e.Received {
		sizes[i] = len(e.Received[i].Memo)
	}
	return e.weighWhole(sizes)
}

// weighWhole is weighKept for an event that holds only notes that are kept.
func (e *Event) weighWhole(sizes []int) kept.Load {
	return e.weighKept([]format.Source{{Count: uint16(len(sizes))}}, sizes, &format.Junk{})
}

// weighKept is given the bytes that each consumed note takes at an operator.
// Operators keep a whole run or none of it, so they hold junk too if it shares one with another note.
func (e *Event) weighKept(sources []format.Source, sizes []int, junk *format.Junk) (load kept.Load) {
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
			load.Weight += bytes + notes*noteWeight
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
func (w *Writer) leaveOutJunk(p *pending) (junk format.Junk) {
	if !w.keeper.IsOn() || len(p.Received) == 0 {
		return junk
	}
	load := p.weighKept(p.signed.Sources, p.sizes, &junk)
	if held := w.Unhandled(); held.Bytes+w.pendingLoad().Weight+load.Weight > held.Limit/junkShare {
		for i := range p.Received {
			if p.Received[i].isJunk() {
				junk.Mark(i)
			}
		}
	}
	if junk.Bits != nil {
		junk.Rest = format.SpentHash(w.client.net, junk.Without(0, p.consumed()))
		load = p.weighKept(p.signed.Sources, p.sizes, &junk)
	}
	if load.Shared > 0 {
		p.edits[ledger.SharedJunkKey] = codec.Encode(layout.Fields(load.CodeShared))
	}
	p.load = &load
	return junk
}

// recoverShared reads how much junk a change says that operators hold with its notes.
func recoverShared(l *kept.Load, change ledger.Change) error {
	value := editsOf(change)[ledger.SharedJunkKey]
	if value == nil {
		return nil
	}
	if codec.Decode(value, layout.Fields(l.CodeShared)) != nil || l.Shared > format.MaxKeptBytes {
		return ledger.ErrUnreadable
	}
	return nil
}
