package partition

import (
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

// An id that keyed.CheckSpelling turns down is never used for the first time. But earlier releases took any, and a caller who heard
// that a paid id is bad would mend it, and pay twice. So such an id is rejected only once it is known to be unused.

const mendingAdvice = "Nothing was sent under it. Mend only the ids that are rejected: " +
	"an earlier release may have paid others like it, and those would pay again once mended, except from the state folder that paid them"

// RejectMisspelt returns the result of a misspelt id that was not found. With an error, the search for it has failed.
func RejectMisspelt(id string, err error) api.Result {
	if err != nil {
		return api.DoubtError(format.NoteID{}, remote.IDUnchecked(misspelling(id, err)))
	}
	return api.RefusalError(format.NoteID{}, misspelling(id, nil))
}

func misspelling(id string, err error) error {
	flaw := fmt.Errorf("the id %+q %w", id, keyed.CheckSpelling(id))
	if err != nil {
		return fmt.Errorf("%w, and counts only if it was used before: %w", flaw, err)
	}
	return api.Invalid(fmt.Errorf("%w, so it could pay again what an id that reads the same has paid. %s", flaw, mendingAdvice))
}

// submitIfUsed gives the state machine a batch with a misspelt id, if that is a repeat. It runs outside the loop.
func (w *Writer) submitIfUsed(batch []api.Outgoing, done func(api.Result)) {
	if used, err := w.hasUsed(batch[0].ID); used {
		w.Enqueue(batch, done)
	} else {
		done(RejectMisspelt(batch[0].ID, err))
	}
}

// hasUsed reports whether any state folder has begun a write under an id. It writes nothing, and fences nobody.
func (w *Writer) hasUsed(id string) (bool, error) {
	var known, caughtUp bool
	if !w.InLoop(func() {
		_, stored := w.StoredResult(id, nil)
		known, caughtUp = stored || w.Core.IsOpen(id), w.Core.Granted() && w.Core.Writable()
	}) {
		return false, link.ErrClosed
	}
	if known {
		return true, nil
	}
	if paid, err := w.Reader.FindPayout(w.Life, id); paid != nil || err != nil {
		return paid != nil, err
	}
	if record, err := w.Client.FindRecord(w.Life, w.Key, id); err != nil || record != nil || caughtUp {
		return record != nil, err
	}
	return ChainHasID(w.Life, w.Opener, w.Key, id)
}

// submitAsSpelt repeats a batch under an earlier spelling of its id, unless that one's transition never committed. It runs outside the loop.
func (w *Writer) submitAsSpelt(id string, batch []api.Outgoing, done func(api.Result)) {
	used, err := w.hasUsed(id)
	if err != nil {
		done(api.DoubtError(format.NoteID{}, remote.IDUnchecked(err)))
		return
	}
	for i := 0; used && i < len(batch); i++ {
		batch[i].ID = id
	}
	w.route(batch, done)
}
