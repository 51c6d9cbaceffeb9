package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/sending"
	"noterelay.example/noterelay/client/internal/statestore"
)

// payUnchecked is Pay as earlier releases did it, under any id.
func payUnchecked(w *partition.Writer, id string, p Payment) Result {
	_ = w.Book.Write(statestore.Edit{Key: layout.SpellingsKey}) // a store that fails stops the writer
	results := make(chan Result, 1)
	w.Enqueue([]Outgoing{{ID: id, Payment: p}}, func(r Result) { results <- r })
	return <-results
}

// PayUnchecked is Pay as earlier releases did it, under any id.
func (w *Writer) PayUnchecked(id string, p Payment) Result {
	return payUnchecked(w.writer, id, p)
}

// sendUnchecked is Send as earlier releases did it, under any id.
func sendUnchecked(ctx context.Context, o *sending.Outbox, id string, p Payment) Result {
	_ = o.Apply(statestore.Edit{Key: layout.SpellingsKey}) // the next write would fail too
	l := &folder.Letter{Fingerprint: api.Fingerprint(&p, o.Client.Net), Outcome: InDoubt, Unrecorded: &p}
	l.Note, _ = o.Seal(o.Key, id, &p, NoteID{1}.Time())
	return o.RecordAndSend(ctx, id, l)
}

// SendUnchecked is Send as earlier releases did it, under any id.
func (o *Outbox) SendUnchecked(ctx context.Context, id string, p Payment) Result {
	return sendUnchecked(ctx, o.outbox, id, p)
}
