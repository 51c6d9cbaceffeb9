package client

import (
	"errors"
	"fmt"
)

// A refusal tells the caller to pay under a new idempotency key. That is safe
// only if no other state folder paid the old one.
// A writer may be fenced and not have heard, so it knows this only once a majority
// has honoured its claim after the request came: by a commit, or by a new claim.

// sure reports whether the writer knows that no other folder had paid p when it was last asked for.
// With nobody waiting it cannot: the caller may have gone on to a standby.
func (w *Writer) sure(p *payment) bool {
	return p.ID == "" || w.writable() && len(p.waiters) > 0 && w.honoured.After(p.asked)
}

// refuse ends a payment that is in no live transition. Its callers hear once that is stored.
// If another folder may have paid it, they hear that it is in doubt, and its key stays open.
func (w *Writer) refuse(p *payment, cause error) {
	switch {
	case w.sure(p):
		p.refusal = refused(p.NoteID, cause)
	case w.options.PrivateIDs && !errors.Is(cause, ErrFenced) && !errors.Is(cause, errBeaten):
		p.refusal = refused(p.NoteID, fmt.Errorf("%w; this answer is for this state folder alone, so ask any other that was given the same id", cause))
	default:
		p.refusal = inDoubt(NoteID{}, fmt.Errorf("%w; this writer has not paid it, and cannot tell whether another has", cause))
	}
	w.till.refusals = append(w.till.refusals, p)
}
