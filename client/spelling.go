package client

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/internal/format/keyed"
)

// An id that keyed.CheckSpelling turns down is never used for the first time. But earlier releases took any, and a caller who heard
// that a paid id is bad would mend it, and pay twice. So such an id is rejected only once it is known to be unused.

const mendingAdvice = "Nothing was sent under it. Mend only the ids that are rejected: " +
	"an earlier release may have paid others like it, and those would pay again once mended, except from the state folder that paid them"

func isMisspelt(id string) bool { return keyed.CheckSpelling(id) != nil }

// rejectMisspelt returns the result of a misspelt id that was not found. With an error, the search for it has failed.
func rejectMisspelt(id string, err error) Result {
	if err != nil {
		return inDoubt(NoteID{}, idUnchecked(misspelling(id, err)))
	}
	return refused(NoteID{}, misspelling(id, nil))
}

func misspelling(id string, err error) error {
	flaw := fmt.Errorf("the id %+q %w", id, keyed.CheckSpelling(id))
	if err != nil {
		return fmt.Errorf("%w, and counts only if it was used before: %w", flaw, err)
	}
	return invalid(fmt.Errorf("%w, so it could pay again what an id that reads the same has paid. %s", flaw, mendingAdvice))
}

// submitIfUsed gives the state machine a batch with a misspelt id, if that is a repeat. It runs outside the loop.
func (w *Writer) submitIfUsed(batch []Outgoing, done func(Result)) {
	if used, err := w.hasUsed(batch[0].ID); used {
		w.enqueue(batch, done)
	} else {
		done(rejectMisspelt(batch[0].ID, err))
	}
}

// hasUsed reports whether any state folder has begun a write under an id. It writes nothing, and fences nobody.
func (w *Writer) hasUsed(id string) (bool, error) {
	var known, caughtUp bool
	if !w.inLoop(func() {
		_, stored := w.recall(id, nil)
		known, caughtUp = stored || w.core.IsOpen(id), w.core.Granted() && w.core.Writable()
	}) {
		return false, ErrClosed
	}
	if known {
		return true, nil
	}
	if paid, err := w.findPayout(w.life, id); paid != nil || err != nil {
		return paid != nil, err
	}
	if record, err := w.client.findRecord(w.life, w.key, id); err != nil || record != nil || caughtUp {
		return record != nil, err
	}
	return w.client.chainHasID(w.life, w.key, id)
}

// chainHasID reports whether key's chain has paid or refused an id. It reads no more than a takeover would.
func (c *Client) chainHasID(ctx context.Context, key Key, id string) (bool, error) {
	reader, err := c.OpenWriter(ctx, key, WriterOptions{})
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
