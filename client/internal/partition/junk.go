package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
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
	load := booking.WeighKept(p.Event, p.Signed.Sources, p.Sizes, &junk)
	marksFit := len(p.Received) <= format.MaxJunkMarks // a bank's first payout may come among more
	held := w.Unhandled()
	crowded := held.Bytes+w.pendingLoad().Weight+load.Weight > held.Limit/junkShare
	for i := range p.Received {
		if n := &p.Received[i]; marksFit && (n.Silent() || crowded && booking.IsJunk(n)) {
			junk.Mark(i)
		}
	}
	if junk.Bits != nil {
		junk.Rest = format.SpentHash(w.Client.Net, junk.Without(0, api.ConsumedIDs(p.Event)))
		load = booking.WeighKept(p.Event, p.Signed.Sources, p.Sizes, &junk)
	}
	if load.Shared > 0 {
		api.ExtrasOf(p.Event).Edits[ledger.SharedJunkKey] = codec.Encode(layout.Fields(load.CodeShared))
	}
	api.ExtrasOf(p.Event).Load = &load
	return junk
}
