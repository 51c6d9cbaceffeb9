package partition

import (
	"context"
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
		_, stored := w.recall(id, nil)
		known, caughtUp = stored || w.Core.IsOpen(id), w.Core.Granted() && w.Core.Writable()
	}) {
		return false, link.ErrClosed
	}
	if known {
		return true, nil
	}
	if paid, err := w.findPayout(w.Life, id); paid != nil || err != nil {
		return paid != nil, err
	}
	if record, err := w.Client.FindRecord(w.Life, w.Key, id); err != nil || record != nil || caughtUp {
		return record != nil, err
	}
	return ChainHasID(w.Life, w.Client, w.Key, id)
}

// ChainHasID reports whether key's chain has paid or refused an id. It reads no more than a takeover would.
func ChainHasID(ctx context.Context, c *remote.Conn, key format.Key, id string) (bool, error) {
	reader, err := OpenWriter(ctx, c, key, WriterOptions{})
	if err != nil {
		return false, err
	}
	defer func() { _ = reader.Close() }() // it only reads, into memory
	if _, err := reader.readRegister(ctx); err != nil {
		return false, err
	}
	paid, err := reader.findPayout(ctx, id)
	return paid != nil, err
}
