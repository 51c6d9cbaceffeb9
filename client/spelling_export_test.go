package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
)

// PayUnchecked is Pay as earlier releases did it, under any id.
func (w *Writer) PayUnchecked(id string, p Payment) Result {
	_ = w.book.write(statestore.Edit{Key: layout.SpellingsKey}) // a store that fails stops the writer
	results := make(chan Result, 1)
	w.enqueue([]Outgoing{{ID: id, Payment: p}}, func(r Result) { results <- r })
	return <-results
}

// SendUnchecked is Send as earlier releases did it, under any id.
func (o *Outbox) SendUnchecked(ctx context.Context, id string, p Payment) Result {
	_ = o.apply(statestore.Edit{Key: layout.SpellingsKey}) // the next write would fail too
	l := &letter{fingerprint: p.fingerprint(o.client.net), outcome: InDoubt, unrecorded: &p}
	l.note, _ = o.seal(o.key, id, &p, NoteID{1}.Time())
	return o.recordAndSend(ctx, id, l)
}
